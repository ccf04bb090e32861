package builder_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

// Each attempt on a nearly full disk takes the space that the Raft log needs.
func TestFailedCheckpointIsRetriedAfterTheInterval(t *testing.T) {
	const interval = 300 * time.Millisecond
	node := startNode(t, vfs.NewMem())
	defer node.close()
	node.apply(machinetest.GenerateLog(t, 3, 100, 500))
	node.waitUntilIndexed()
	attemptTimes := make(chan time.Time, 2)
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpCreate || !strings.HasPrefix(operation.Path, checkpointPath) {
			return nil
		}
		select {
		case attemptTimes <- time.Now():
		default:
		}
		return errorfs.ErrInjected
	}))
	// A slow rebuild makes the checkpoint urgent.
	defer failpoint.SetHook(func(name string) {
		if name == "builder/after-reconcile" {
			time.Sleep(interval)
		}
	})()
	failing := builder.New(builder.Config{
		FS: fs, CheckpointPath: checkpointPath, Store: node.store, Logger: slog.New(slog.DiscardHandler), CheckpointInterval: interval,
		Index: index.Config{Schema: machinetest.Schema, Budget: memory.NewBudget("index", 64<<20), Workers: 1},
	})
	failing.Attach(node.state)
	failing.Start()
	defer failing.Close()
	require.Eventually(t, func() bool { return len(attemptTimes) == 2 }, waitTimeout, time.Millisecond)
	first, second := <-attemptTimes, <-attemptTimes
	require.GreaterOrEqual(t, second.Sub(first), interval)
}
