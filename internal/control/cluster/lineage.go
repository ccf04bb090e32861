package cluster

import (
	"cmp"
	"fmt"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

// The metadata files hold only committed values, which have one history per cluster.
// The epoch of their stamps is therefore the cluster's ID.

func (s *encodedState) getStamp() lineage.Stamp {
	if s == nil {
		return lineage.Stamp{}
	}
	return lineage.Stamp{Epoch: s.ClusterID, Counter: s.Version}
}

func (v *registerValue) getStamp() lineage.Stamp {
	return lineage.Stamp{Epoch: v.state.ClusterID, Counter: v.stampCounter}
}

// checkLineage returns safefile.ErrCorrupt if a file that Open loaded is older than
// the Raft log, or belongs to another cluster.
func (m *Manager) checkLineage() error {
	err := m.checkStamp(localCopyFormat, lineage.OwnerClusterState, m.localCopy.loaded.getStamp())
	// Without a register the node has no metadata replica, and a snapshot creates one.
	if stored := m.register.Load(); stored != nil {
		err = cmp.Or(err, m.checkStamp(registerFormat, lineage.OwnerClusterRegister, stored.value.Load().getStamp()))
	}
	return err
}

func (m *Manager) checkStamp(format safefile.Format, owner uint64, stored lineage.Stamp) error {
	expected := m.host.GetWitness().GetWitnessedStamp(owner)
	if (lineage.History{stored}).Contains(expected) {
		return nil
	}
	return fmt.Errorf("%w: %s is at %v, and the Raft log requires %v",
		safefile.ErrMixedFiles, m.getPath(format), stored, expected)
}
