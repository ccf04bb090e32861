package store

import (
	"iter"
)

// logTable maps shard IDs to their change logs. It is immutable, and its zero value is empty.
// Like stateTable, it has buckets, so that a commit does not copy the logs of all shards.
type logTable struct {
	buckets  *[stateBucketCount]map[uint64]changeLog
	logCount int
}

// getLog returns the zero value for an unknown shardID.
func (t logTable) getLog(shardID uint64) changeLog {
	if t.buckets == nil {
		return changeLog{}
	}
	return t.buckets[shardID%stateBucketCount][shardID]
}

// iterateLogs yields the logs that have runs, in no particular order.
func (t logTable) iterateLogs() iter.Seq2[uint64, changeLog] {
	return func(yield func(uint64, changeLog) bool) {
		for i := 0; t.buckets != nil && i < stateBucketCount; i++ {
			for shardID, log := range t.buckets[i] {
				if !yield(shardID, log) {
					return
				}
			}
		}
	}
}

// replaceLogs returns a table that has the logs in changed, apart from those without runs.
func (t logTable) replaceLogs(changed map[uint64]changeLog) logTable {
	buckets := new([stateBucketCount]map[uint64]changeLog)
	if t.buckets != nil {
		*buckets = *t.buckets
	}
	var isCopied [stateBucketCount]bool
	for shardID, log := range changed {
		i := shardID % stateBucketCount
		if !isCopied[i] {
			buckets[i], isCopied[i] = cloneMap(buckets[i]), true
		}
		t.logCount -= len(buckets[i])
		if buckets[i][shardID] = log; len(log.runs) == 0 {
			delete(buckets[i], shardID)
		}
		t.logCount += len(buckets[i])
	}
	return logTable{buckets, t.logCount}
}
