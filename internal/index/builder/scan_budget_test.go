package builder_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

func TestIndexIsRebuiltWhileReadsFillTheScanBudget(t *testing.T) {
	node := startNode(t, vfs.NewMem())
	defer node.close()
	node.apply(machinetest.GenerateLog(t, 3, 50, 300))
	node.builder.Close()

	scans := memory.NewBudget("scan", 1<<20)
	require.NoError(t, scans.TryReserve(scans.Limit()))
	node.builder = builder.New(builder.Config{
		FS: vfs.NewMem(), CheckpointPath: "/checkpoint", Store: node.store,
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), CheckpointInterval: time.Hour,
		Index: index.Config{Schema: machinetest.Schema, Budget: memory.NewBudget("index", 64<<20), ScanBudget: scans, Workers: 2},
	})
	node.feeds = []*builder.Feed{node.builder.Attach(node.state)}
	node.builder.Start()
	node.requireConsistent()
}
