package builder_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

// The node learns of the second add before it receives the writes that it has missed.
func TestMissedAddStaysSuspendableUntilTheNodeHasCaughtUp(t *testing.T) {
	dropped, added := *machinetest.Schema, *machinetest.Schema
	dropped.Dropped = record.NewFieldSet(1)
	added.Version = 3
	for name, scenario := range map[string]struct {
		stored                  *record.Schema
		isRestarted, isCaughtUp bool
	}{
		"missed the drop and the add":   {stored: machinetest.Schema},
		"missed only the add":           {stored: &dropped},
		"restarted while it was behind": {stored: machinetest.Schema, isRestarted: true},
		"restarted after only the add":  {stored: &dropped, isRestarted: true},
		"caught up before the writes":   {stored: machinetest.Schema, isCaughtUp: true},
	} {
		t.Run(name, func(t *testing.T) {
			added := added
			if scenario.stored != &dropped {
				added.AddCounts = map[record.FieldID]uint32{1: 1}
			}
			var isCaughtUp atomic.Bool
			fs, puts := vfs.NewMem(), newKeywordPuts(12_000)
			start := func(stored *record.Schema) *testNode {
				return startNodeWithConfig(t, builder.Config{
					FS: fs, Logger: newErrorLogger(t), IsCaughtUp: isCaughtUp.Load,
					Index: index.Config{Schema: stored, Budget: memory.NewBudget("index", 6<<20), Workers: 2},
				})
			}
			node := start(scenario.stored)
			defer func() { node.close() }()
			node.applyInBatches(puts[:100])
			node.waitUntilIndexed()
			node.builder.SetSchema(&added)
			require.Eventually(t, func() bool { return node.builder.GetFieldStatus().SchemaVersion == added.Version },
				waitTimeout, time.Millisecond)
			node.waitUntilFieldsComplete()
			isCaughtUp.Store(scenario.isCaughtUp)
			// The turn that indexes the second write begins after the end of the first.
			for number := range 2 {
				node.applyInBatches(puts[100+number:][:1])
				node.waitUntilIndexed()
			}
			if scenario.isRestarted {
				require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
				require.NoError(t, node.store.Flush())
				node.close()
				node = start(&added)
				node.waitUntilFieldsComplete()
			}

			node.applyInBatches(puts[102:])
			require.Eventually(t, func() bool {
				return node.feeds[0].GetProgress().IndexFull || node.builder.GetFieldStatus().BlockedReason != ""
			}, waitTimeout, time.Millisecond)
			// Admission keeps a node that has caught up from such writes, so its fields are not suspended.
			require.Equal(t, scenario.isCaughtUp, node.feeds[0].GetProgress().IndexFull)
			if !scenario.isCaughtUp {
				node.waitUntilIndexed()
			}
		})
	}
}
