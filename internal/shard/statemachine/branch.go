package statemachine

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// computeBranchGap spreads the random part of a term or a seed over the numbers below recoveryGap.
func computeBranchGap(random uint64) uint64 {
	return xxhash.Sum64(binary.BigEndian.AppendUint64(nil, random)) % recoveryGap
}

// BeginsBranch reports whether the next entry of the leader of term is the first after a recovery or a start on copies.
func BeginsBranch(state *store.ShardState, term uint64) bool {
	return term >= state.ClockTerm+lineage.BranchTermGap
}

// advanceBranch does for entries of Version4 what an Epoch does for later ones, but only after a recognized copy.
// It precedes advanceClock. Versions skip only when commands may give one out, because a skip ends a restore.
func (t *transaction) advanceBranch(commands []Command) {
	if t.header.Version != Version4 {
		return
	}
	switch {
	case BeginsBranch(t.state, t.header.Term):
		t.state.AddBranch(computeBranchGap(t.header.Term))
	case t.setsSeed() && t.state.Sequence > 0:
		// The shard was upgraded. Earlier entries could record no branch, and a history
		// that continues a copy from before the upgrade may run a release that records none.
		t.state.AddBranch(computeBranchGap(t.header.ResultSeed))
	}
	if len(t.state.Branches) == 0 {
		return
	}
	last := &t.state.Branches[len(t.state.Branches)-1]
	for _, command := range commands {
		switch command.(type) {
		case *Write, *Purge:
			t.skipVersions(last.VersionGap)
			last.VersionGap = 0
		}
	}
}
