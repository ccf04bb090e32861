package shard

import (
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// leadership is the last term in which a replica has proposed an entry.
type leadership struct {
	term  uint64
	epoch statemachine.Epoch
}

// getEpochLocked returns the epoch of this replica's leadership in term, and chooses it at the first call.
func (r *Replica) getEpochLocked(term uint64) statemachine.Epoch {
	current := &r.proposer.leadership
	if current.term != term {
		*current = leadership{term, statemachine.NewEpoch()}
		// A new cluster's versions start at 1. No rollback can repeat this case, because it restarts the process.
		if term == membership.InitialTerm+1 && len(r.GetState().Ancestors) == 0 && r.set.config.Host.IsLogNew() {
			current.epoch.VersionGap = 0
		}
	}
	return current.epoch
}
