package benchmarks_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/test/clustertest"
)

// BenchmarkMarkerRepair times the operations that read every delete marker, while a client edits a price.
// Run it with -benchtime 1x.
func BenchmarkMarkerRepair(b *testing.B) {
	const markerCount = 5_000_000
	c := startCluster(b)
	c.write(b, markerCount, 1000, 8, func(i int) *lagboundv1.Operation {
		operation := newDelete(-1 - i)
		operation.SourceVersion = new(uint64(1 << 40))
		return operation
	})
	node := c.GetNodes()[2]
	startNode := func() error {
		if err := node.Start(); err != nil {
			return err
		}
		return c.WaitUntilReady(b.Context())
	}
	runCommand := func(arguments ...string) error {
		if status, _, stderr := clustertest.RunCommand(append(arguments, "--endpoints", c.GetEndpoints()[0])...); status != 0 {
			return errors.New(stderr)
		}
		return nil
	}
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"repair", func() error {
			node.Kill()
			return errors.Join(os.RemoveAll(node.DataDirectory), startNode())
		}},
		{"restart", func() error {
			node.Kill()
			return startNode()
		}},
		{"verify", func() error { return runCommand("verify") }},
		{"backup", func() error { return runCommand("backup", b.TempDir()) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			done, maxLatency := make(chan error, 1), time.Duration(0)
			go func() { done <- step.run() }()
			for len(done) == 0 {
				start := time.Now()
				c.write(b, 1, 1, 1, newPriceEdit)
				maxLatency = max(maxLatency, time.Since(start))
				time.Sleep(10 * time.Millisecond)
			}
			require.NoError(b, <-done)
			b.ReportMetric(maxLatency.Seconds(), "max-write-s")
			c.reportPeakMemory(b)
		})
	}
}
