package host

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
)

// startWithStageHook starts a group on nodes 1 and 2, and an empty node 3 that
// calls hook before it stages a snapshot.
func startWithStageHook(t *testing.T, hook func() error) *cluster {
	c := startCluster(t, 1, 2)
	c.moveLeader(1)
	c.configure = func(_ nodeID, config *Config) {
		stage := config.StageSnapshot
		config.StageSnapshot = func(
			id membership.GroupID, state membership.AppliedState, stream io.Reader,
		) (StagedSnapshot, error) {
			if err := hook(); err != nil {
				return nil, err
			}
			return stage(id, state, stream)
		}
	}
	c.start(3)
	return c
}

const markerValue = "marker"

// writeOnce commits value exactly once. write repeats a proposal whose outcome is unknown,
// and on a starved machine each copy of a large value can cause the next election.
// The group should have two voters: more can elect a leader without value every time.
func (c *cluster) writeOnce(value string) {
	c.t.Helper()
	c.waitUntil("the value is committed", func() bool {
		leader := c.waitForLeader()
		_, err := proposeAndWait(c.getGroup(leader), value)
		if !errors.Is(err, replica.ErrOutcomeUnknown) {
			return err == nil
		}
		c.write(markerValue) // The proposal commits before this entry, or never.
		return slices.Contains(c.read(leader), value)
	})
}

func TestRefusedSnapshotIsRetried(t *testing.T) {
	var attemptCount atomic.Int32
	c := startWithStageHook(t, func() error {
		if attemptCount.Add(1) <= 2 {
			return errors.New("no room")
		}
		return nil
	})
	value := fmt.Sprintf("%03000000d", 1) // Larger than a stream's window.
	c.writeOnce(value)
	c.moveGroup(threeNodes, nil)
	values := slices.DeleteFunc(slices.Clone(c.read(3)), func(stored string) bool { return stored == markerValue })
	require.True(t, slices.Equal(values, []string{value}), "node 3 has %d values, expected one intact copy", len(values))
	require.GreaterOrEqual(t, attemptCount.Load(), int32(3))
}

func TestLogIsKeptForSnapshotInTransfer(t *testing.T) {
	var isStaging atomic.Bool
	resume := make(chan struct{})
	c := startWithStageHook(t, func() error {
		isStaging.Store(true)
		select {
		case <-resume:
		case <-t.Context().Done():
		}
		return nil
	})
	c.setTarget(threeNodes, nil, 1)
	c.waitUntil("the transfer begins", isStaging.Load)
	sender := c.getGroup(1)
	sender.mutex.Lock()
	isSending := len(sender.transfers.cancels) > 0
	sender.mutex.Unlock()
	if !isSending {
		sender = c.getGroup(2)
	}
	index := sender.GetStatus().AppliedIndex
	c.waitUntil("later entries have expired", func() bool {
		c.write(fmt.Sprintf("filler %2000s", ""))
		return sender.log.GetExpiredIndex() > index+200
	})
	base, _ := sender.log.GetBounds()
	require.LessOrEqual(t, base.Index, index)
	close(resume)
	c.moveGroup(threeNodes, nil)
	c.requireAgreement(threeNodes)
}

// splittingMachine starts another group from inside Apply.
type splittingMachine struct {
	*listMachine
	process *process
}

func (m splittingMachine) Apply(commands []Entry, state membership.AppliedState) ([]any, error) {
	if len(commands) > 0 && m.process.host.GetGroup(testGroup) == nil {
		child := state.NewSplitState()
		if _, err := m.process.host.StartGroup(testGroup, m.process.addMachine(testGroup, machineData{State: child}),
			child); err != nil {
			return nil, err
		}
	}
	return m.listMachine.Apply(commands, state)
}

func TestGroupStartsFromAnotherGroupsApply(t *testing.T) {
	const parent = testGroup + 1
	c, state := newCluster(t), membership.NewInitialState(threeNodes)
	c.start(1, 2, 3)
	for _, node := range threeNodes {
		p := c.getProcess(node)
		_, err := p.host.StartGroup(parent, splittingMachine{p.addMachine(parent, machineData{State: state}), p}, state)
		require.NoError(t, err)
	}
	c.waitUntil("the parent applies the split", func() bool {
		for _, node := range threeNodes {
			if _, err := proposeAndWait(c.getProcess(node).host.GetGroup(parent), "split"); err == nil {
				return true
			}
		}
		return false
	})
	c.write("value")
	c.requireAgreement(threeNodes, "value")
}
