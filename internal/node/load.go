package node

import (
	"context"
	"runtime"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	loadInterval = 500 * time.Millisecond
	// The shortest round trip rises by 1/roundTripDriftDivisor of its distance to each longer one.
	// A network that has become slower for good thus stops counting as a queue within minutes.
	roundTripDriftDivisor = 512
)

// loadSample holds cumulative readings, except for roundTrip.
type loadSample struct {
	time                           time.Time
	cpuTime                        time.Duration
	processorTotal, processorsIdle time.Duration
	roundTrip                      time.Duration
	queryCount                     uint64
}

// loadMeter turns consecutive samples into loads.
type loadMeter struct {
	previous          loadSample
	shortestRoundTrip time.Duration
}

// addSample takes the number of processors that the process may use at once.
func (m *loadMeter) addSample(sample loadSample, processorCount int) *peerpb.NodeLoad {
	previous, elapsed := m.previous, sample.time.Sub(m.previous.time)
	m.previous = sample
	usedCores := float64(sample.cpuTime-previous.cpuTime) / float64(elapsed)
	use := usedCores / float64(processorCount)
	if total := sample.processorTotal - previous.processorTotal; total > 0 {
		use = max(use, 1-float64(sample.processorsIdle-previous.processorsIdle)/float64(total))
	}
	if m.shortestRoundTrip == 0 || sample.roundTrip < m.shortestRoundTrip {
		m.shortestRoundTrip = sample.roundTrip
	}
	queueDelay := min(sample.roundTrip-m.shortestRoundTrip, loadInterval)
	m.shortestRoundTrip += queueDelay / roundTripDriftDivisor
	return &peerpb.NodeLoad{
		ProcessorUse: float32(use), UsedCores: float32(usedCores), QueueDelayUs: uint32(queueDelay.Microseconds()),
		QueryRate: float32(float64(sample.queryCount-previous.queryCount) / elapsed.Seconds()),
	}
}

func (n *node) takeLoadSample() loadSample {
	sample := loadSample{
		time: time.Now(), cpuTime: process.GetCPUTime(), roundTrip: n.host.GetRoundTrip(),
		queryCount: n.coordinator.Load().CountIndexQueries(),
	}
	sample.processorTotal, sample.processorsIdle = process.GetProcessorTimes()
	return sample
}

// measureLoad keeps load current.
func (n *node) measureLoad(ctx context.Context) {
	for meter := (loadMeter{previous: n.takeLoadSample()}); concurrent.Sleep(ctx, loadInterval); {
		n.load.Store(meter.addSample(n.takeLoadSample(), runtime.GOMAXPROCS(0)))
		n.coordinator.Load().SetProcessorUse(float64(n.load.Load().ProcessorUse))
	}
}
