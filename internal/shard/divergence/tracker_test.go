package divergence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func newTestSample(index, contentHash uint64) *peerpb.DigestSample {
	return &peerpb.DigestSample{Index: index, Term: 1, CountersHash: 1, ContentHash: contentHash}
}

// compareSamples adds own, and compares it with one sample of each other voter. nil means no response.
func compareSamples(tracker *Tracker, own *peerpb.DigestSample, others ...*peerpb.DigestSample) Verdict {
	tracker.AddSample(own)
	voters := map[uint64]*peerpb.ReplicaDigests{1: {Samples: tracker.ListSamples()}}
	for i, sample := range others {
		voters[uint64(i+2)] = nil
		if sample != nil {
			voters[uint64(i+2)] = &peerpb.ReplicaDigests{Samples: []*peerpb.DigestSample{sample}}
		}
	}
	return tracker.CompareWithVoters(voters)
}

func TestVerdictOfOneComparison(t *testing.T) {
	a, b, c, incomplete := newTestSample(5, 1), newTestSample(5, 2), newTestSample(5, 3), newTestSample(5, 0)
	otherTerm := &peerpb.DigestSample{Index: 5, Term: 2, CountersHash: 2, ContentHash: 2}
	otherCounters := &peerpb.DigestSample{Index: 5, Term: 1, CountersHash: 2}
	type samples = []*peerpb.DigestSample
	for name, test := range map[string]struct {
		samples  samples
		expected Verdict
	}{
		"only voter":             {samples{a}, Consistent},
		"in the majority":        {samples{a, a, b}, Consistent},
		"in the minority":        {samples{a, b, b}, Diverged},
		"all different":          {samples{a, b, c}, Disputed},
		"two voters":             {samples{a, b}, Disputed},
		"third voter is down":    {samples{a, b, nil}, Disputed},
		"two of four":            {samples{a, a, b, b}, Disputed},
		"two of five":            {samples{a, b, b, nil, nil}, Disputed},
		"three of five":          {samples{a, a, b, b, b}, Diverged},
		"other index":            {samples{newTestSample(6, 1), b, b}, Consistent},
		"other term":             {samples{a, otherTerm, otherTerm}, Consistent},
		"own digest incomplete":  {samples{incomplete, b, b}, Consistent},
		"peer digest incomplete": {samples{a, incomplete, incomplete}, Consistent},
		"only counters differ":   {samples{incomplete, otherCounters, otherCounters}, Diverged},
	} {
		require.Equal(t, test.expected, compareSamples(&Tracker{}, test.samples[0], test.samples[1:]...), name)
	}
}

func TestDifferenceStaysUntilLaterContentIsEqual(t *testing.T) {
	var tracker Tracker
	early, other := newTestSample(5, 1), newTestSample(6, 3)
	require.Equal(t, Consistent, compareSamples(&tracker, early, early, early))
	require.Equal(t, Disputed, compareSamples(&tracker, newTestSample(6, 2), other, nil))
	require.Equal(t, Disputed, compareSamples(&tracker, newTestSample(7, 2), nil, nil))
	require.Equal(t, Diverged, compareSamples(&tracker, newTestSample(7, 2), other, other))
	require.Equal(t, Diverged, compareSamples(&tracker, newTestSample(7, 2), early, early))

	tracker = NewTracker(true)
	incomplete, late := newTestSample(8, 0), newTestSample(9, 4)
	require.Equal(t, Diverged, compareSamples(&tracker, incomplete, incomplete, incomplete))
	require.Equal(t, Consistent, compareSamples(&tracker, late, late, nil))
}

func TestAgreementLastsUntilItsVotersChange(t *testing.T) {
	var tracker Tracker
	a, b, c := newTestSample(5, 1), newTestSample(5, 2), newTestSample(5, 3)
	require.Equal(t, Consistent, compareSamples(&tracker, a, a, b))
	require.Equal(t, Consistent, compareSamples(&tracker, a, nil, b))
	require.Equal(t, Disputed, compareSamples(&tracker, a, c, b))

	tracker = Tracker{}
	require.Equal(t, Consistent, compareSamples(&tracker, a, a, nil))
	require.Equal(t, Disputed, compareSamples(&tracker, a, b, nil))
}

func TestComparisonIsConclusiveAtACommonPosition(t *testing.T) {
	var tracker Tracker
	voters := map[uint64]*peerpb.ReplicaDigests{1: nil, 2: {Samples: []*peerpb.DigestSample{newTestSample(6, 0)}}}
	tracker.AddSample(newTestSample(5, 1))
	require.False(t, tracker.IsConclusive(voters))
	tracker.AddSample(newTestSample(6, 1))
	require.True(t, tracker.IsConclusive(voters))
}

func TestBusyReplicasShareASample(t *testing.T) {
	var trackers [3]Tracker
	voters := map[uint64]*peerpb.ReplicaDigests{}
	for i, batchLength := range []uint64{7, 11, 13} {
		// Each replica is 1,000 entries ahead of the one before, and only the first has other content.
		for index := range uint64(10_000 + 1000*i) {
			if index%batchLength == 0 || IsSampleIndex(index) {
				trackers[i].AddSample(newTestSample(index, uint64(min(i, 1)+1)))
			}
		}
		voters[uint64(i+1)] = &peerpb.ReplicaDigests{Samples: trackers[i].ListSamples()}
		require.Len(t, trackers[i].ListSamples(), alignedSampleCount+recentSampleCount)
	}
	for i, expected := range []Verdict{Diverged, Consistent, Consistent} {
		require.Equal(t, expected, trackers[i].CompareWithVoters(voters))
	}
}

func TestComparisonIsPendingUntilAVoterHasADigestAfterTheSplit(t *testing.T) {
	const splitIndex = 6
	var tracker Tracker
	before, after := newTestSample(splitIndex-1, 1), newTestSample(splitIndex, 2)
	require.Equal(t, Consistent, compareSamples(&tracker, before, before, before))
	tracker.AddSample(after)
	type digests = peerpb.ReplicaDigests
	behind, complete := &digests{Samples: []*peerpb.DigestSample{before}}, &digests{Samples: tracker.ListSamples()}
	computing := &digests{Samples: []*peerpb.DigestSample{before, newTestSample(splitIndex, 0)}, IsComputing: true}
	for i, step := range []struct {
		second, third          *digests
		isPending, isComputing bool
	}{
		{nil, nil, false, false},
		{behind, nil, true, false},
		{behind, computing, true, true},
		{nil, &digests{Diverged: true, IsComputing: true}, false, false},
		{complete, computing, false, false},
	} {
		tracker.CompareWithVoters(map[uint64]*digests{1: complete, 2: step.second, 3: step.third})
		isPending, isComputing := tracker.GetPendingComparisons(splitIndex)
		require.Equal(t, []bool{step.isPending, step.isComputing}, []bool{isPending, isComputing}, "step %d", i)
	}
}
