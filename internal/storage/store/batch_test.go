package store

import (
	"runtime"
	"testing"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// An idle shard keeps a pointer to its last batch, and no budget counts that memory.
func TestCommittedBatchRetainsNoLargeBuffer(t *testing.T) {
	opened := openTestStore(t, vfs.NewMem())
	defer func() { require.NoError(t, opened.Close()) }()
	batch, key := opened.NewBatch(), newKeyWithHash(1)
	batch.SetPayload(key, make([]byte, 2*maxRetainedBytes))
	batch.SetRecord(key, nil)
	buffer := weak.Make(&batch.arena[0])
	require.NoError(t, batch.Commit())
	runtime.GC()
	require.Nil(t, buffer.Value())
	runtime.KeepAlive(batch)
}
