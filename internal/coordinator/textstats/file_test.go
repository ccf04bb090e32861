package textstats

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
)

func TestHungDiskDelaysOnlyTheFile(t *testing.T) {
	disk, calls, recovery := vfs.NewMem(), make(chan struct{}, 1), make(chan struct{})
	config := Config{Budget: memory.NewBudget("requests", 1<<20), Path: "statistics", Logger: slog.Default()}
	config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		concurrent.Signal(calls)
		<-recovery
		return nil
	}))
	m := &Manager{config: config, tasks: concurrent.NewGroup(), saveRequests: make(chan struct{}, 1)}
	m.tasks.Start(m.runSaves)
	for documentCount := 1; documentCount <= 3; documentCount++ {
		statistics, err := termstats.Build(documentCount, func(func([]byte, int) bool) {}, nil)
		require.NoError(t, err)
		require.NoError(t, config.Budget.TryReserve(int64(len(statistics.GetEncoding()))))
		if m.storeStatistics(statistics); documentCount == 1 {
			<-calls
		}
		require.Same(t, statistics, m.GetStatistics())
	}
	close(recovery)
	m.Close()

	restarted := &Manager{config: config}
	restarted.loadFile()
	require.Equal(t, 3, restarted.GetStatistics().GetDocumentCount())
}
