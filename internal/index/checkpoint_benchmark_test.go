package index

import (
	"flag"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/workload"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/index/itemlog/itemlogtest"
)

var checkpointBatchCount = flag.Int("checkpoint-batches", 8, "calls of Apply per checkpoint in BenchmarkCheckpoints")

// BenchmarkLoad loads a checkpoint from the page cache. Use -workload-checkpoint to build it only once.
func BenchmarkLoad(b *testing.B) {
	f := newWorkloadFixture(b)
	f.loadIndex(b).Close()
	f.index.Close()
	var load stopwatch
	for b.Loop() {
		load.measureCall(b, "load", func() { f.index = f.loadIndex(b) })
		f.index.Close()
	}
	b.ReportMetric(load.wallTime.Seconds()/float64(b.N), "load-wall-s")
	b.ReportMetric(load.cpuTime.Seconds()/float64(b.N), "load-cpu-s")
}

// BenchmarkCheckpoints saves checkpoints during the changes of BenchmarkChurn, and compares the
// index that the last one holds with the one in memory. Use -benchtime 1x.
func BenchmarkCheckpoints(b *testing.B) {
	f := newWorkloadFixture(b)
	directory, source := itemlog.Directory{FS: vfs.Default, Path: b.TempDir()}, newChangeSource(b, f)
	_, err := vfs.Clone(vfs.Default, vfs.Default, f.getDirectory().Path, directory.Path)
	require.NoError(b, err)
	saved := saveCheckpoint(b, f.index, directory, func() {})
	_, initialBytes := itemlogtest.MeasureFiles(b, directory)
	var (
		apply, save, load      stopwatch
		writtenBytes, maxBytes int64
	)
	for range *churnChangeCount / *churnBatchSize / *checkpointBatchCount {
		for range *checkpointBatchCount {
			changes := make([]Change, *churnBatchSize)
			for i := range changes {
				changes[i] = source.drawChange()
			}
			apply.measureCall(b, "apply", func() {
				require.NoError(b, f.index.Apply(changes))
				if isSweepDue(f.index) {
					reclaimAll(f.index)
				}
			})
		}
		writtenBytes += itemlogtest.MeasureWrites(b, directory, func() {
			save.measureCall(b, "save", func() { saved = saveCheckpoint(b, f.index, directory, func() {}) })
		})
		_, totalBytes := itemlogtest.MeasureFiles(b, directory)
		maxBytes = max(maxBytes, totalBytes)
	}
	apply.reportMetrics(b, "apply")
	save.reportMetrics(b, "save")
	b.ReportMetric(float64(writtenBytes)/float64(*churnChangeCount), "bytes/change")
	b.ReportMetric(float64(maxBytes)/float64(initialBytes), "max-copies")

	classes := f.generator.ListSearchClasses()
	unfiltered := classes[slices.IndexFunc(classes, func(class workload.SearchClass) bool { return class.Name == "unfiltered" })]
	searches := f.drawCheckedSearches(b, unfiltered, false)
	measureSearches := func(name string) {
		var search stopwatch
		search.measureCall(b, "search", func() { b.ReportMetric(f.measureRecall(b, searches, searchShapes[0]), name+"-recall") })
		b.ReportMetric(float64(search.cpuTime.Microseconds())/float64(len(searches)), name+"-search-us")
	}
	measureSearches("original")
	f.index.Close()
	load.measureCall(b, "load", func() { f.index = loadCheckpoint(b, f.config, saved) })
	b.ReportMetric(load.wallTime.Seconds(), "load-wall-s")
	b.ReportMetric(load.cpuTime.Seconds(), "load-cpu-s")
	measureSearches("loaded")
	requireValidStructure(b, f.index)
}
