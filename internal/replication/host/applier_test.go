package host

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
)

// blockingMachine counts its batches of commands, and applies none until unblocked is closed.
type blockingMachine struct {
	*listMachine
	batchCount *atomic.Int64
	unblocked  chan struct{}
}

func (m blockingMachine) Apply(commands []Entry, state membership.AppliedState) ([]any, error) {
	if len(commands) > 0 {
		m.batchCount.Add(1)
		<-m.unblocked
	}
	return m.listMachine.Apply(commands, state)
}

func TestFewGroupsLoadTheirBacklogAtOnce(t *testing.T) {
	const firstGroup, groupCount = testGroup + 1, 24
	c := newCluster(t)
	c.start(1)
	for i := range membership.GroupID(groupCount) {
		c.createGroup(firstGroup+i, 1)
		c.waitUntil("the group has an entry", func() bool {
			_, err := proposeAndWait(c.getProcess(1).host.GetGroup(firstGroup+i), "value")
			return err == nil
		})
	}
	c.crash(1)
	c.start(1)
	p, state := c.getProcess(1), membership.NewInitialState([]nodeID{1})
	machine := blockingMachine{batchCount: new(atomic.Int64), unblocked: make(chan struct{})}
	for i := range membership.GroupID(groupCount) {
		machine.listMachine = p.addMachine(firstGroup+i, machineData{State: state})
		group, err := p.host.StartGroup(firstGroup+i, machine, state)
		require.NoError(t, err)
		c.waitUntil("the entry is committed", func() bool { return group.GetStatus().CommitIndex >= state.Index+2 })
	}
	slotCount := computeLoadSlotCount(p.budget.Limit())
	c.waitUntil("the slots are in use", func() bool { return machine.batchCount.Load() >= slotCount })
	loadedCount := machine.batchCount.Load()
	close(machine.unblocked)
	require.Equal(t, slotCount, loadedCount)
	c.waitUntil("every group applies its entry", func() bool { return machine.batchCount.Load() >= groupCount })
}

func TestAppliersOfManyGroupsShareFewGoroutines(t *testing.T) {
	const firstGroup, groupCount = testGroup + 1, applierSlotCount + 16
	c := newCluster(t)
	c.start(1)
	p, state := c.getProcess(1), membership.NewInitialState([]nodeID{1})
	machine := blockingMachine{batchCount: new(atomic.Int64), unblocked: make(chan struct{})}
	unblock := sync.OnceFunc(func() { close(machine.unblocked) })
	defer unblock()
	var groups []*Group
	for i := range membership.GroupID(groupCount) {
		machine.listMachine = p.addMachine(firstGroup+i, machineData{State: state})
		group, err := p.host.StartGroup(firstGroup+i, machine, state)
		require.NoError(t, err)
		groups = append(groups, group)
	}
	for _, group := range groups {
		c.waitUntil("the group has applied its first entry", func() bool {
			return group.GetStatus().IsLeader && group.GetStatus().AppliedIndex > state.Index
		})
	}
	var proposals sync.WaitGroup
	for _, group := range groups {
		proposals.Add(1)
		group.Propose([]byte("value"), func(_ any, err error) {
			defer proposals.Done()
			assert.NoError(t, err)
		})
		c.waitUntil("the entry is committed", func() bool { return group.GetStatus().CommitIndex >= state.Index+2 })
	}
	c.waitUntil("the slots are in use", func() bool { return machine.batchCount.Load() >= applierSlotCount })
	require.EqualValues(t, applierSlotCount, machine.batchCount.Load())

	c.createGroup(membership.MetadataGroup, 1)
	c.waitUntil("the metadata group applies an entry", func() bool {
		_, err := proposeAndWait(p.host.GetGroup(membership.MetadataGroup), "value")
		return err == nil
	})
	unblock()
	proposals.Wait()
	require.EqualValues(t, groupCount, machine.batchCount.Load())
}

// slowRemovalMachine counts its calls of Destroy, which wait until unblocked is closed.
type slowRemovalMachine struct {
	*listMachine
	destroyCount *atomic.Int64
	unblocked    chan struct{}
}

func (m slowRemovalMachine) Destroy() error {
	m.destroyCount.Add(1)
	<-m.unblocked
	return nil
}

func TestSlowRemovalsHoldNoApplierSlots(t *testing.T) {
	const firstGroup, groupCount = testGroup + 1, applierSlotCount + 1
	c := startCluster(t, 1)
	p, state := c.getProcess(1), membership.NewInitialState([]nodeID{1})
	machine := slowRemovalMachine{destroyCount: new(atomic.Int64), unblocked: make(chan struct{})}
	defer close(machine.unblocked)
	for i := range membership.GroupID(groupCount) {
		machine.listMachine = p.addMachine(firstGroup+i, machineData{State: state})
		group, err := p.host.StartGroup(firstGroup+i, machine, state)
		require.NoError(t, err)
		group.step(replica.Stop{})
		group.isRemoved.Store(true)
		group.mutex.Lock()
		group.applier.wake()
		group.mutex.Unlock()
	}
	c.waitUntil("every removal has begun", func() bool { return machine.destroyCount.Load() == groupCount })
	c.write("value")
}
