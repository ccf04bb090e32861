package node

import (
	"context"
	"runtime"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/process"
)

// utilizationInterval spans a checkpoint or a collection, so that neither decides about a repair.
const utilizationInterval = 10 * time.Second

// measureUtilization keeps utilizationPercent current.
func (n *node) measureUtilization(ctx context.Context) {
	sampledAt, sampledCPUTime := time.Now(), process.GetCPUTime()
	for concurrent.Sleep(ctx, utilizationInterval) {
		now, cpuTime := time.Now(), process.GetCPUTime()
		available := now.Sub(sampledAt) * time.Duration(runtime.GOMAXPROCS(0))
		n.utilizationPercent.Store(uint32(100 * (cpuTime - sampledCPUTime) / available))
		sampledAt, sampledCPUTime = now, cpuTime
	}
}
