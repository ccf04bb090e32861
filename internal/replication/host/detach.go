package host

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/replication/replica"
)

// detachRequest asks a group's apply goroutine to perform Detach.
type detachRequest struct {
	replace func() error
	result  chan error
}

// Detach stops the replica, applies its whole log, committed or not, and calls replace, which may change the stored
// state. It then removes the group from the host and keeps the log, so that StartGroup can run it again.
// An error of replace is fatal to the node. Every survivor must have called BanNodes for the lost members.
func (g *Group) Detach(replace func() error) error {
	request := &detachRequest{replace, make(chan error, 1)}
	var isAccepted bool
	g.stepAndInspect(replica.Stop{}, func(effects *replica.Effects) {
		if isAccepted = effects.Stopped != nil; isAccepted {
			g.applier.detach = request
			g.applier.wake()
		}
	})
	if !isAccepted {
		return fmt.Errorf("detach group %d: %w", g.id, replica.ErrStopped)
	}
	return <-request.result
}

func (a *applier) detachGroup(replace func() error) error {
	g := a.group
	g.transfers.running.Wait()
	if err := g.host.log.Sync(); err != nil {
		return err
	}
	for _, last := g.log.GetBounds(); a.state.Index < last.Index; {
		entries, err := g.log.Entries(a.state.Index+1, last.Index+1, replica.MaxApplyingBytes)
		if err != nil {
			return err
		}
		for i := range entries {
			applied, err := a.applyBatch(entries[i : i+1])
			if err != nil {
				return fmt.Errorf("apply index %d: %w", applied.State.Index, err)
			}
			a.state = applied.State
		}
	}
	g.log.EvictEntries(a.state.Index)
	if err := replace(); err != nil {
		return err
	}
	g.host.mutex.Lock()
	defer g.host.mutex.Unlock()
	delete(g.host.groups, g.id)
	return nil
}
