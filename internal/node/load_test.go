package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadCountsOtherProgramsAndOnlyTemporaryDelays(t *testing.T) {
	sample := loadSample{time: time.Now(), roundTrip: 2 * time.Millisecond}
	meter := loadMeter{previous: sample}
	advance := func(cpuTime, idleTime time.Duration) (processorUse float32, queueDelayUs uint32) {
		sample.time, sample.cpuTime, sample.queryCount = sample.time.Add(time.Second), sample.cpuTime+cpuTime, sample.queryCount+70
		sample.processorTotal, sample.processorsIdle = sample.processorTotal+8*time.Second, sample.processorsIdle+idleTime
		load := meter.addSample(sample, 4)
		require.EqualValues(t, 70, load.QueryRate)
		require.InDelta(t, cpuTime.Seconds(), load.UsedCores, 0)
		return load.ProcessorUse, load.QueueDelayUs
	}
	use, delayUs := advance(4*time.Second, 4*time.Second)
	require.EqualValues(t, 1, use, "the process has used up its quota")
	require.Zero(t, delayUs)
	sample.roundTrip = 10 * time.Millisecond
	use, delayUs = advance(time.Second, 2*time.Second)
	require.EqualValues(t, 0.75, use, "other programs use the processors")
	require.EqualValues(t, 8000, delayUs)
	for range 3 * roundTripDriftDivisor {
		_, delayUs = advance(0, 0)
	}
	require.Less(t, delayUs, uint32(500))
}
