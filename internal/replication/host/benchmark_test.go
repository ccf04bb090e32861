package host

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// startDefaultCluster starts three nodes with default settings and logs on disk.
func startDefaultCluster(b *testing.B) *cluster {
	c, directory := newCluster(b), b.TempDir()
	c.configure = func(node nodeID, config *Config) {
		config.FS, config.Directory = vfs.Default, vfs.Default.PathJoin(directory, node.String())
		config.TickInterval, config.RetainedLogBytes = 0, 0
	}
	c.start(1, 2, 3)
	c.createGroup(testGroup, threeNodes...)
	c.requireAgreement(threeNodes)
	return c
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureCalls makes b.N calls and reports the CPU time of all three nodes.
func measureCalls(b *testing.B, concurrency int, call func() error) {
	b.ReportAllocs()
	b.ResetTimer()
	start := getCPUTime(b)
	var callers sync.WaitGroup
	for first := range concurrency {
		callers.Go(func() {
			for i := first; i < b.N; i += concurrency {
				if err := call(); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	callers.Wait()
	b.StopTimer()
	b.ReportMetric(float64((getCPUTime(b)-start).Microseconds())/float64(b.N), "cpu-us/op")
}

func BenchmarkPropose(b *testing.B) {
	for _, size := range []int{160, 16000} {
		for _, concurrency := range []int{1, 32} {
			b.Run(fmt.Sprintf("bytes=%d/concurrency=%d", size, concurrency), func(b *testing.B) {
				c := startDefaultCluster(b)
				leader, command := c.getGroup(c.waitForLeader()), fmt.Sprintf("%*s", size, "")
				measureCalls(b, concurrency, func() error {
					_, err := proposeAndWait(leader, command)
					return err
				})
			})
		}
	}
}

func BenchmarkReadBarrier(b *testing.B) {
	for node, role := range []string{"leader", "follower"} {
		for _, concurrency := range []int{1, 32} {
			b.Run(fmt.Sprintf("%s/concurrency=%d", role, concurrency), func(b *testing.B) {
				c := startDefaultCluster(b)
				c.moveLeader(1)
				g := c.getGroup(threeNodes[node])
				measureCalls(b, concurrency, func() error {
					_, err := g.ReadBarrier(context.Background())
					return err
				})
			})
		}
	}
}

// BenchmarkIdle reports the CPU time per second of three nodes with four groups.
func BenchmarkIdle(b *testing.B) {
	c := startDefaultCluster(b)
	c.createGroup(testGroup+1, 1, 2, 3)
	c.createGroup(testGroup+2, 2, 3, 1)
	c.createGroup(testGroup+3, 3, 1, 2)
	time.Sleep(time.Second)
	measureCalls(b, 1, func() error {
		time.Sleep(time.Second)
		return nil
	})
}

// BenchmarkFailover reports the time from the loss of the leader to the next
// acknowledged write.
func BenchmarkFailover(b *testing.B) {
	for _, fault := range []string{"disconnect", "pause", "no-inbound"} {
		b.Run(fault, func(b *testing.B) {
			c := startDefaultCluster(b)
			var total, longest time.Duration
			for range b.N {
				c.requireAgreement(threeNodes)
				leader := c.waitForLeader()
				g, start, undo := c.getGroup(leader), time.Now(), c.heal
				switch fault {
				case "pause":
					g.mutex.Lock()
					undo = g.mutex.Unlock
				case "no-inbound":
					for _, node := range threeNodes {
						c.block(node, leader)
					}
				default:
					c.isolate(leader)
				}
				c.waitUntil("another node leads", func() bool { return c.findLeader() != leader })
				c.write("value")
				total, longest = total+time.Since(start), max(longest, time.Since(start))
				undo()
				time.Sleep(500 * time.Millisecond)
			}
			b.ReportMetric(float64(total.Milliseconds())/float64(b.N), "mean-ms")
			b.ReportMetric(float64(longest.Milliseconds()), "max-ms")
		})
	}
}
