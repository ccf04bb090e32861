package store

import (
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// appendToEachLog adds one chunk to each of shardCount logs, in an edit of its own.
func appendToEachLog(logs logTable, shardCount, sequence uint64) logTable {
	for shardID := range shardCount {
		run := chunkRun{firstSequence: sequence, lastSequence: sequence, cost: minChunkCost}
		logs = editChangeLogs(logs, &edit{chunks: []loggedChunk{{shardID: shardID, run: run}}})
	}
	return logs
}

func TestEditDoesNotCopyTheChangeLogsOfAllShards(t *testing.T) {
	const shardCount, maxBytesPerEdit = 1024, 8 << 10
	first := appendToEachLog(logTable{}, shardCount, 1)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	second := appendToEachLog(first, shardCount, 2)
	runtime.ReadMemStats(&after)
	require.Less(t, (after.TotalAlloc-before.TotalAlloc)/shardCount, uint64(maxBytesPerEdit))
	for shardID := range uint64(shardCount) {
		require.EqualValues(t, 1, first.getLog(shardID).getLastRun().lastSequence, "an edit leaves earlier tables unchanged")
		require.EqualValues(t, 2, second.getLog(shardID).getLastRun().lastSequence)
	}
	truncated := editChangeLogs(second, &edit{truncations: []truncation{{shardID: 7, sequence: 2}}})
	require.Equal(t, shardCount-1, truncated.logCount)
}

func TestChangeLogsOfManyShardsShareOneMemoryBound(t *testing.T) {
	const shardCount, chunkCount, maxTotalBytes = 1024, 80, 2 << 20
	var logs logTable
	for sequence := uint64(1); sequence <= chunkCount; sequence++ {
		logs = appendToEachLog(logs, shardCount, sequence)
	}
	totalBytes := 0
	for shardID, log := range logs.iterateLogs() {
		totalBytes += cap(log.runs) * int(unsafe.Sizeof(chunkRun{}))
		for sequence := uint64(1); sequence <= chunkCount; sequence++ {
			if _, exists := log.findRun(sequence); !exists {
				t.Fatalf("the log of shard %d has no run with sequence %d", shardID, sequence)
			}
		}
	}
	require.Equal(t, shardCount, logs.logCount)
	require.Less(t, totalBytes, maxTotalBytes)
}
