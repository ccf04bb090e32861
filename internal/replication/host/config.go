package host

import (
	"cmp"
	"io"
	"log/slog"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

const (
	defaultTickInterval     = 50 * time.Millisecond
	defaultRetainedLogBytes = 320 << 20
	defaultBudgetBytes      = 16 << 20
)

// Config describes a Host.
type Config struct {
	FS        vfs.FS
	Directory string
	Transport *transport.Transport
	Logger    *slog.Logger
	// Budget covers the entry cache, unsynced entries and send queues of all
	// groups. Inbound frames may take half as much again. Nil means 16 MiB.
	Budget *memory.Budget
	// StageSnapshot consumes a snapshot stream into temporary storage. An error
	// refuses the snapshot, and the leader retries later.
	StageSnapshot func(group membership.GroupID, state membership.AppliedState, stream io.Reader) (StagedSnapshot, error)
	// OnFailure is called once, on its own goroutine, after the host has stopped
	// voting and sending. After ErrStaleDisk or ErrCorrupt the node must take a
	// new identity. After any other error it may restart.
	OnFailure func(error)
	// TickInterval scales heartbeats (2 ticks) and the election timeout (10 ticks).
	// Zero means 50 ms.
	TickInterval time.Duration
	// RetainedLogBytes is how much log stays on disk although no member needs it.
	// The default and maximum is 320 MiB.
	RetainedLogBytes int64
	// IsDiskLow is wal.Config.IsDiskLow.
	IsDiskLow func() bool
	// LocalStamp is wal.Config.LocalStamp.
	LocalStamp wal.LocalStamp
	// IsKnownNode, if not nil, is false for a node that the metadata does not list. If such a node shares no group with
	// this one, and remembers a stamp that the log lacks, the host ignores it instead of failing. It must not block.
	IsKnownNode func(transport.NodeID) bool
	// OnLaterWitness, which may be nil, is called for such a node, and for a caller of CompareStamp whose
	// stamp the log lacks. It reports whether this node has stopped serving because of such a witness.
	OnLaterWitness func(witness transport.NodeID, address string) (hasStopped bool)
	// OnConfirmation, which may be nil, is called once IsConfirmedBy is true for a node.
	OnConfirmation func(transport.NodeID)
	// Older entries stay for a member until it has been silent for MaxAbsence, or until
	// IsLogTooLarge, which may be nil, returns true for the size of the log.
	MaxAbsence    time.Duration
	IsLogTooLarge func(byteCount int64) bool
	// While LacksDiskSpace, which may be nil, returns true for a group, its replica
	// accepts no new commands and avoids leadership. It must not block.
	// pendingBytes is the space that accepted entries will still take.
	LacksDiskSpace func(group membership.GroupID, pendingBytes int64) bool
	// IsDiskCritical, which may be nil, supplies replica.Environment.IsDiskCritical. It must not block.
	IsDiskCritical func(pendingBytes int64) bool
	// While IsMembershipFrozen, which may be nil, returns true for a group, its leader
	// takes no step toward its target. It must not block.
	IsMembershipFrozen func(membership.GroupID) bool
	// VersionGate decides on version.QuorumReads.
	VersionGate *version.Gate
	// SnapshotBytesPerSecond limits all outgoing snapshots together. Zero means 256 MiB.
	SnapshotBytesPerSecond int64
}

// isLogTooLarge also bounds the memory of the entries' positions.
func (c *Config) isLogTooLarge(byteCount int64, entryCount int) bool {
	const minPositionBytes = 4 << 20
	return int64(entryCount)*wal.PositionBytes > max(c.Budget.Limit()/4, minPositionBytes) ||
		c.IsLogTooLarge != nil && c.IsLogTooLarge(byteCount)
}

func (c *Config) setDefaults() {
	c.TickInterval = cmp.Or(c.TickInterval, defaultTickInterval)
	c.RetainedLogBytes = min(cmp.Or(c.RetainedLogBytes, math.MaxInt64), failpoint.Vary[int64](defaultRetainedLogBytes, 8<<10))
	if c.LacksDiskSpace == nil {
		c.LacksDiskSpace = func(membership.GroupID, int64) bool { return false }
	}
	if c.IsMembershipFrozen == nil {
		c.IsMembershipFrozen = func(membership.GroupID) bool { return false }
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.Budget == nil {
		c.Budget = memory.NewBudget("raft", defaultBudgetBytes)
	}
}
