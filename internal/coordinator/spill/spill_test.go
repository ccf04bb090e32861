package spill

import (
	"context"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/memory"
)

func newTestArea(isDiskFull bool) *Area {
	return &Area{FS: vfs.NewMem(), Path: "spill", Budget: memory.NewBudget("spill", 2500), IsDiskFull: func() bool {
		return isDiskFull
	}}
}

func newTestRecord(id string) *lagboundv1.Record {
	return &lagboundv1.Record{Id: id, Version: 7, Embedding: []float32{1, 2}, Payload: strings.Repeat("1", 1000)}
}

func TestLoadReturnsStoredRecordWithDistance(t *testing.T) {
	area := newTestArea(false)
	ctx, file := area.NewFile(t.Context())
	require.Same(t, file, GetFile(ctx))
	records := map[*lagboundv1.Record]*lagboundv1.Record{}
	for _, id := range []string{"a", "b"} {
		record := newTestRecord(id)
		placeholder, err := file.Store(record)
		require.NoError(t, err)
		placeholder.Distance, record.Distance = new(float32(0.5)), new(float32(0.5))
		records[placeholder] = record
	}
	inMemory := newTestRecord("c")
	records[inMemory] = inMemory
	for placeholder, expected := range records {
		actual, err := file.Load(placeholder)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, actual), expected.GetId())
	}
	names, err := area.FS.List("")
	require.NoError(t, err)
	require.Empty(t, names)

	_, err = file.Store(inMemory)
	require.Equal(t, apierror.Overloaded, apierror.From(err, 0).Code)
	require.NoError(t, file.Close())
	require.Zero(t, area.Budget.Used())
}

func TestFullDiskIsUnavailable(t *testing.T) {
	_, file := newTestArea(true).NewFile(t.Context())
	_, err := file.Store(newTestRecord("a"))
	require.Equal(t, apierror.Unavailable, apierror.From(err, 0).Code)
	require.True(t, file.IsEmpty())
	require.NoError(t, file.Close())
}

func TestDeferredRecordIsLoadedOnlyIfUnchanged(t *testing.T) {
	_, file := newTestArea(true).NewFile(t.Context())
	current := newTestRecord("a")
	placeholder, err := file.Defer(newTestRecord("a"), func(context.Context) (*lagboundv1.Record, error) { return current, nil })
	require.NoError(t, err)
	require.False(t, file.IsEmpty())
	actual, err := file.Load(placeholder)
	require.NoError(t, err)
	require.Same(t, current, actual)

	current.Version++
	for _, current = range []*lagboundv1.Record{current, nil} {
		_, err = file.Load(placeholder)
		require.ErrorContains(t, err, "changed")
	}
}

func TestLoadDetectsCorruption(t *testing.T) {
	_, file := newTestArea(false).NewFile(t.Context())
	placeholder, err := file.Store(newTestRecord("a"))
	require.NoError(t, err)
	_, err = file.file.WriteAt([]byte("2"), 500)
	require.NoError(t, err)
	_, err = file.Load(placeholder)
	require.ErrorContains(t, err, "wrong checksum")
}

func TestStoreAndLoadWaitForACollectorThatIsBehind(t *testing.T) {
	area := newTestArea(false)
	area.Budget = memory.NewBudget("spill", DefaultLimitBytes)
	_, file := area.NewFile(t.Context())
	countCollections := func() uint32 {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return stats.NumForcedGC
	}
	liveBuffer := make([]byte, 16<<20)
	defer runtime.KeepAlive(liveBuffer)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(4 << 20))
	initialCount := countCollections()
	placeholder, err := file.Store(&lagboundv1.Record{Payload: strings.Repeat("1", collectionCheckBytes)})
	require.NoError(t, err)
	_, err = file.Load(placeholder)
	require.NoError(t, err)
	require.Equal(t, initialCount+2, countCollections())
	require.NoError(t, file.Close())
}
