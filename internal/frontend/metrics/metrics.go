// Package metrics exports a node's state in the Prometheus format.
package metrics

import (
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lagbound/lagbound/internal/base/memory"
)

const namePrefix = "lagbound_"

// Metrics is one node's registry. It is safe for concurrent use.
type Metrics struct {
	registry  *prometheus.Registry
	requests  *prometheus.CounterVec
	durations *prometheus.HistogramVec

	refusalMutex  sync.Mutex
	refusalCounts map[string]uint64
}

// New returns a registry with the process's and the Go runtime's metrics.
func New(version string) *Metrics {
	m := &Metrics{
		registry: prometheus.NewRegistry(),
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: namePrefix + "requests_total", Help: "Client requests by result. A batch is OK even if some of its operations fail.",
		}, []string{"protocol", "method", "code"}),
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: namePrefix + "request_duration_seconds", Help: "Time from a client request's headers to its response.",
			Buckets: []float64{0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10},
		}, []string{"protocol", "method"}),
		refusalCounts: map[string]uint64{},
	}
	m.registry.MustRegister(m.requests, m.durations, collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.addGauge("build_info", "Always 1, with the program's version.", prometheus.Labels{"version": version},
		func() float64 { return 1 })
	return m
}

func (m *Metrics) addGauge(name, help string, labels prometheus.Labels, getValue func() float64) {
	m.registry.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: namePrefix + name, Help: help, ConstLabels: labels}, getValue))
}

// CountRefusal counts one write that this node refused as a shard leader.
func (m *Metrics) CountRefusal(reason string) {
	m.refusalMutex.Lock()
	defer m.refusalMutex.Unlock()
	m.refusalCounts[reason]++
}

// GetRefusalCounts returns the totals of CountRefusal by reason.
func (m *Metrics) GetRefusalCounts() map[string]uint64 {
	m.refusalMutex.Lock()
	defer m.refusalMutex.Unlock()
	return maps.Clone(m.refusalCounts)
}

// NewBudget returns an exported budget of limit bytes. Each name may be used once.
func (m *Metrics) NewBudget(name string, limit int64) *memory.Budget {
	budget, labels := memory.NewBudget(name+" memory", limit), prometheus.Labels{"budget": name}
	m.addGauge("budget_used_bytes", "Memory reserved from a budget.", labels, func() float64 { return float64(budget.Used()) })
	m.addGauge("budget_limit_bytes", "A budget's share of --memory-limit.", labels, func() float64 {
		return float64(budget.Limit())
	})
	return budget
}

// ObserveCertificate exports the expiry of the node's certificate.
func (m *Metrics) ObserveCertificate(getExpiry func() time.Time) {
	m.addGauge("certificate_expiry_timestamp_seconds", "When the node's certificate or its CA expires.", nil,
		func() float64 { return float64(getExpiry().Unix()) })
}

// Handler serves the metrics. It does not compress them, since a compressor
// takes more memory than a scrape is charged. So does gathering, which scrapes therefore do one at a time.
func (m *Metrics) Handler() http.Handler {
	gatherer := prometheus.GathererFunc(serializeCalls(m.registry.Gather))
	return promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{DisableCompression: true})
}

func serializeCalls[T any](function func() (T, error)) func() (T, error) {
	var mutex sync.Mutex
	return func() (T, error) {
		mutex.Lock()
		defer mutex.Unlock()
		return function()
	}
}
