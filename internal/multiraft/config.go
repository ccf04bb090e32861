package multiraft

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/memory"
	"github.com/lagbound/lagbound/internal/transport"
	"github.com/lagbound/lagbound/internal/wal"
)

// MaxCommandBytes is the largest command that Propose accepts.
const MaxCommandBytes = 4 << 20

const (
	defaultTickInterval     = 50 * time.Millisecond
	defaultRetainedLogBytes = 320 << 20
	defaultBudgetBytes      = 16 << 20

	heartbeatTicks = 2
	// A follower gives up on a leader that is silent for electionTicks.
	electionTicks = 10

	maxAppendBytes      = 256 << 10
	maxInflightBytes    = 2 << 20
	maxInflightMessages = 512
	// maxApplyingBytes bounds a group's committed entries in memory. The rest
	// of a backlog stays on disk.
	maxApplyingBytes = 512 << 10
	// A follower drops appends beyond these limits, and the leader resends them.
	maxUnappliedEntries = 128 << 10
	maxPendingWrites    = 4096
)

var (
	// ErrNotLeader reports a proposal to a replica that is not the leader. The
	// command was not applied.
	ErrNotLeader = errors.New("this replica is not the leader")
	// ErrDropped reports a proposal that was not applied and never will be.
	ErrDropped = errors.New("the proposal was dropped")
	// ErrBacklogFull is the ErrDropped of a leader that has too many entries pending.
	ErrBacklogFull = fmt.Errorf("%w: too many entries are waiting for the log or for Apply", ErrDropped)
	// ErrOutcomeUnknown reports a proposal that may or may not be applied.
	ErrOutcomeUnknown = errors.New("the outcome of the proposal is unknown")
	// ErrStopped reports a closed or failed host, or a removed replica.
	ErrStopped = errors.New("the replica has stopped")
	// ErrGroupExists reports that StartGroup found the group running.
	ErrGroupExists = errors.New("the group is already running")
	// ErrStaleDisk reports that a peer saw writes that this disk does not have.
	// The node must not take part in Raft under its node ID again.
	ErrStaleDisk = errors.New("the data directory is older than the state that peers have seen")
	// ErrCorrupt reports a damaged Raft log.
	ErrCorrupt = wal.ErrCorrupt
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
	StageSnapshot func(group GroupID, state AppliedState, stream io.Reader) (StagedSnapshot, error)
	// OnFailure is called once, on its own goroutine, after the host has stopped
	// voting and sending. After ErrStaleDisk or ErrCorrupt the node must take a
	// new identity. After any other error it may restart.
	OnFailure func(error)
	// TickInterval scales heartbeats (2 ticks) and the election timeout (10 ticks).
	// Zero means 50 ms.
	TickInterval time.Duration
	// RetainedLogBytes is how much log stays on disk for followers that are
	// behind. Zero means 320 MiB.
	RetainedLogBytes int64
}

func (c *Config) setDefaults() {
	c.TickInterval = cmp.Or(c.TickInterval, defaultTickInterval)
	c.RetainedLogBytes = cmp.Or(c.RetainedLogBytes, defaultRetainedLogBytes)
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.Budget == nil {
		c.Budget = memory.NewBudget("raft", defaultBudgetBytes)
	}
}
