package scenario

import (
	"errors"
	"log/slog"

	"github.com/lagbound/lagbound/internal/storage/store"
	"github.com/lagbound/lagbound/test/simulation/disk"
)

// divergeNode makes a node's replicas count as diverged, until they are replaced or a majority confirms them.
func (c *cluster) divergeNode() {
	if c.corruptMachine == nil {
		c.WaitUntilRepaired()
		chooseOne(c.listMembers()...).restartAsDiverged()
		c.WaitUntilRepaired()
	}
}

// restartAsDiverged alters no record, because a replica may answer before it has compared its digest.
func (m *machine) restartAsDiverged() {
	m.cluster.logEvent("OPERATION mark the replicas of %s as diverged", m)
	defer killNode(m)()
	// The disk's faults do not apply to its snapshot.
	edited := m.disk.TakeSnapshot()
	if err := markDiverged(edited); err != nil {
		m.cluster.failf("mark the replicas of %s: %v", m, err)
	}
	m.disk = edited
}

func markDiverged(edited *disk.Disk) error {
	opened, err := store.Open(store.Config{
		FS: edited, Directory: dataDirectory + "/current/store", MustExist: true, MemtableBytes: 1 << 20, CacheBytes: 1 << 20,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {},
	})
	if err != nil {
		return err
	}
	err = opened.WithView(func(view *store.View) error {
		states, err := view.ListStates()
		for _, state := range states {
			err = errors.Join(err, opened.SetDiverged(state.ID, true))
		}
		return err
	})
	return errors.Join(err, opened.Close())
}
