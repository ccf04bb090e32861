package planner

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func newSearch(matchCount int) *Search {
	return &Search{
		Dimensions: 768, NonzeroCount: 768, RowCount: 20_000_000,
		MatchCount: matchCount, ListingNanoseconds: 6 * matchCount, Limit: 14, HasCells: true,
	}
}

// newBeam returns a beam of 64 matches in data of the given intrinsic dimension.
func newBeam(dimension float64) Beam {
	return Beam{
		Width: 64, Length: 64, MatchCount: 64, ResultEnd: 14,
		EighthDistance: math.Pow(9.0/64, 1/dimension), LastDistance: 1, FarDistance: 3,
	}
}

func TestFirstStep(t *testing.T) {
	require.Equal(t, Step{Method: Collect}, newSearch(500).PlanFirstStep())
	for _, matchCount := range []int{100_000, 200_000} {
		require.Equal(t, Step{Method: Traverse, BeamWidth: probeWidth, IsProbe: true}, newSearch(matchCount).PlanFirstStep())
	}
	for _, matchCount := range []int{2_000_000, 20_000_000} {
		require.Equal(t, Step{Method: Traverse, BeamWidth: 44}, newSearch(matchCount).PlanFirstStep())
	}
	s := newSearch(20_000_000)
	s.Ef = 4 * DefaultEf
	require.Equal(t, 134, s.PlanFirstStep().BeamWidth)
	s.Ef = 100 * DefaultEf
	require.Equal(t, ScanCells, s.PlanFirstStep().Method)
	s.Ef, s.NonzeroCount = 0, 5
	require.Equal(t, Collect, s.PlanFirstStep().Method)
}

func TestProbeWidensOnlyIfTheNeighborhoodMatches(t *testing.T) {
	beam := newBeam(14)
	beam.Width, beam.Length, beam.IsProbe, beam.MatchCount, beam.ResultEnd = probeWidth, probeWidth, true, 0, 0
	require.Equal(t, Step{Method: ScanCells}, newSearch(200_000).PlanAfterTraversal(beam))
	beam.MatchCount = probeWidth / 2
	require.Equal(t, Step{Method: Traverse, BeamWidth: 44}, newSearch(200_000).PlanAfterTraversal(beam))
}

func TestStepAfterTraversal(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*Beam)
		expected Method
	}{
		"low dimension":         {func(*Beam) {}, Done},
		"whole graph":           {func(b *Beam) { b.Length, b.FarDistance = 20, 1 }, Done},
		"moderate dimension":    {func(b *Beam) { *b = newBeam(26) }, Traverse},
		"many single links":     {func(b *Beam) { b.SingleLinkCount = 3 }, Traverse},
		"half of the beam":      {func(b *Beam) { b.MatchCount, b.ResultEnd = 25, 45 }, Traverse},
		"outside the data":      {func(b *Beam) { *b = newBeam(200) }, ScanCells},
		"equal distances":       {func(b *Beam) { b.EighthDistance = 1 }, ScanCells},
		"no neighborhood":       {func(b *Beam) { b.FarDistance = 1.2 }, ScanCells},
		"few edges in the core": {func(b *Beam) { b.CoreSingleShare = 0.25 }, CheckCells},
		"excluded neighborhood": {func(b *Beam) { b.MatchCount, b.ResultEnd = 0, 0 }, ScanCells},
	} {
		beam := newBeam(14)
		test.change(&beam)
		step := newSearch(2_000_000).PlanAfterTraversal(beam)
		require.Equal(t, test.expected, step.Method, name)
		require.True(t, step.Method != Traverse || step.BeamWidth > beam.Width, name)
	}
}

func TestSearchWithoutCellsEndsInCollection(t *testing.T) {
	s, beam := newSearch(2_000_000), newBeam(14)
	s.HasCells, beam.MatchCount, beam.ResultEnd = false, 1, 0
	step := s.PlanAfterTraversal(beam)
	require.Equal(t, Traverse, step.Method)
	beam.Width, beam.Length = step.BeamWidth, step.BeamWidth
	require.Equal(t, Collect, s.PlanAfterTraversal(beam).Method)
}

func TestHighGapRatioWithoutCellsMeasuresEveryMatch(t *testing.T) {
	for _, coreSingleShare := range []float64{0, 0.25} {
		s, beam := newSearch(2_000_000), newBeam(14)
		s.HasCells, beam.GapRatio, beam.CoreSingleShare = false, 3, coreSingleShare
		require.Equal(t, Step{Method: Collect}, s.PlanAfterTraversal(beam))
	}
}

func TestHighCoreSingleShareWithoutCellsRestartsTraversal(t *testing.T) {
	s, beam := newSearch(2_000_000), newBeam(14)
	s.HasCells, beam.CoreSingleShare = false, 0.25
	step := s.PlanAfterTraversal(beam)
	require.Equal(t, Step{Method: Traverse, BeamWidth: minRestartWidth, IsRestart: true}, step)
	beam.Width, beam.Length, beam.IsRestart = step.BeamWidth, step.BeamWidth, true
	require.Equal(t, Done, s.PlanAfterTraversal(beam).Method)
	beam.MissedShare = 0.3
	require.Equal(t, Collect, s.PlanAfterTraversal(beam).Method)
}

func TestCellScanEndsOnceFindingsAreRare(t *testing.T) {
	s := newSearch(2_000_000)
	findings := slices.Repeat([]Finding{{Work: 100_000}}, s.CountFindings())
	require.False(t, s.IsCellWorkSufficient(minCellWork, nil))
	require.False(t, s.IsCellWorkSufficient(300_000, findings))
	findings[0].Work = 400_000
	require.False(t, s.IsCellWorkSufficient(400_000, findings), "one of 14 results is late")
	findings[0], findings[s.Limit] = findings[s.Limit], findings[0]
	require.True(t, s.IsCellWorkSufficient(400_000, findings))
	s.Ef = 2 * DefaultEf
	require.False(t, s.IsCellWorkSufficient(400_000, findings))
}
