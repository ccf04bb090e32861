package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// W1101 and W1103.
func TestConfirmedMajorityCountsOnlyConfirmedReplicas(t *testing.T) {
	confirmed := epochReply{handshake: handshake{lastEntries: map[uint64]wal.EntryID{1: {Index: 5, Term: 2}}}}
	unconfirmed, withoutReplica := epochReply{confirmed.handshake, []uint64{1}}, epochReply{}
	for name, test := range map[string]struct {
		second   epochReply
		expected bool
	}{"confirmed": {confirmed, true}, "unconfirmed": {unconfirmed, false}, "without a replica": {withoutReplica, false}} {
		require.Equal(t, test.expected, hasConfirmedMajority(map[transport.NodeID]epochReply{2: confirmed, 3: test.second}, 1, 3), name)
	}
}
