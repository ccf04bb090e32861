package statemachine

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// MaxRestoredVersion is the highest version that a backup may have. It leaves half of the range below 2^53 for later versions.
const MaxRestoredVersion = 1 << 52

const (
	// maxSkippedVersion leaves 2^48 restorable versions for writes.
	maxSkippedVersion = MaxRestoredVersion - 1<<48
	// Near maxSkippedVersion, a gap shrinks to 1/gapShareDivisor of the remaining versions, but not below minVersionGap.
	gapShareDivisor = 16
	minVersionGap   = 1 << 24
)

// computeBranchGap spreads the random part of a term or a seed over the numbers below recoveryGap.
func computeBranchGap(random uint64) uint64 {
	return xxhash.Sum64(binary.BigEndian.AppendUint64(nil, random)) % recoveryGap
}

// BeginsBranch reports whether the next entry of the leader of term is the first after a recovery or a start on copies.
func BeginsBranch(state *store.ShardState, term uint64) bool {
	return term >= state.ClockTerm+lineage.BranchTermGap
}

// advanceBranch keeps the histories that continue one state from giving out the same versions and feed sequences.
// It precedes advanceClock. Versions skip only when commands may give one out, because a skip ends a restore.
func (t *transaction) advanceBranch(commands []Command) {
	switch {
	case t.header.Version < Version4:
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

// skipVersions raises the shard's version by gap, or by less if its backups would become unrestorable.
func (t *transaction) skipVersions(gap uint64) {
	for gap >= 2*minVersionGap && t.state.Version+gapShareDivisor*gap > maxSkippedVersion {
		gap /= 2
	}
	t.state.Version += gap
}
