package metrics

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lagbound/lagbound/internal/base/apierror"
)

// Requests records the calls of one method. A nil *Requests records nothing.
type Requests struct {
	getCount func(code string) prometheus.Counter
	// Series are created on first use, so that unused methods export none.
	getSuccessCount func() prometheus.Counter
	getDurations    func() prometheus.Observer
}

// NewRequests returns the recorder of an RPC, such as "Put". It returns nil if m is nil.
func (m *Metrics) NewRequests(protocol, method string) *Requests {
	if m == nil {
		return nil
	}
	getCount := func(code string) prometheus.Counter { return m.requests.WithLabelValues(protocol, method, code) }
	return &Requests{
		getCount:        getCount,
		getSuccessCount: sync.OnceValue(func() prometheus.Counter { return getCount("OK") }),
		getDurations:    sync.OnceValue(func() prometheus.Observer { return m.durations.WithLabelValues(protocol, method) }),
	}
}

// Record counts a request that began at start. For a nil failure, it neither
// allocates nor takes a lock. It omits the refusal by which a client reads the node's clock.
func (r *Requests) Record(start time.Time, failure *apierror.Error) {
	if r == nil || failure != nil && failure.NodeTime != "" {
		return
	}
	r.getDurations().Observe(time.Since(start).Seconds())
	if failure == nil {
		r.getSuccessCount().Inc()
	} else {
		r.getCount(apierror.GetCodeName(failure.Code)).Inc()
	}
}
