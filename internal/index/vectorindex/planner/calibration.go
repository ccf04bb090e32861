package planner

import "math"

// TargetRecall is the mean recall toward which a Calibration sets each effort.
const TargetRecall = 0.98

// effortLevels are the efforts among which a Calibration chooses. That at defaultLevel is 1.
var effortLevels = [...]float64{MinEffort, 0.7, 1, 1.5, 2.25, 3.4}

const defaultLevel = 2

const (
	// An estimate weighs about the last sampleWindow samples.
	sampleWindow = 512
	// An effort falls after minLoweringSamples, if its recall is loweringErrors standard errors above the target.
	// It rises after minRaisingSamples, if the mean is below.
	minLoweringSamples, loweringErrors, minRaisingSamples = 64, 2, 32
)

// RecallEstimate is a moving average of the recall of searches.
type RecallEstimate struct{ weight, missSum, squareSum float64 }

// AddSample takes the recall of one search.
func (e *RecallEstimate) AddSample(recall float64) {
	const decay = 1 - 1.0/sampleWindow
	miss := 1 - recall
	e.weight, e.missSum, e.squareSum = decay*e.weight+1, decay*e.missSum+miss, decay*e.squareSum+miss*miss
}

// GetMean returns the recall, and false if fewer than minSampleCount samples support it.
func (e *RecallEstimate) GetMean(minSampleCount float64) (recall float64, isKnown bool) {
	return 1 - e.missSum/max(1, e.weight), e.weight >= minSampleCount
}

// computeLowerBound allows for one unseen search that misses half of its results.
func (e *RecallEstimate) computeLowerBound() float64 {
	miss := e.missSum / e.weight
	return 1 - miss - loweringErrors*math.Sqrt(((e.squareSum+0.25)/e.weight-miss*miss)/e.weight)
}

// Calibration holds the recall of the searches that each method has answered at each effort.
// journal/live-recall.md explains the design.
type Calibration struct{ graph, cells levelEstimates }

type levelEstimates [len(effortLevels)]RecallEstimate

// chooseLevel returns the lowest sufficient level.
func (l *levelEstimates) chooseLevel() int {
	for level := range len(l) - 1 {
		if _, isKnown := l[level].GetMean(minLoweringSamples); level < defaultLevel {
			if isKnown && l[level].computeLowerBound() >= TargetRecall {
				return level
			}
		} else if recall, isKnown := l[level].GetMean(minRaisingSamples); !isKnown || recall >= TargetRecall {
			return level
		}
	}
	return len(l) - 1
}

// ChooseEfforts returns the efforts for searches without an Ef.
func (c *Calibration) ChooseEfforts() Efforts {
	return Efforts{Graph: effortLevels[c.graph.chooseLevel()], Cells: effortLevels[c.cells.chooseLevel()]}
}

// Trial is a repetition of a search whose true results are known. It counts only if Method answers.
type Trial struct {
	Method  Method
	Efforts Efforts
	level   int
}

// ListTrials varies one effort at a time, up to the level above the present one.
func (c *Calibration) ListTrials() (trials []Trial) {
	present := c.ChooseEfforts()
	for level, effort := range effortLevels {
		if level <= max(defaultLevel, c.graph.chooseLevel()+1) {
			trials = append(trials, Trial{Traverse, Efforts{Graph: effort, Cells: present.Cells}, level})
		}
		if level <= max(defaultLevel, c.cells.chooseLevel()+1) {
			trials = append(trials, Trial{ScanCells, Efforts{Graph: present.Graph, Cells: effort}, level})
		}
	}
	return trials
}

// AddOutcome takes the method that has answered trial, and its recall.
func (c *Calibration) AddOutcome(trial Trial, method Method, recall float64) {
	switch {
	case method != trial.Method:
	case method == Traverse:
		c.graph[trial.level].AddSample(recall)
	default:
		c.cells[trial.level].AddSample(recall)
	}
}
