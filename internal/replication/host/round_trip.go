package host

import "time"

// GetRoundTrip returns the latest round trip to the median peer, queues included, or 0 if none is known.
func (h *Host) GetRoundTrip() time.Duration {
	h.slowness.mutex.Lock()
	defer h.slowness.mutex.Unlock()
	return h.slowness.detector.GetDelays().RoundTrip
}
