package planner

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// runAudits feeds c with searches for 10 results, each of which a method misses at missRate divided by its effort squared.
func runAudits(c *Calibration, random *rand.Rand, count int, graphMissRate, cellMissRate float64) {
	for range count {
		for _, trial := range c.ListTrials() {
			missRate := graphMissRate / (trial.Efforts.Graph * trial.Efforts.Graph)
			if trial.Method == ScanCells {
				missRate = cellMissRate / (trial.Efforts.Cells * trial.Efforts.Cells)
			}
			recall := 1.0
			for range 10 {
				if random.Float64() < missRate {
					recall -= 0.1
				}
			}
			c.AddOutcome(trial, trial.Method, recall)
		}
	}
}

func TestCalibrationFollowsTheData(t *testing.T) {
	c, random := &Calibration{}, rand.New(rand.NewPCG(1, 2))
	runAudits(c, random, minLoweringSamples-1, 0, 0)
	require.Equal(t, Efforts{Graph: 1, Cells: 1}, c.ChooseEfforts())
	runAudits(c, random, 500, 0.0065, 0.001)
	require.Equal(t, Efforts{Graph: 0.7, Cells: MinEffort}, c.ChooseEfforts())
	runAudits(c, random, 2000, 0.015, 0.07)
	require.Equal(t, Efforts{Graph: 1, Cells: 2.25}, c.ChooseEfforts())
	runAudits(c, random, 3000, 0, 1)
	require.Equal(t, Efforts{Graph: MinEffort, Cells: 3.4}, c.ChooseEfforts())
}

func TestTrialThatAnotherMethodAnswersDoesNotCount(t *testing.T) {
	c := &Calibration{}
	for range 1000 {
		for _, trial := range c.ListTrials() {
			c.AddOutcome(trial, ScanCells, 1)
		}
	}
	require.Equal(t, Efforts{Graph: 1, Cells: MinEffort}, c.ChooseEfforts())
}

func TestReducedEffortAppliesOnlyToSmallFirstPagesWithoutEf(t *testing.T) {
	for name, change := range map[string]func(*Search){
		"ef":          func(s *Search) { s.Ef = DefaultEf },
		"large limit": func(s *Search) { s.Limit = maxReducedLimit + 1 },
		"later page":  func(s *Search) { s.SkippedShare = 0.5 },
	} {
		s := newSearch(20_000_000)
		s.Efforts = Efforts{Graph: MinEffort, Cells: MinEffort}
		require.Equal(t, 29, s.PlanFirstStep().BeamWidth)
		change(s)
		require.Equal(t, Efforts{Graph: 1, Cells: 1}, Efforts{Graph: s.getGraphEffort(), Cells: s.getCellEffort()}, name)
	}
}

func TestReducedEffortKeepsTheRulesForRareQueries(t *testing.T) {
	s, beam := newSearch(20_000_000), newBeam(14)
	s.Efforts, beam.CoreSingleShare = Efforts{Graph: MinEffort, Cells: MinEffort}, 0.12
	require.Equal(t, CheckCells, s.PlanAfterTraversal(beam).Method)
	s.NonzeroCount = 5
	require.Equal(t, Collect, s.PlanFirstStep().Method)
}
