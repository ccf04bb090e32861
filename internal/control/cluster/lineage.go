package cluster

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// The metadata files hold only committed values, which have one history per cluster.
// The epoch of their stamps is therefore the cluster's ID.

func (v *registerValue) getStamp() lineage.Stamp {
	return lineage.Stamp{Epoch: v.state.ClusterID, Counter: v.stampCounter}
}

// checkLineage returns safefile.ErrCorrupt if a file that Open loaded is older than
// the Raft log, or belongs to another cluster.
func (m *Manager) checkLineage() error {
	err := m.checkStamp(localCopyFormat, lineage.OwnerClusterState, m.localCopy.loaded.GetStamp())
	// Without a register the node has no metadata replica, and a snapshot creates one.
	if stored := m.register.Load(); stored != nil {
		err = cmp.Or(err, m.checkStamp(registerFormat, lineage.OwnerClusterRegister, stored.value.Load().getStamp()))
	} else if err == nil && m.wasSoleMetadataReplica() {
		return fmt.Errorf("%s is missing, and no other node has a replica of the metadata group", m.getPath(registerFormat))
	}
	return err
}

func (m *Manager) wasSoleMetadataReplica() bool {
	state, self := m.localCopy.loaded, []transport.NodeID{m.config.Self.ID}
	return state != nil && m.localCopy.file.Bootstrapped && len(state.Metadata.Learners) == 0 &&
		slices.Equal(state.Metadata.Members, self) && slices.Equal(state.Metadata.Target, self)
}

func (m *Manager) checkStamp(format safefile.Format, owner uint64, stored lineage.Stamp) error {
	expected := m.host.GetWitness().GetWitnessedStamp(owner)
	if (lineage.History{stored}).Contains(expected) {
		return nil
	}
	return fmt.Errorf("%w: %s is at %v, and the Raft log requires %v",
		safefile.ErrMixedFiles, m.getPath(format), stored, expected)
}
