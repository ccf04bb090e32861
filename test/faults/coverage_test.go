package faults

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/stretchr/testify/assert"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/test/checker"
)

// minOutage is the shortest interval without a success that counts as an unavailable period.
const minOutage = time.Second

// topologyObserver counts the changes between samples of the status, which may be stale.
type topologyObserver struct {
	// holders maps a shard to the nodes that have had a replica of it.
	holders map[uint64]map[string]bool
	// isIndexPending is set for a field whose index was not ready in the last sample.
	isIndexPending           map[string]bool
	moveCount, backfillCount int
}

// observe ignores a nil status.
func (o *topologyObserver) observe(status *lagboundv1.StatusResponse) {
	if o.holders == nil {
		o.holders, o.isIndexPending = map[uint64]map[string]bool{}, map[string]bool{}
	}
	for _, shard := range status.GetShards() {
		isKnown := len(o.holders[shard.Id]) > 0
		if !isKnown {
			o.holders[shard.Id] = map[string]bool{}
		}
		for _, replica := range shard.Replicas {
			if isKnown && !o.holders[shard.Id][replica.Node] {
				o.moveCount++
			}
			o.holders[shard.Id][replica.Node] = true
		}
	}
	for _, index := range status.GetIndexes() {
		isReady := index.State == lagboundv1.IndexState_INDEX_STATE_READY && !index.Rebuilding
		if isReady && o.isIndexPending[index.Field] {
			o.backfillCount++
		}
		o.isIndexPending[index.Field] = !isReady
	}
}

type outage struct{ start, end time.Duration }

func (o outage) String() string {
	return fmt.Sprintf("%.1fs+%.1fs", o.start.Seconds(), (o.end - o.start).Seconds())
}

// findOutages returns the gaps of at least minOutage between consecutive times, from start to end.
func findOutages(times []time.Duration, start, end time.Duration) (outages []outage) {
	times = append(times, start, end)
	slices.Sort(times)
	for i := 1; i < len(times); i++ {
		if times[i-1] >= start && times[i] <= end && times[i]-times[i-1] >= minOutage {
			outages = append(outages, outage{times[i-1], times[i]})
		}
	}
	return outages
}

// findWriteOutages returns the periods in which some shard acknowledged no write.
func findWriteOutages(history *checker.History, firstHashes []uint64, start, end time.Duration) (merged []outage) {
	shardTimes := make([][]time.Duration, len(firstHashes))
	for _, write := range history.Writes {
		if result := write.GetAcknowledgment(); result != nil {
			hash := checker.HashID(write.ID)
			index := sort.Search(len(firstHashes), func(i int) bool { return firstHashes[i] > hash }) - 1
			shardTimes[index] = append(shardTimes[index], result.End)
		}
	}
	var outages []outage
	for _, times := range shardTimes {
		outages = append(outages, findOutages(times, start, end)...)
	}
	slices.SortFunc(outages, func(a, b outage) int { return cmp.Compare(a.start, b.start) })
	for _, next := range outages {
		if last := len(merged) - 1; last >= 0 && next.start <= merged[last].end {
			merged[last].end = max(merged[last].end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// summarizeCoverage logs what the run exercised from start to end, and fails if a count is 0.
func (e *externalWorkload) summarizeCoverage(start, end time.Duration) {
	history, hashes := e.Recorder.GetHistory(), e.listFirstHashes()
	writeOutages := findWriteOutages(history, hashes, start, end)
	e.t.Logf("%d periods in which a shard acknowledged no write: %v", len(writeOutages), writeOutages)
	readTimes, memberOutageCount := map[string][]time.Duration{}, 0
	for _, read := range history.Reads {
		if read.Code == "" {
			readTimes[read.Node] = append(readTimes[read.Node], read.End)
		}
	}
	for _, node := range e.nodes {
		outages := findOutages(readTimes[node.Name], start, end)
		e.t.Logf("periods in which %s answered no key read: %v", node, outages)
		// An outage at either end may be that of a node that joined or left.
		memberOutageCount += countMatches(outages, func(o outage) bool { return o.start > start && o.end < end })
	}
	for _, figure := range []struct {
		name  string
		count int
	}{
		{"acknowledged writes", countMatches(history.Writes, func(write *checker.Write) bool {
			return write.GetAcknowledgment() != nil
		})},
		{"answered key reads", countMatches(history.Reads, func(read checker.Read) bool { return read.Code == "" })},
		{"answered queries", countMatches(history.Queries, func(query checker.Query) bool {
			return query.GetLastPage().Code == ""
		})},
		{"finished purges", countMatches(history.Purges, func(purge *checker.Purge) bool { return purge.DoneAt != 0 })},
		{"shard splits", len(hashes) - e.initialRouteCount},
		{"replica moves", e.topology.moveCount},
		{"decommissioned nodes", e.decommissionCount},
		{"backups", len(e.backups)},
		// A stale status can show one backfill twice, but each follows a drop.
		{"index backfills", min(e.topology.backfillCount, e.rebuildCount)},
		{"unavailable periods of nodes", memberOutageCount},
	} {
		e.t.Logf("exercised %d %s", figure.count, figure.name)
		assert.Positive(e.t, figure.count, "count of %s", figure.name)
	}
}

func countMatches[T any](elements []T, matches func(T) bool) (count int) {
	for _, element := range elements {
		if matches(element) {
			count++
		}
	}
	return count
}
