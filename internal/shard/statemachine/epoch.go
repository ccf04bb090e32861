package statemachine

import "math/rand/v2"

// MaxRestoredVersion is the highest version that a backup may have.
// It leaves half of the range below 2^53 for later versions.
const MaxRestoredVersion = 1 << 52

const (
	// epochGapLimit makes a version of an undone write recur with a probability of 2^-32, and
	// leaves room for two million leaderships below maxSkippedVersion.
	epochGapLimit = 1 << 32
	// maxSkippedVersion leaves 2^48 restorable versions for writes.
	maxSkippedVersion = MaxRestoredVersion - 1<<48
	// Near maxSkippedVersion, a gap shrinks to 1/gapShareDivisor of the remaining versions, but not below minVersionGap.
	gapShareDivisor = 16
	minVersionGap   = 1 << 24
)

// Epoch identifies one leadership of a shard. It is random, because Raft terms repeat after a rollback.
type Epoch struct {
	// ID is 0 in an entry without an epoch.
	ID uint64
	// VersionGap is the number of versions that the shard skips before the leadership's first one.
	VersionGap uint64
}

// NewEpoch returns a random Header.Epoch.
func NewEpoch() Epoch {
	return Epoch{ID: max(rand.Uint64(), 1), VersionGap: rand.Uint64N(epochGapLimit)}
}

// inferEpoch gives an epoch to the entry of a leader that has not yet learned of the upgrade's finalization.
// Its changes would otherwise extend the previous epoch, as undone changes may have done too.
func (t *transaction) inferEpoch() {
	if t.header.Epoch.ID == 0 && t.state.Epochs.GetLastEpoch() != 0 {
		t.header.Epoch = Epoch{ID: t.header.Term, VersionGap: computeBranchGap(t.header.Term) % epochGapLimit}
	}
}

// advanceVersion allocates the shard's next version. The epoch's gap is skipped only here, because a skip
// in any other command would seal a restore.
func (t *transaction) advanceVersion() {
	if epoch := t.header.Epoch; epoch.ID != t.state.VersionEpoch {
		t.state.VersionEpoch = epoch.ID
		t.skipVersions(epoch.VersionGap)
	}
	t.state.Version++
}

// advanceSequence allocates the sequence of the shard's next change.
func (t *transaction) advanceSequence() {
	t.state.Sequence++
	t.state.Epochs.RecordChange(t.state.Sequence, t.header.Epoch.ID)
}

// skipVersions raises the shard's version by gap, or by less if its backups would become unrestorable.
func (t *transaction) skipVersions(gap uint64) {
	for gap >= 2*minVersionGap && t.state.Version+gapShareDivisor*gap > maxSkippedVersion {
		gap /= 2
	}
	t.state.Version += gap
}
