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
	// The intervals of all logs add up to maxTotalIntervalCount, unless each is minMergeIntervalCount.
	// A log has room for three intervals of runs, which no memory budget covers.
	maxTotalIntervalCount, minMergeIntervalCount = 32 * mergeIntervalCount, 8
	maxRunCost                                   = 512 << 10
	minChunkCost                                 = 2 << 10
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

func (l changeLog) appendRun(run chunkRun, intervalCount int) changeLog {
	if l.getLastRun().lastSequence >= run.firstSequence {
		// The chunk repeats sequences, and its pointer leads to a dropped chunk.
		l.runs, run.cost = slices.Clone(l.runs[:l.countRunsBefore(run.firstSequence)]), maxRunCost
	}
	l.runs = append(l.runs, run)
	if l.unmergedCount++; l.unmergedCount < intervalCount || len(l.runs) <= intervalCount {
		return l
	}
	merged := make([]chunkRun, 0, len(l.runs)+intervalCount)
	for i, next := range l.runs {
		if last := len(merged) - 1; last >= 0 && i < len(l.runs)-intervalCount && merged[last].canAppend(next) {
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
func editChangeLogs(logs logTable, e *edit) logTable {
	changed := map[uint64]changeLog{}
	intervalCount := min(max(maxTotalIntervalCount/max(logs.logCount, 1), minMergeIntervalCount), mergeIntervalCount)
	getLog := func(shardID uint64) changeLog {
		if log, isChanged := changed[shardID]; isChanged {
			return log
		}
		return logs.getLog(shardID)
	}
	for _, chunk := range e.chunks {
		changed[chunk.shardID] = getLog(chunk.shardID).appendRun(chunk.run, intervalCount)
	}
	for _, truncated := range e.truncations {
		log := getLog(truncated.shardID)
		log.runs = log.runs[log.countRunsBefore(truncated.sequence+1):]
		changed[truncated.shardID] = log
	}
	return logs.replaceLogs(changed)
}

// removeDanglingRuns returns logs without the runs in deleted segments. No view may share logs yet.
// Recovery merges runs at other chunks than the commits did. Where a chunk repeats sequences,
// it can therefore keep a part of a run that the commit dropped whole.
func removeDanglingRuns(logs logTable, isPresent map[datalog.Slot]bool) logTable {
	changed := map[uint64]changeLog{}
	for shardID, log := range logs.iterateLogs() {
		log.runs = slices.DeleteFunc(log.runs, func(run chunkRun) bool { return !isPresent[run.last.Slot] })
		changed[shardID] = log
	}
	return logs.replaceLogs(changed)
}

// removeChangesUpTo returns logs with one truncated at exactly sequence, even inside a run. No view may share logs yet.
func removeChangesUpTo(logs logTable, shardID, sequence uint64) logTable {
	log := logs.getLog(shardID)
	if log.runs = log.runs[log.countRunsBefore(sequence+1):]; len(log.runs) > 0 {
		log.runs[0].firstSequence = max(log.runs[0].firstSequence, sequence+1)
	}
	return logs.replaceLogs(map[uint64]changeLog{shardID: log})
}
