package builder_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
)

func TestStalledIndexKeepsNoLongBacklogOnDisk(t *testing.T) {
	config := builder.Config{
		FS: vfs.NewMem(), Logger: newErrorLogger(t), LagBound: 100 * time.Millisecond,
		Index:     index.Config{Schema: machinetest.Schema, Budget: memory.NewBudget("index", 64<<20), Workers: 2},
		Retention: builder.Retention{Duration: time.Hour, MaxBytes: 1000},
	}
	node := startNodeWithConfig(t, config)
	defer func() { node.close() }()
	entries := machinetest.GenerateLog(t, 4, 400, 30)
	node.apply(entries[:20])
	node.waitUntilIndexed()
	require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
	savedSequence, resumed := node.state.Sequence, make(chan struct{})
	defer failpoint.SetHook(func(name string) {
		if name == "builder/before-apply" {
			<-resumed
		}
	})()
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()

	node.apply(entries[20:])
	require.Eventually(t, func() bool {
		return errors.Is(node.store.WithView(func(view *store.View) error {
			_, err := view.ScanChanges(node.state, savedSequence, func(*store.Change) bool { return false })
			return err
		}), store.ErrChangesMissing)
	}, waitTimeout, 10*time.Millisecond)
	progress := node.feeds[0].GetProgress()
	require.False(t, progress.Ready || progress.Rebuilding, "%+v", progress)
	resume()
	node.requireConsistent()

	// The checkpoint precedes the changes that were dropped.
	node.close()
	node = startNodeWithConfig(t, config)
	node.requireConsistent()
}
