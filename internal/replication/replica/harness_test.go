package replica

import (
	"cmp"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

const initialIndex = membership.InitialIndex

var initialEntry = wal.EntryID{Index: initialIndex, Term: membership.InitialTerm}

// memoryLog holds only durable writes.
type memoryLog struct {
	state   wal.State
	base    wal.EntryID
	entries []*raftpb.Entry
	// uncached, if set, supplies the placeholders that PeekEntries returns for its entries.
	uncached *wal.GroupLog
}

func (l *memoryLog) GetState() wal.State         { return l.state }
func (l *memoryLog) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }
func (l *memoryLog) LastIndex() (uint64, error)  { return l.base.Index + uint64(len(l.entries)), nil }

func (l *memoryLog) GetBounds() (base, last wal.EntryID) {
	if len(l.entries) == 0 {
		return l.base, l.base
	}
	return l.base, getEntryID(l.entries[len(l.entries)-1])
}

func (l *memoryLog) Term(index uint64) (uint64, error) {
	switch _, last := l.GetBounds(); {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index > last.Index:
		return 0, raft.ErrUnavailable
	case index == l.base.Index:
		return l.base.Term, nil
	}
	return l.entries[index-l.base.Index-1].GetTerm(), nil
}

func (l *memoryLog) GetHistory(index uint64) wal.History {
	history := wal.History{l.base}
	for _, entry := range l.entries[:index-l.base.Index] {
		if history.GetLast().Term == entry.GetTerm() {
			history = history[:len(history)-1]
		}
		history = append(history, getEntryID(entry))
	}
	return history
}

func (l *memoryLog) PeekEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	if l.uncached != nil {
		if _, last := l.uncached.GetBounds(); low <= last.Index {
			return l.uncached.PeekEntries(low, min(high, last.Index+1), maxBytes)
		}
	}
	return l.readEntries(low, high), nil
}

func (l *memoryLog) readEntries(low, high uint64) []*raftpb.Entry {
	return slices.Clone(l.entries[low-l.base.Index-1 : high-l.base.Index-1])
}

func (l *memoryLog) storeWrite(write Write) {
	l.state = write.State
	if len(write.Entries) > 0 {
		l.entries = append(l.entries[:write.Entries[0].GetIndex()-l.base.Index-1], write.Entries...)
	}
}

// driver runs one replica, and performs an effect only when a test says so. Node N holds replica N.
type driver struct {
	*testing.T
	replica     *Replica
	log         *memoryLog
	state       membership.AppliedState
	environment Environment

	// pending accumulates the effects that are not performed yet.
	pending Effects
}

func newDriver(t *testing.T, node transport.NodeID, voterCount int) *driver {
	d := &driver{T: t, log: &memoryLog{}, state: membership.NewInitialState([]transport.NodeID{1, 2, 3, 4, 5}[:voterCount])}
	d.environment = Environment{Now: time.Second, Tick: FirstTick, IsLogNew: true}
	d.startReplica(node)
	return d
}

func (d *driver) prepareLog(node transport.NodeID) {
	reset, err := PrepareLog(d.log, node, d.state)
	require.NoError(d, err)
	if reset != nil {
		*d.log = memoryLog{state: reset.State, base: reset.Base}
	}
}

func (d *driver) startReplica(node transport.NodeID) {
	d.prepareLog(node)
	created, _, err := New(Config{
		Node: node, Log: d.log, Logger: slog.New(slog.DiscardHandler), MaxUncommittedBytes: 1 << 20,
	}, d.state)
	require.NoError(d, err)
	d.replica, d.pending = created, Effects{}
}

// crash loses the pending writes.
func (d *driver) crash() { d.startReplica(d.replica.config.Node) }

func (d *driver) step(event Event) *Effects {
	effects := d.replica.Step(d.environment, event)
	require.NoError(d, effects.Failure)
	p := &d.pending
	p.Writes, p.Messages = append(p.Writes, effects.Writes...), append(p.Messages, effects.Messages...)
	p.Apply, p.Outcomes = append(p.Apply, effects.Apply...), append(p.Outcomes, effects.Outcomes...)
	p.ReadIndexes, p.Transfers = append(p.ReadIndexes, effects.ReadIndexes...), append(p.Transfers, effects.Transfers...)
	p.Read, p.IsRemoved = cmp.Or(effects.Read, p.Read), p.IsRemoved || effects.IsRemoved
	p.AreReadIndexesVoid = p.AreReadIndexesVoid || effects.AreReadIndexesVoid
	return effects
}

func (d *driver) advanceTicks(count int) {
	for range count {
		d.environment.Tick++
		d.environment.Now += 50 * time.Millisecond
		d.step(Tick{})
	}
}

func (d *driver) syncOneWrite() {
	d.log.storeWrite(d.pending.Writes[0])
	d.pending.Writes = d.pending.Writes[1:]
	d.step(Written{})
}

func (d *driver) syncWrites() {
	for len(d.pending.Writes) > 0 {
		d.syncOneWrite()
	}
}

// applyEntries gives each command its data as the result.
func (d *driver) applyEntries() {
	for len(d.pending.Apply) > 0 {
		index := d.pending.Apply[0].GetIndex()
		d.pending.Apply = d.pending.Apply[1:]
		applied := Applied{Entries: d.log.readEntries(index, index+1)}
		entry := applied.Entries[0]
		d.state.Index, d.state.Term = index, entry.GetTerm()
		if IsMembershipEntry(entry) {
			d.state, applied.Change = d.state.ApplyChange(entry)
		} else if IsCommand(entry) {
			applied.Results = []any{string(entry.GetData())}
		}
		applied.State = d.state
		d.step(applied)
	}
}

func (d *driver) finishRead() {
	read := d.pending.Read
	d.pending.Read = nil
	d.step(ReadFinished{Entries: d.log.readEntries(read.Low, read.High)})
}

// evictEntries makes the log return placeholders for its current entries.
func (d *driver) evictEntries() {
	log, err := wal.Open(wal.Config{FS: vfs.NewMem(), Directory: "/raft", RetainedBytes: 1 << 20})
	require.NoError(d, err)
	d.Cleanup(func() { require.NoError(d, log.Close()) })
	d.log.uncached = log.GetGroup(1)
	require.NoError(d, d.log.uncached.Reset(d.log.state, d.log.base))
	log.Append(wal.Write{Group: d.log.uncached, Entries: d.log.entries, Done: func() {}})
	require.NoError(d, log.Sync())
	d.log.uncached.EvictEntries(membership.MaxRaftValue)
}

func (d *driver) receiveKind(kind Kind, flags Flags, from, term uint64, m *raftpb.Message) {
	m.From, m.To, m.Term = &from, &d.replica.id, &term
	d.step(Received{Sender: transport.NodeID(from), Message: Message{kind, flags, m}})
}

// receive delivers a message that names position.
func (d *driver) receive(kind raftpb.MessageType, from, term uint64, position wal.EntryID) {
	d.receiveKind(KindRaft, 0, from, term, &raftpb.Message{Type: &kind, Index: &position.Index, LogTerm: &position.Term})
}

// addLearnerCommand makes newAppend add replica 4.
const addLearnerCommand = "add a learner"

func (d *driver) newAppend(term uint64, previous wal.EntryID, commitIndex uint64, commands ...string) *raftpb.Message {
	m := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Index: &previous.Index, LogTerm: &previous.Term, Commit: &commitIndex}
	for i, command := range commands {
		entry := wal.NewEntry(wal.EntryID{Index: previous.Index + 1 + uint64(i), Term: term}, raftpb.EntryNormal, []byte(command))
		if command == addLearnerCommand {
			data, err := proto.Marshal(membership.NewChange(raftpb.ConfChangeAddLearnerNode, membership.Member{
				ReplicaID: 4, Node: 4,
			}))
			require.NoError(d, err)
			entry = wal.NewEntry(getEntryID(entry), raftpb.EntryConfChange, data)
		}
		m.Entries = append(m.Entries, entry)
	}
	return m
}

func (d *driver) receiveAppend(from, term uint64, previous wal.EntryID, commitIndex uint64, commands ...string) {
	d.receiveKind(KindRaft, 0, from, term, d.newAppend(term, previous, commitIndex, commands...))
}

// becomeLeader makes replica 1 lead term 2, with its first entry applied and on all voters.
func (d *driver) becomeLeader() {
	d.step(Activate{})
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp, raftpb.MsgAppResp} {
		for _, member := range d.state.Members[1:] {
			d.receive(kind, member.ReplicaID, 2, wal.EntryID{Index: initialIndex + 1})
		}
		d.syncWrites()
	}
	d.applyEntries()
	require.True(d, d.replica.GetStatus().IsLeader)
	d.pending.Messages = nil
}

// exchangeHeartbeats runs for tickCount ticks, in which replica i+2 responds with flags[i].
func (d *driver) exchangeHeartbeats(tickCount int, flags ...Flags) {
	for range tickCount {
		for i := range flags {
			d.receiveKind(KindRaft, flags[i], uint64(i)+2, 2, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum()})
		}
		d.advanceTicks(1)
	}
}

// requireSent checks the recipients of the Raft messages of kind, other than rejections, since its last call for kind.
func (d *driver) requireSent(kind raftpb.MessageType, expected ...transport.NodeID) {
	d.Helper()
	var recipients []transport.NodeID
	d.pending.Messages = slices.DeleteFunc(d.pending.Messages, func(m Outgoing) bool {
		isMatch := m.Kind == KindRaft && m.Raft.GetType() == kind && !m.Raft.GetReject()
		if isMatch {
			recipients = append(recipients, m.Node)
		}
		return isMatch
	})
	require.Equal(d, expected, recipients, "recipients of %s", kind)
}

// requireOutcome checks the only outcome since its last call.
func (d *driver) requireOutcome(result any, err error) {
	d.Helper()
	require.Len(d, d.pending.Outcomes, 1)
	require.ErrorIs(d, d.pending.Outcomes[0].Err, err)
	require.Equal(d, result, d.pending.Outcomes[0].Result)
	d.pending.Outcomes = nil
}

// runScripts gives each script a new replica 1 of three voters.
func runScripts(t *testing.T, scripts map[string]func(d *driver)) {
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) { script(newDriver(t, 1, 3)) })
	}
}
