package wal

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/base/invariant"
)

// checkWrittenEntries requires consecutive indexes, and terms that do not fall. The caller holds g.mutex.
func (g *GroupLog) checkWrittenEntries(entries []*raftpb.Entry) {
	for i, entry := range entries[1:] {
		if previous := entries[i]; entry.GetIndex() != previous.GetIndex()+1 || entry.GetTerm() < previous.GetTerm() {
			invariant.Failf("group %d wrote entry %d of term %d after entry %d of term %d",
				g.id, entry.GetIndex(), entry.GetTerm(), previous.GetIndex(), previous.GetTerm())
		}
	}
	if invariant.Expensive {
		g.checkTables()
	}
}

// checkTables requires the order that the binary searches rely on, and a cache without replaced entries.
func (g *GroupLog) checkTables() {
	if !slices.IsSortedFunc(g.positions, func(a, b position) int {
		return cmp.Or(cmp.Compare(a.segment, b.segment), cmp.Compare(a.offset, b.offset))
	}) {
		invariant.Failf("the entries of group %d are not in file order", g.id)
	}
	previous := g.base
	for _, start := range g.termStarts {
		if start.Index <= previous.Index || start.Index > g.getLastIndex() || start.Term == previous.Term {
			invariant.Failf("group %d has the term starts %v, and the entries (%d, %d]",
				g.id, g.termStarts, g.base.Index, g.getLastIndex())
		}
		previous = start
	}
	previous = g.base
	for _, entry := range g.cache {
		cached := EntryID{entry.GetIndex(), entry.GetTerm()}
		if cached.Index <= previous.Index || cached.Index > g.getLastIndex() || cached.Term != g.getTerm(cached.Index) {
			invariant.Failf("group %d caches entry %+v after %+v, and its log ends at %d",
				g.id, cached, previous, g.getLastIndex())
		}
		previous = cached
	}
}
