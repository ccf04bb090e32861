package replica

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// modelRead is a read barrier. It must cover requiredIndex, the highest commit index of any replica at its start.
type modelRead struct{ id, requiredIndex, index uint64 }

// readModel runs read barriers in a schedule whose nodes are cut off, stop syncing or applying, and change their votes.
type readModel struct {
	schedule
	reads map[*driver][]modelRead
	// committedTerms is keyed by index, and ends at commitIndex.
	committedTerms      map[uint64]uint64
	commitIndex, lastID uint64
	// The bit of a node is set in isolatedNodes while it exchanges messages only with other such nodes.
	isolatedNodes, unsyncedNodes, unappliedNodes uint64

	// rollbacks is nil in the schedules without reboots.
	rollbacks          *rollbackModel
	allowsJointChanges bool

	passedCount, followerCommitCount, jointCount int
}

// drawNodes sets the bit of each node with a probability of 1/period.
func (m *readModel) drawNodes(period int) (nodes uint64) {
	for _, d := range m.drivers {
		if m.random.IntN(period) == 0 {
			nodes |= 1 << d.replica.id
		}
	}
	return nodes
}

func (m *readModel) changeMembership(d *driver) {
	r := d.replica
	if !r.isLeader() || r.applied.Index < r.leadership.membershipIndex {
		return
	}
	member, kind := r.applied.Members[m.random.IntN(len(r.applied.Members))], raftpb.ConfChangeAddNode
	if member.IsVoter() {
		kind = raftpb.ConfChangeAddLearnerNode
	}
	var change raftpb.ConfChangeI = membership.NewChange(kind, member)
	switch partner := r.applied.Members[m.random.IntN(len(r.applied.Members))]; {
	case r.applied.IsJoint():
		if r.applied.FindReplica(r.id).Transition == membership.Outgoing {
			return
		}
		change = membership.NewJointEnd()
		m.jointCount++
	case m.allowsJointChanges && m.random.IntN(4) > 0:
		change = membership.NewJointChange(member, partner) // The replicas ignore an invalid one.
	case member.ReplicaID == r.id:
		return
	}
	r.takeStep(membership.Step{Change: change})
	d.step(SetTarget{})
}

func (m *readModel) deliverReachableMessage() {
	index := m.random.IntN(min(len(m.inFlight), 8))
	message := m.inFlight[index]
	m.inFlight = slices.Delete(m.inFlight, index, index+1)
	if m.random.IntN(30) == 0 {
		m.inFlight = append(m.inFlight, message)
	}
	from, d := message.Raft.GetFrom(), m.drivers[message.Node-1]
	if m.isolatedNodes>>from&1 == m.isolatedNodes>>message.Node&1 {
		require.True(d, message.IsValid(), "%+v", message)
		m.rollbacks.witnessStamp(d, message.Raft)
		d.step(Received{Sender: transport.NodeID(from), Message: message.Message})
	}
}

func (m *readModel) restartNode(d *driver) {
	d.crash()
	m.reads[d] = nil
	m.rollbacks.confirmStart(d)
}

func (m *readModel) takeStep(changesMembership bool) {
	d := m.drivers[m.random.IntN(len(m.drivers))]
	switch choice := m.random.IntN(2000); {
	case choice < 1:
		m.restartNode(d)
	case choice < 7:
		m.isolatedNodes, m.unsyncedNodes, m.unappliedNodes = m.drawNodes(2), m.drawNodes(8), m.drawNodes(4)
	case choice < 8:
		d.step(HandOver{})
	case choice < 10:
		d.environment.AllowsQuorumReads = true
	case choice < 30 && m.rollbacks != nil:
		m.rebootFollowers()
	case choice < 70 && changesMembership:
		m.changeMembership(d)
	case choice < 170:
		d.step(Propose{Data: []byte("command")})
	case choice < 230:
		m.lastID++
		m.reads[d] = append(m.reads[d], modelRead{id: m.lastID, requiredIndex: m.commitIndex})
		d.step(RequestReadIndex{ID: m.lastID})
	case choice < 290:
		d.advanceTicks(1)
	case choice < 450 && m.unappliedNodes>>d.replica.id&1 == 0:
		m.applyEntries(d)
	case choice < 750 && m.unsyncedNodes>>d.replica.id&1 == 0 && len(d.pending.Writes) > 0:
		d.syncOneWrite()
	case len(m.inFlight) > 0:
		m.deliverReachableMessage()
	}
	for _, d := range m.drivers {
		m.rollbacks.recordDisk(d)
		m.inFlight, d.pending.Messages = append(m.inFlight, d.pending.Messages...), nil
		m.checkCommit(d)
		m.checkReads(d)
	}
}

func (m *readModel) checkCommit(d *driver) {
	r := d.replica
	require.False(d, r.GetStatus().IsFenced)
	if r.hardState.Commit > m.commitIndex && !r.isLeader() {
		m.followerCommitCount++
	}
	m.commitIndex = max(m.commitIndex, r.hardState.Commit)
	if index := r.hardState.Commit; !r.outbox.isWriting() {
		term, err := d.log.Term(index)
		m.committedTerms[index] = cmp.Or(m.committedTerms[index], term)
		if err != nil || term != m.committedTerms[index] {
			d.Fatalf("committed entry %d has term %d, expected %d (error: %v)", index, term, m.committedTerms[index], err)
		}
	}
}

// checkReads passes a read as early as its host may: once its unapplied entries are known, and keep the membership.
func (m *readModel) checkReads(d *driver) {
	reads := m.reads[d]
	for _, confirmed := range d.pending.ReadIndexes {
		for i := range slices.IndexFunc(reads, func(read modelRead) bool { return read.id == confirmed.ID }) + 1 {
			reads[i].index = min(cmp.Or(reads[i].index, confirmed.Index), confirmed.Index)
		}
	}
	if d.pending.AreReadIndexesVoid {
		for i := range reads {
			reads[i].index = 0
		}
	}
	d.pending.ReadIndexes, d.pending.AreReadIndexesVoid = nil, false
	m.reads[d] = slices.DeleteFunc(reads, func(read modelRead) bool {
		if read.index == 0 {
			return false
		}
		entries, isComplete := d.replica.ListUnapplied(0, read.index, MaxApplyingBytes)
		if read.index > d.state.Index && (!isComplete || slices.ContainsFunc(entries, IsMembershipEntry)) {
			return false
		}
		if max(read.index, d.state.Index) < read.requiredIndex {
			d.Fatalf("replica %d reads at index %d, expected at least %d", d.replica.id, read.index, read.requiredIndex)
		}
		for _, entry := range entries {
			if term := m.committedTerms[entry.GetIndex()]; entry.GetIndex() <= read.requiredIndex && term != 0 {
				require.Equal(d, term, entry.GetTerm(), "term of unapplied entry %d", entry.GetIndex())
			}
		}
		m.passedCount++
		return true
	})
}

// runReadModels returns how often a leader has proposed the end of a joint configuration.
func runReadModels(t *testing.T, hasRollbacks, allowsJointChanges bool) (jointCount int) {
	passedCount, followerCommitCount := 0, 0
	for seed := range *seedCount {
		m := readModel{reads: map[*driver][]modelRead{}, committedTerms: map[uint64]uint64{}, allowsJointChanges: allowsJointChanges}
		m.random, m.appliedTerms = rand.New(rand.NewPCG(seed, 1)), map[uint64]uint64{}
		if hasRollbacks {
			m.rollbacks = newRollbackModel()
		}
		nodeCount := []int{3, 3, 4, 5}[seed%4]
		if allowsJointChanges {
			nodeCount = 4 + int(seed%2)
		}
		for i := range nodeCount {
			d := newDriver(t, transport.NodeID(i+1), nodeCount)
			if allowsJointChanges {
				for j := 3; j < nodeCount; j++ {
					d.state.Members[j].Learner = true
				}
				d.crash()
			}
			d.environment.AllowsQuorumReads = m.random.IntN(4) > 0
			m.drivers = append(m.drivers, d)
		}
		for range 20_000 {
			m.takeStep(seed%8 > 1 && seed%16 != 3)
		}
		passedCount, followerCommitCount = passedCount+m.passedCount, followerCommitCount+m.followerCommitCount
		jointCount += m.jointCount
	}
	t.Logf("%d reads passed, and followers committed first %d times", passedCount, followerCommitCount)
	require.Greater(t, passedCount, 50*int(*seedCount))
	require.Greater(t, followerCommitCount, int(*seedCount))
	return jointCount
}

func TestReadsCoverEveryEarlierCommit(t *testing.T) { runReadModels(t, false, false) }

func TestReadsCoverTheCommitsOfRolledBackDisks(t *testing.T) { runReadModels(t, true, false) }

func TestReadsCoverEveryEarlierCommitOfJointConfigurations(t *testing.T) {
	for _, hasRollbacks := range []bool{false, true} {
		require.Greater(t, runReadModels(t, hasRollbacks, true), int(*seedCount)/4)
	}
}
