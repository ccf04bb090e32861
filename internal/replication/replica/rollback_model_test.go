package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// diskImage is a state to which a node's disk can be rolled back.
type diskImage struct {
	log   memoryLog
	state membership.AppliedState
}

// modelDisk is the history of one node's disk. The stamp of an image is its position in images.
type modelDisk struct {
	images []diskImage
	// witnessedStamps is keyed by replica ID, and ends with the process, as if no stamp were stored in time.
	witnessedStamps map[uint64]int
	voteFloor       wal.EntryID
}

// rollbackModel adds to a readModel the rollbacks that no witness can detect. Its methods accept a nil receiver.
type rollbackModel struct {
	disks         map[*driver]*modelDisk
	messageStamps map[*raftpb.Message]int
}

func newRollbackModel() *rollbackModel {
	return &rollbackModel{disks: map[*driver]*modelDisk{}, messageStamps: map[*raftpb.Message]int{}}
}

func (m *rollbackModel) getDisk(d *driver) *modelDisk {
	if m.disks[d] == nil {
		m.disks[d] = &modelDisk{witnessedStamps: map[uint64]int{}}
	}
	return m.disks[d]
}

// recordDisk takes an image after each write of the log, and stamps the messages that d is about to send.
func (m *rollbackModel) recordDisk(d *driver) {
	if m == nil {
		return
	}
	disk := m.getDisk(d)
	count := len(disk.images)
	if count == 0 || disk.images[count-1].log.state != d.log.state || disk.images[count-1].log.getLast() != d.log.getLast() {
		image := diskImage{*d.log, d.state}
		image.log.entries = slices.Clone(d.log.entries)
		disk.images = append(disk.images, image)
	}
	for _, message := range d.pending.Messages {
		m.messageStamps[message.Raft] = len(disk.images) - 1
	}
}

func (l *memoryLog) getLast() wal.EntryID {
	_, last := l.GetBounds()
	return last
}

func (m *rollbackModel) witnessStamp(recipient *driver, message *raftpb.Message) {
	if m != nil {
		stamps := m.getDisk(recipient).witnessedStamps
		stamps[message.GetFrom()] = max(stamps[message.GetFrom()], m.messageStamps[message])
	}
}

// confirmStart repeats the floor, because a node below it has no local stamp.
func (m *rollbackModel) confirmStart(d *driver) {
	if m != nil {
		disk := m.getDisk(d)
		clear(disk.witnessedStamps)
		d.step(Confirm{VoteFloor: disk.voteFloor})
	}
}

// rebootFollowers rolls back some followers at once, as far as the other nodes and their votes allow.
// The leader's log must have their entries, because nothing can restore an entry that has left all disks.
func (m *readModel) rebootFollowers() {
	position := slices.IndexFunc(m.drivers, func(d *driver) bool { return d.replica.isLeader() })
	if position < 0 {
		return
	}
	floor, term, nodes := m.drivers[position].log.getLast(), m.drivers[position].replica.hardState.Term, m.drawNodes(2)
	isAhead := func(d *driver) bool { return IsBehind(floor, d.log.getLast()) || d.replica.hardState.Term > term }
	if slices.ContainsFunc(m.drivers, isAhead) {
		return
	}
	rebooted := slices.DeleteFunc(slices.Clone(m.drivers), func(d *driver) bool {
		return d.replica.isLeader() || nodes>>d.replica.id&1 == 0
	})
	for _, d := range rebooted {
		clear(m.rollbacks.getDisk(d).witnessedStamps)
	}
	for _, d := range rebooted {
		disk, witnessedStamp := m.rollbacks.getDisk(d), 0
		for _, witness := range m.rollbacks.disks {
			witnessedStamp = max(witnessedStamp, witness.witnessedStamps[d.replica.id])
		}
		stamp := witnessedStamp + slices.IndexFunc(disk.images[witnessedStamp:], func(image diskImage) bool {
			return image.log.state.Term == d.log.state.Term && image.log.state.Vote == d.log.state.Vote
		})
		*d.log, d.state, disk.images = disk.images[stamp].log, disk.images[stamp].state, disk.images[:stamp+1]
		d.log.entries, disk.voteFloor = slices.Clone(d.log.entries), floor
		// A witness takes no message of the former process after the handshake.
		m.inFlight = slices.DeleteFunc(m.inFlight, func(message Outgoing) bool { return message.Raft.GetFrom() == d.replica.id })
		m.restartNode(d)
	}
}

// runUntilIdle performs all effects of all replicas, for tickCount ticks.
func (m *readModel) runUntilIdle(tickCount int) {
	for range tickCount {
		for _, d := range m.drivers {
			d.advanceTicks(1)
		}
		for isIdle := false; !isIdle; {
			isIdle = true
			for _, d := range m.drivers {
				d.syncWrites()
				d.applyEntries()
				messages := d.pending.Messages
				d.pending.Messages, isIdle = nil, isIdle && len(messages) == 0
				for _, message := range messages {
					m.drivers[message.Node-1].step(Received{Sender: d.replica.config.Node, Message: message.Message})
				}
			}
		}
	}
}

func TestReadsContinueAfterFullFollowersRebootInTurn(t *testing.T) {
	for name, missedCount := range map[string]int{"equal logs": 0, "the first lacks committed entries": 3} {
		t.Run(name, func(t *testing.T) {
			var m readModel
			for i := range 3 {
				m.drivers = append(m.drivers, newDriver(t, transport.NodeID(i+1), 3))
				m.drivers[i].environment.AllowsQuorumReads = true
			}
			leader, followers := m.drivers[0], m.drivers[1:]
			leader.step(Activate{})
			m.runUntilIdle(HeartbeatTicks)
			require.True(t, leader.replica.leadsQuorumReads())
			for i, count := range []int{missedCount, 1} {
				followers[i].environment.LacksDiskSpace = true
				for range count {
					leader.step(Propose{Data: []byte("command")})
				}
				m.runUntilIdle(HeartbeatTicks)
			}
			commitIndex := leader.replica.hardState.Commit
			require.Equal(t, commitIndex+1, leader.log.getLast().Index)

			for _, d := range followers {
				d.crash()
				d.step(Confirm{VoteFloor: leader.log.getLast()})
				m.runUntilIdle(HeartbeatTicks)
				d.step(RequestReadIndex{ID: 7}) // Every replica probes its shard.
				m.runUntilIdle(1)
			}
			for _, d := range m.drivers {
				d.step(RequestReadIndex{ID: 8})
				m.runUntilIdle(1)
				require.Contains(t, d.pending.ReadIndexes, ReadIndex{ID: 8, Index: commitIndex})
			}
		})
	}
}
