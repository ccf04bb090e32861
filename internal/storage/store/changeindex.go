package store

import (
	"slices"
	"sort"

	"github.com/lagbound/lagbound/internal/storage/datalog"
)

const (
	// After every mergeIntervalCount chunks, the runs before the latest that many
	// are merged up to maxRunCost. A chunk costs its size with its embeddings, or minChunkCost.
	mergeIntervalCount = 256
	maxRunCost         = 512 << 10
	minChunkCost       = 2 << 10
)

// chunkRun is consecutive chunks in one segment, which are found by following
// their pointers back from the last.
type chunkRun struct {
	firstSequence, lastSequence uint64
	cost                        uint64
	last                        datalog.Pointer
}

// changeLog is a sparse index of one shard's changes. Versions share its runs, so
// only the latest may be appended to.
type changeLog struct {
	runs          []chunkRun
	unmergedCount int
}

func (l changeLog) getLastRun() chunkRun {
	if len(l.runs) == 0 {
		return chunkRun{}
	}
	return l.runs[len(l.runs)-1]
}

func (l changeLog) hasChangeUpTo(sequence uint64) bool {
	return len(l.runs) > 0 && l.runs[0].firstSequence <= sequence
}

// countRunsBefore returns the number of runs that end before sequence.
func (l changeLog) countRunsBefore(sequence uint64) int {
	return sort.Search(len(l.runs), func(i int) bool { return l.runs[i].lastSequence >= sequence })
}

func (l changeLog) findRun(sequence uint64) (chunkRun, bool) {
	if i := l.countRunsBefore(sequence); i < len(l.runs) && l.runs[i].firstSequence <= sequence {
		return l.runs[i], true
	}
	return chunkRun{}, false
}

func (l changeLog) appendRun(run chunkRun) changeLog {
	if l.getLastRun().lastSequence >= run.firstSequence {
		// The chunk repeats sequences, and its pointer leads to a dropped chunk.
		l.runs, run.cost = slices.Clone(l.runs[:l.countRunsBefore(run.firstSequence)]), maxRunCost
	}
	l.runs = append(l.runs, run)
	if l.unmergedCount++; l.unmergedCount < mergeIntervalCount || len(l.runs) <= mergeIntervalCount {
		return l
	}
	merged := make([]chunkRun, 0, len(l.runs)+mergeIntervalCount)
	for i, next := range l.runs {
		if last := len(merged) - 1; last >= 0 && i < len(l.runs)-mergeIntervalCount && merged[last].canAppend(next) {
			merged[last] = chunkRun{merged[last].firstSequence, next.lastSequence, merged[last].cost + next.cost, next.last}
		} else {
			merged = append(merged, next)
		}
	}
	return changeLog{runs: merged}
}

func (r chunkRun) canAppend(next chunkRun) bool {
	return r.lastSequence+1 == next.firstSequence && r.last.Slot == next.last.Slot && r.cost+next.cost <= maxRunCost
}

// editChangeLogs returns a copy of logs with an edit's chunks and truncations.
func editChangeLogs(logs map[uint64]changeLog, e *edit) map[uint64]changeLog {
	logs = cloneMap(logs)
	for _, chunk := range e.chunks {
		logs[chunk.shardID] = logs[chunk.shardID].appendRun(chunk.run)
	}
	for _, truncated := range e.truncations {
		log := logs[truncated.shardID]
		log.runs = log.runs[log.countRunsBefore(truncated.sequence+1):]
		if logs[truncated.shardID] = log; len(log.runs) == 0 {
			delete(logs, truncated.shardID)
		}
	}
	return logs
}

// removeDanglingRuns drops the runs in deleted segments from logs that no view shares yet.
// Recovery merges runs at other chunks than the commits did. Where a chunk repeats sequences,
// it can therefore keep a part of a run that the commit dropped whole.
func removeDanglingRuns(logs map[uint64]changeLog, isPresent map[datalog.Slot]bool) {
	for shardID, log := range logs {
		log.runs = slices.DeleteFunc(log.runs, func(run chunkRun) bool { return !isPresent[run.last.Slot] })
		logs[shardID] = log
		if len(log.runs) == 0 {
			delete(logs, shardID)
		}
	}
}

// removeChangesUpTo truncates a log that no view shares yet at exactly sequence, even inside a run.
func removeChangesUpTo(logs map[uint64]changeLog, shardID, sequence uint64) {
	log := logs[shardID]
	log.runs = log.runs[log.countRunsBefore(sequence+1):]
	if len(log.runs) == 0 {
		delete(logs, shardID)
		return
	}
	log.runs[0].firstSequence = max(log.runs[0].firstSequence, sequence+1)
	logs[shardID] = log
}
