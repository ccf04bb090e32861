// Package metrics exports a node's state in the Prometheus format.
package metrics

import (
	"context"
	"log/slog"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lagbound/lagbound/internal/peerpb"
)

// Metrics is one node's registry. It is safe for concurrent use.
type Metrics struct {
	registry *prometheus.Registry
	refusals *prometheus.CounterVec
}

// New returns a registry with the process's and the Go runtime's metrics.
func New() *Metrics {
	m := &Metrics{
		registry: prometheus.NewRegistry(),
		refusals: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "lagbound_write_refusals_total", Help: "Writes that this node, as a shard leader, refused with OVERLOADED.",
		}, []string{"reason"}),
	}
	m.registry.MustRegister(m.refusals, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

// CountRefusal counts one refused write.
func (m *Metrics) CountRefusal(reason string) { m.refusals.WithLabelValues(reason).Inc() }

// ObserveNode exports the node's report at each scrape.
func (m *Metrics) ObserveNode(data peerpb.DataServer, logger *slog.Logger) {
	m.registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		report, err := data.GetReport(context.Background(), &peerpb.GetReportRequest{})
		if err != nil {
			logger.Warn("could not collect metrics", "error", err)
			return
		}
		collectReport(metrics, report)
	}))
}

func collectReport(metrics chan<- prometheus.Metric, report *peerpb.NodeReport) {
	emit := func(name, help string, value float64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("lagbound_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	emit("memory_limit_bytes", "The value of --memory-limit.", float64(report.GetMemoryLimitBytes()), nil)
	emit("record_capacity", "Records that the node's index has memory for.", float64(report.GetRecordCapacity()), nil)
	emit("tombstones", "Deleted graph slots that are not yet reclaimed.", float64(report.GetTombstoneCount()), nil)
	for _, replica := range report.GetReplicas() {
		labels := prometheus.Labels{"shard": strconv.FormatUint(replica.GetShard().GetId(), 10)}
		emit("replica_records", "Records in the replica.", float64(replica.GetRecordCount()), labels)
		emit("replica_index_lag_seconds", "Age of the oldest change that is not yet indexed.", float64(replica.GetIndexLagMs())/1000, labels)
	}
}

// Handler serves the metrics.
func (m *Metrics) Handler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}
