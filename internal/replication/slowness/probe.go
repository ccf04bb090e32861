package slowness

import (
	"time"

	"github.com/lagbound/lagbound/internal/base/wire"
)

const (
	probeVersion = 1
	// maxProbeDuration keeps sums of durations from overflowing.
	maxProbeDuration = 1 << 60
)

// Probe is what peers send each other in every interval. It echoes the last probe in the other
// direction, which gives a round trip without a reply of its own or synchronized clocks.
type Probe struct {
	// SentAt is on the sender's clock.
	SentAt time.Duration
	// EchoedAt is the SentAt of the recipient's probe that arrived EchoDelay before, or zero.
	EchoedAt, EchoDelay time.Duration
	Delays              Delays
}

func (p *Probe) listFields() [7]*time.Duration {
	d := &p.Delays
	return [...]*time.Duration{&p.SentAt, &p.EchoedAt, &p.EchoDelay, &d.RoundTrip, &d.Sync, &d.Scheduling, &d.Apply}
}

// Encode returns the probe's wire format.
func (p Probe) Encode() []byte {
	data := wire.AppendUvarints(make([]byte, 0, 48), probeVersion)
	for _, field := range p.listFields() {
		data = wire.AppendUvarints(data, uint64(*field))
	}
	return data
}

// DecodeProbe reports false for damaged data or an unknown version.
func DecodeProbe(data []byte) (probe Probe, isValid bool) {
	reader := wire.NewDecoder(data)
	version := reader.ReadUvarint()
	for _, field := range probe.listFields() {
		*field = time.Duration(min(reader.ReadUvarint(), maxProbeDuration))
	}
	return probe, version == probeVersion && reader.Finish() == nil
}
