// Package statemachine applies a shard's log to the base store.
//
// Conditions, patches, versions, idempotency and capacity are all decided here,
// from the log and the stored data alone, so that every replica decides alike.
package statemachine

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/divergence"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// maxTransactionBytes is the buffered size from which a transaction commits
// before the next entry.
const maxTransactionBytes = 1 << 20

// Entry is a committed log entry made by EncodeEntry.
type Entry struct {
	Index, Term uint64
	Data        []byte
}

// Result is the outcome of one Command.
type Result struct {
	// OutOfRange means that the command had no effect, because a split changed
	// the shard's range after it was proposed.
	OutOfRange bool
	// Versions and Found have one element per operation of a Write.
	Versions []uint64
	Found    []bool
	Errors   []OperationError
	Details  []OperationDetail
}

// OperationDetail is the further result of the operation at Index in a Write, which most operations lack.
type OperationDetail struct {
	Index int
	// IsSkipped says that the operation's source version was not above the stored one.
	IsSkipped bool
	// Incremented holds the new values of the fields in record.Operation.Increments.
	Incremented record.Fields
}

// OperationError is the failure of the operation at Index in a Write.
type OperationError struct {
	Index int
	Error *apierror.Error
}

// Commit describes one atomic write to the store.
type Commit struct {
	State *store.ShardState
	// Child is the shard that a split created on this node, or nil.
	Child *store.ShardState
	// Abandoned is the upper half of a split whose new shard excludes this node, or nil.
	Abandoned *record.Range
	// ChecksumID, unless 0, asks for a snapshot of the store as it is now.
	ChecksumID uint64
}

// Config configures New.
type Config struct {
	Store *store.Store
	// Limiter is shared by the machines of a node. If it is nil, the machine has its own.
	Limiter *Limiter
	// IsMember reports whether this node is in the Raft state of a Split.
	IsMember func(raftState []byte) bool
	// OnAbandon, if set, is called with the remaining range before the commit of a split
	// that excludes this node, because that commit deletes the other half's records.
	OnAbandon func(remaining record.Range)
	// OnCommit is called after each commit, before the next command applies.
	OnCommit func(Commit) error
	// LocateEntry, if set, returns where the Data of an entry is durable, so that the store can share its blobs.
	LocateEntry func(Entry) (store.SourceLocation, bool)
}

// Machine is the state machine of one replica. One goroutine may use it at a time.
type Machine struct {
	transaction transaction
}

// New returns a machine that continues from state.
func New(config Config, state *store.ShardState) *Machine {
	if config.Limiter == nil {
		config.Limiter = NewLimiter(1)
	}
	sources := sourceLocator{locateEntry: config.LocateEntry}
	return &Machine{transaction: transaction{config: config, commit: Commit{State: state}, sources: sources}}
}

// Apply applies entries and stores raftState with them. It returns the results
// of each entry's commands. It skips entries that were applied before a restart.
// After an error the machine is unusable.
func (m *Machine) Apply(entries []Entry, raftState []byte) ([][]Result, error) {
	t := &m.transaction
	acquireWeight(t.config.Limiter.transactions, 1)
	defer t.config.Limiter.transactions.Release(1)
	t.sources.setEntries(entries)
	defer t.sources.setEntries(nil)
	t.begin()
	defer t.closeView()
	defer t.abortGroup()
	results := make([][]Result, len(entries))
	for i, entry := range entries {
		if entry.Index <= t.state.AppliedIndex {
			continue
		}
		var err error
		if results[i], err = t.applyEntry(entry); err != nil {
			return nil, fmt.Errorf("apply entry %d of shard %d: %w", entry.Index, t.state.ID, err)
		}
	}
	t.state.Raft = raftState
	return results, t.finish()
}

func (t *transaction) applyEntry(entry Entry) ([]Result, error) {
	header, commands, err := decodeEntry(entry.Data)
	if err != nil {
		return nil, err
	}
	isExclusive := len(commands) == 1 && IsExclusive(commands[0])
	if isExclusive || t.getBufferedBytes() >= maxTransactionBytes || t.fillsFrame() {
		if err := t.restart(); err != nil {
			return nil, err
		}
	}
	t.header, t.state.AppliedIndex, t.entryTerm, t.entryFieldBytes = header, entry.Index, entry.Term, 0
	t.state.LogicalTypes = t.state.LogicalTypes.Extend(header.LogicalTypes)
	t.inferEpoch()
	t.advanceBranch(commands)
	t.advanceClock()
	t.expireMarkers()
	t.prefetchRows(commands...)
	results := make([]Result, len(commands))
	for i, command := range commands {
		if results[i], err = command.applyTo(t); err != nil {
			return nil, err
		}
		if !results[i].IsDeferred() {
			t.state.Weight += command.GetWeight()
		}
	}
	if isExclusive || t.group != nil || divergence.IsSampleIndex(entry.Index) {
		return results, t.restart()
	}
	return results, nil
}
