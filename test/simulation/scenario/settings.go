package scenario

import (
	"math"
	"math/rand/v2"
	"time"
)

// settings are drawn once for a run. Runs that differ in kind find more than runs that each have some of everything.
type settings struct {
	nodeCount, replicaCount, shardCount, rateDivisor int
	processorCount, recordDivisor, dimensions        int
	lagBound, replaceAfter, changeRetention          time.Duration
	networkLatency, syncLatency                      time.Duration
	// faultInterval is the mean time between the faults that no event triggers.
	faultInterval time.Duration
	// maxFaultDuration limits how long one fault lasts.
	maxFaultDuration time.Duration
	// triggerShare is the share of event names at which faults start.
	triggerShare float64
	// triggeredFaultProbability applies to each further fault at one trigger.
	triggeredFaultProbability float64
	// focus arms more of the events whose names contain it, and makes them trigger more often.
	focus string
	// faultPhaseDuration is the time in which faults start.
	faultPhaseDuration time.Duration
	// preemptionProbability applies to each acquisition of a mutex.
	preemptionProbability float64
	hasSmallThresholds    bool
	// hasMinimalThresholds makes each of the small thresholds its minimum.
	hasMinimalThresholds bool
	// losesMajority adds loseMajority to the operations, and endsWithRollback rollBackMajority to the end.
	losesMajority, endsWithRollback bool
	// electsDuringInstalls adds electDuringInstalls to rollBackMajority.
	electsDuringInstalls bool
	// outdatesDisks adds runOnOutdatedDisk to the operations.
	outdatesDisks bool
	// usesText sets Driver.UsesText, and adds rebuilds of the text index.
	usesText bool
	// usesEvents adds source versions, increments and updates by filter.
	usesEvents bool
	// usesZones puts the nodes in zoneNames, in turn.
	usesZones bool
}

func drawSettings() settings {
	s := settings{
		nodeCount: chooseOne(3, 3, 3, 3, 4, 5), replicaCount: 3, shardCount: chooseOne(1, 1, 2, 3),
		processorCount:            chooseOne(1, 1, 2, 4, 16),
		recordDivisor:             12,
		dimensions:                chooseOne(64, 64, 64, 16, 256),
		rateDivisor:               chooseOne(20, 40, 80),
		lagBound:                  chooseOne(2*time.Second, 5*time.Second),
		replaceAfter:              chooseOne(2*time.Second, time.Minute),
		changeRetention:           chooseOne(time.Second, 10*time.Minute),
		networkLatency:            drawLogUniform(50*time.Microsecond, 5*time.Millisecond),
		syncLatency:               drawLogUniform(100*time.Microsecond, 10*time.Millisecond),
		faultInterval:             drawLogUniform(200*time.Millisecond, 4*time.Second),
		maxFaultDuration:          chooseOne(time.Second, 3*time.Second, 12*time.Second),
		triggerShare:              chooseOne(0.01, 0.05, 0.2),
		triggeredFaultProbability: chooseOne(0.2, 0.6, 0.6),
		preemptionProbability:     chooseOne(0, 0.01, 0.1),
		hasSmallThresholds:        isChosen(0.8),
		losesMajority:             isChosen(0.2),
		endsWithRollback:          isChosen(0.08),
	}
	s.focus = chooseOne("", "", "split", "split", "snapshot", "install", "membership", "leader", "apply")
	s.faultPhaseDuration = 10*time.Second + s.maxFaultDuration
	if isChosen(0.02) {
		// Such a run costs as much as several others, and has batches, backlogs and many cells.
		s.recordDivisor, s.rateDivisor, s.hasSmallThresholds = 1, 5, false
	}
	if s.nodeCount == 5 {
		s.replicaCount = chooseOne(3, 5)
	}
	if s.losesMajority && isChosen(0.3) {
		s.nodeCount, s.replicaCount = 5, 5 // A group then has two survivors.
	}
	s.outdatesDisks = isChosen(0.3)
	s.usesText, s.usesEvents = isChosen(0.4), isChosen(0.5)
	return s
}

// drawThreshold implements failpoint.Vary. A threshold has one upper limit for the whole run.
func (c *cluster) drawThreshold(normal, minimum int64) int64 {
	minimum = max(minimum, 1)
	if !c.hasSmallThresholds || minimum >= normal {
		return normal
	}
	if m := c.findCurrentMachine(); m != nil && m.hasNormalThresholds {
		return normal
	}
	if c.hasMinimalThresholds {
		return minimum
	}
	key := [2]int64{normal, minimum}
	if c.thresholdLimits[key] == 0 {
		c.thresholdLimits[key] = min(chooseOne(minimum, minimum, 4*minimum, 16*minimum, normal), normal)
	}
	return drawLogUniform(minimum, c.thresholdLimits[key])
}

// minimizeThresholds lets the nodes that start next truncate their logs within seconds.
func (c *cluster) minimizeThresholds() {
	for key := range c.thresholdLimits {
		c.thresholdLimits[key] = key[1]
	}
}

func isChosen(probability float64) bool { return rand.Float64() < probability }

func chooseOne[T any](options ...T) T { return options[rand.IntN(len(options))] }

// drawLogUniform makes each order of magnitude from minimum to maximum equally likely.
func drawLogUniform[T ~int64](minimum, maximum T) T {
	return T(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), rand.Float64()))
}

func drawExponential(mean time.Duration) time.Duration {
	return time.Duration(rand.ExpFloat64() * float64(mean))
}
