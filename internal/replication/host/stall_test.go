package host

import (
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lagbound/lagbound/internal/replication/replica"
)

// logBlocker stalls file operations of a process's Raft log.
type logBlocker struct {
	condition atomic.Pointer[func(errorfs.OpKind) bool]
}

func (b *logBlocker) blockIf(condition func(errorfs.OpKind) bool) { b.condition.Store(&condition) }

func (b *logBlocker) block(blocked errorfs.OpKind) {
	b.blockIf(func(kind errorfs.OpKind) bool { return kind == blocked })
}

func (b *logBlocker) resume() { b.condition.Store(nil) }

func (b *logBlocker) waitWhileBlocked(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasPrefix(operation.Path, "/raft") {
		for condition := b.condition.Load(); condition != nil && (*condition)(operation.Kind); condition = b.condition.Load() {
			time.Sleep(testTick / 2)
		}
	}
	return nil
}

// stallLogAtNextTerm stalls a node's log from the moment at which its term rises.
func (c *cluster) stallLogAtNextTerm(node nodeID) {
	if g := c.getGroup(node); g != nil {
		term := g.GetStatus().Term
		c.getProcess(node).logBlocker.blockIf(func(errorfs.OpKind) bool { return g.GetStatus().Term > term })
	}
}

func (c *cluster) resumeLogs(nodes []nodeID) {
	for _, node := range nodes {
		c.getProcess(node).logBlocker.resume()
	}
}

// delayMessages holds the frames that a node receives from another, even across the sender's crash.
func (c *cluster) delayMessages(from, to nodeID, duration time.Duration) {
	inbound := c.getProcess(to).host.peers.getInbound(from)
	go func() {
		inbound.mutex.Lock()
		defer inbound.mutex.Unlock()
		time.Sleep(duration)
	}()
}

// transferLeadership asks the leader, if there is one, to hand over to node whatever its health.
func (c *cluster) transferLeadership(node nodeID) {
	if g := c.getGroup(c.findLeader()); g != nil {
		g.mutex.Lock()
		if member := g.replica.GetPosition().Applied.FindNode(node); g.status.IsLeader &&
			member.IsVoter() && member.ReplicaID != g.replicaID {
			request := &raftpb.Message{Type: raftpb.MsgTransferLeader.Enum(), From: &member.ReplicaID}
			g.stepLocked(replica.Received{Sender: node, Message: replica.Message{Raft: request}})
		}
		g.mutex.Unlock()
		g.host.flushPeers()
	}
}

// getLastIndex includes the entries that are not written yet.
func (g *Group) getLastIndex() uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.replica.GetPosition().LastIndex
}
