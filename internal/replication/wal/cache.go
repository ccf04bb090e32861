package wal

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"
)

// EvictEntries drops the cached entries through index.
func (g *GroupLog) EvictEntries(index uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.evictRange(0, g.searchCache(index+1))
}

// cacheEntries caches as many of the newly written entries as fit.
func (g *GroupLog) cacheEntries(entries []*raftpb.Entry) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.checkWrittenEntries(entries)
	g.evictRange(g.searchCache(entries[0].GetIndex()), len(g.cache))
	for _, entry := range entries {
		index, size := entry.GetIndex(), int64(len(entry.GetData()))+EntryOverheadBytes
		// A later write of the same frame may have replaced the entry.
		isCurrent := index > g.base.Index && index <= g.getLastIndex() && g.getTerm(index) == entry.GetTerm()
		if !isCurrent || g.log.cachedBytes.Load()+size > g.log.config.CacheBytes {
			return
		}
		g.log.cachedBytes.Add(size)
		g.cache = append(g.cache, entry)
	}
}

func (g *GroupLog) evictRange(start, end int) {
	for _, entry := range g.cache[start:end] {
		g.log.cachedBytes.Add(-int64(len(entry.GetData())) - EntryOverheadBytes)
	}
	g.cache = slices.Delete(g.cache, start, end)
}

// searchCache returns the number of cached entries below index.
func (g *GroupLog) searchCache(index uint64) int {
	return sort.Search(len(g.cache), func(i int) bool { return g.cache[i].GetIndex() >= index })
}
