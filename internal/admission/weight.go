// Package admission decides whether a shard leader may log a write without
// putting the lag bound, the memory cap or a disk at risk. It performs no I/O, and
// takes the time as an argument.
//
// Work is measured in weight, which accumulates over a shard's life. Each
// replica reports the weight that its index has reached, and a window: the
// weight that it can drain in a fraction of the lag bound. A leader admits writes
// while they stay inside the windows of a majority. A rate of weight holds only for
// the mix that it was measured on, so each kind of Work has a window too.
package admission

import (
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/capacity"
)

const (
	operationWeight = 2
	embeddingWeight = 8
	deleteWeight    = 4

	// FieldBytesPerWeight bytes of encoded fields add 1 to an operation's weight.
	FieldBytesPerWeight = 32
)

// ComputeWeight estimates the relative work of applying and indexing one change.
func ComputeWeight(isDelete, hasEmbedding bool, fieldBytes int) uint64 {
	weight := operationWeight + uint64(fieldBytes/FieldBytesPerWeight)
	if isDelete {
		weight += deleteWeight
	}
	if hasEmbedding {
		weight += embeddingWeight
	}
	return weight
}

// ComputePartsWeight returns what the parts without a fixed slot add to ComputeWeight.
func ComputePartsWeight(parts record.Parts) (weight uint64) {
	for id, value := range parts.All() {
		switch {
		case id == record.TextPart:
			weight += (capacity.EstimateTextBytes(len(value)) + capacity.BytesPerWeight - 1) / capacity.BytesPerWeight
		case id.IsEmbedding() && len(value) > 0:
			weight += embeddingWeight
		}
	}
	return weight
}

// ComputeListWeight returns what a list of elementCount keywords adds to ComputeWeight. Each element, however
// short, has an index entry, and takes up to half of indexBytesPerWeight.
func ComputeListWeight(elementCount int) uint64 { return uint64(elementCount+1) / 2 }

const (
	// initialRate is low enough for a slow machine, and the first batches replace it.
	initialRate = 50_000
	initialBusy = 20 * time.Millisecond
	// meterHorizon is the amount of busy time that a Meter averages over.
	meterHorizon = 500 * time.Millisecond
)

// Meter estimates the capacity of a pipeline stage: the weight it completes per
// second of busy time. Its zero value is ready for concurrent use.
type Meter struct {
	mutex  sync.Mutex
	weight float64
	busy   time.Duration
}

// Record adds a period in which the stage was busy and completed weight.
func (m *Meter) Record(weight uint64, busy time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// One stall, such as a process pause, may halve the estimate but not erase it.
	m.weight += float64(weight) * float64(meterHorizon) / float64(max(busy, meterHorizon))
	m.busy += min(busy, meterHorizon)
	if m.busy > meterHorizon {
		m.weight *= float64(meterHorizon) / float64(m.busy)
		m.busy = meterHorizon
	}
}

// GetRate returns the estimate in weight per second.
func (m *Meter) GetRate() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return (m.weight + initialRate*initialBusy.Seconds()) / (m.busy + initialBusy).Seconds()
}
