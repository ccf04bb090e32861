package process

import (
	"math"

	"golang.org/x/sys/unix"
)

// DescriptorPlan bounds the descriptors that anyone who reaches a node's ports can make
// it hold. The rest of the process's limit is reserved for files and for connections to peers.
type DescriptorPlan struct {
	// Clients counts HTTP and gRPC connections together. The gRPC server may hold as many
	// again for a moment, between accepting and refusing them.
	Clients int
	// UnidentifiedPeers counts connections to the peer port that have sent no preface.
	UnidentifiedPeers int
}

// NewDescriptorPlan divides the process's limit on open files.
func NewDescriptorPlan() DescriptorPlan {
	var limit unix.Rlimit
	// Getrlimit fails only for an invalid argument.
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	unit := int(min(limit.Cur, math.MaxInt32) / 16)
	return DescriptorPlan{Clients: 4 * unit, UnidentifiedPeers: unit}
}
