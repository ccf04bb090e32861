package wal

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/wire"
)

// maxHistoryTerms bounds the terms that a group's log remembers before its first entry.
const maxHistoryTerms = 1024

// History holds the last entry of each term of a log, oldest first, and outlives
// truncations and snapshots. It may lack the oldest terms, but has no gap.
type History []EntryID

// GetLast returns the zero EntryID for an empty history.
func (h History) GetLast() EntryID {
	if len(h) == 0 {
		return EntryID{}
	}
	return h[len(h)-1]
}

// ConflictsWith reports whether neither log can be a prefix of the other.
func (h History) ConflictsWith(other History) bool {
	return len(h) > 0 && len(other) > 0 && (h.excludesEntry(other.GetLast()) || other.excludesEntry(h.GetLast()))
}

// excludesEntry reports whether the log lacks entry, however it continues.
func (h History) excludesEntry(entry EntryID) bool {
	position := slices.IndexFunc(h, func(end EntryID) bool { return end.Term >= entry.Term })
	switch {
	case position < 0:
		return entry.Index <= h.GetLast().Index
	case h[position].Term == entry.Term:
		return entry.Index > h[position].Index && position < len(h)-1
	default:
		return position > 0 || entry.Index >= h[0].Index
	}
}

// AppendTo appends the encoding that ReadHistory reads.
func (h History) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, uint64(len(h)))
	for _, end := range h {
		buffer = wire.AppendUvarints(buffer, end.Index, end.Term)
	}
	return buffer
}

// ReadHistory reads a History from reader.
func ReadHistory(reader *wire.Decoder) (history History) {
	for range reader.ReadListLength(2) {
		history = append(history, EntryID{reader.ReadUvarint(), reader.ReadUvarint()})
	}
	return history
}

func (h History) dropExcessTerms() History { return h[max(0, len(h)-maxHistoryTerms):] }

// GetHistory returns the history through index, which must be from the log's base to its last entry.
func (g *GroupLog) GetHistory(index uint64) History {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return append(g.appendTermEnds(slices.Clone(g.earlierTerms), index), EntryID{index, g.getTerm(index)})
}

// appendTermEnds adds the terms from that of the base on that end before index.
func (g *GroupLog) appendTermEnds(history History, index uint64) History {
	for _, start := range g.termStarts {
		if start.Index <= index {
			history = append(history, EntryID{start.Index - 1, g.getTerm(start.Index - 1)})
		}
	}
	return history
}

// ExtendHistory durably adds the earlier terms that another replica of the group knows.
func (g *GroupLog) ExtendHistory(other History) error {
	return g.log.appendAndWait(Write{Group: g, history: other})
}

// prependHistory does nothing unless other has the oldest term that the log knows.
func (g *GroupLog) prependHistory(other History) {
	oldestTerm := g.base.Term
	if len(g.earlierTerms) > 0 {
		oldestTerm = g.earlierTerms[0].Term
	}
	if count := slices.IndexFunc(other, func(end EntryID) bool { return end.Term == oldestTerm }); count > 0 {
		g.earlierTerms = slices.Concat(other[:count], g.earlierTerms).dropExcessTerms()
	}
}

// getDiscardedHistory returns the history through the base, or nil if it has no earlier term.
func (g *GroupLog) getDiscardedHistory() History {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.earlierTerms) == 0 {
		return nil
	}
	return append(slices.Clone(g.earlierTerms), g.base)
}
