package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

func (g *Group) startBarrier() Barrier {
	since := time.Now()
	joined, _ := g.JoinBarrier(since)
	g.host.SendBarriers(since, false)
	return joined
}

func (g *Group) countBarriersInFlight() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.barriers.inFlight)
}

func TestBarrierDoesNotWaitForThoseInFlight(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.requireAgreement(threeNodes)
	c.isolate(2)
	g := c.getGroup(2)
	var barriers []Barrier
	for len(barriers) < replica.MaxPendingReads {
		barriers = append(barriers, g.startBarrier())
		c.waitUntil("the barrier is sent", func() bool { return g.countBarriersInFlight() == len(barriers) })
	}
	barriers = append(barriers, g.startBarrier())
	require.Equal(t, replica.MaxPendingReads, g.countBarriersInFlight())
	c.heal()
	for _, joined := range barriers {
		c.waitUntil("the barrier is done", joined.IsDone)
	}
}

func TestBarrierListsTheEntriesThatItWaitsFor(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.moveLeader(1)
	c.requireAgreement(threeNodes)
	g, applyMutex := c.getGroup(2), &c.getProcess(2).getMachine().applyMutex
	applyMutex.Lock()
	defer applyMutex.Unlock()
	c.write("unapplied")
	joined := g.startBarrier()
	require.True(t, joined.WaitForReadIndex(t.Context()))
	var unapplied Unapplied
	c.waitUntil("the entries are known", func() (isKnown bool) {
		unapplied, isKnown = joined.ListUnapplied(wal.EntryID{})
		return isKnown
	})
	require.False(t, joined.IsDone())
	require.Len(t, unapplied.Entries, int(unapplied.Last.Index-unapplied.AppliedIndex))
	var commands []string
	for _, entry := range unapplied.Entries {
		commands = append(commands, string(entry.GetData()))
	}
	require.Contains(t, commands, "unapplied")
}

func TestBarrierAsksAgainAfterAMembershipChange(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.moveLeader(1)
	c.requireAgreement(threeNodes)
	c.start(4)
	// A late response to the first request could answer the second. So only the leader responds.
	c.block(2, 3)
	c.block(3, 2)
	g, applyMutex := c.getGroup(2), &c.getProcess(2).getMachine().applyMutex
	applyMutex.Lock()
	c.setTarget([]nodeID{1, 2, 3, 4}, nil, 1)
	c.waitUntil("the leader has a learner", func() bool { return len(c.getGroup(1).GetStatus().Members) == 4 })
	joined := g.startBarrier()
	c.waitUntil("the entries are known", func() bool {
		_, isKnown := joined.ListUnapplied(wal.EntryID{})
		return isKnown && g.GetStatus().CommitIndex >= c.getGroup(1).GetStatus().CommitIndex
	})
	c.isolate(2)
	c.waitUntil("the leader's stream has ended", func() bool { return g.GetStatus().Leader == 0 })
	assert.Zero(t, g.countBarriersInFlight())
	applyMutex.Unlock()
	c.waitUntil("the barrier is in flight again", func() bool { return g.countBarriersInFlight() == 1 })
	require.False(t, joined.IsDone())
	c.heal()
	c.waitUntil("the barrier is done", joined.IsDone)
}

func TestLowerReadIndexReleasesTheBarriersUpToItsOwn(t *testing.T) {
	g := &Group{}
	for id := range uint64(3) {
		g.barriers.confirmed = append(g.barriers.confirmed, &barrier{
			id: id, waiterCount: 1, read: replica.ReadIndex{ID: id, Index: 20}, done: make(chan struct{}),
		})
	}
	g.confirmBarrier(replica.ReadIndex{ID: 1, Index: 19})
	g.barriers.releaseThrough(19)
	require.Len(t, g.barriers.confirmed, 1)
	require.EqualValues(t, 2, g.barriers.confirmed[0].id)
}
