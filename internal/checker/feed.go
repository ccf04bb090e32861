package checker

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// Feed is what one consumer read from the change feed. The first successful page
// is the response to the request without a cursor.
type Feed struct {
	// MayExpire is set for a consumer that does not keep up.
	MayExpire bool
	Pages     []FeedPage
	cursor    string
}

// FeedPage is one response of the change feed.
type FeedPage struct {
	Call
	Changes []Change `json:",omitempty"`
}

// Change is an element of the change feed.
type Change struct {
	Record
	IsDeleted, IsEmbeddingChanged, IsSuperseded bool `json:",omitempty"`
}

// ReadChanges appends a page to feed, which belongs to the calling goroutine.
func (c *Client) ReadChanges(ctx context.Context, feed *Feed, limit uint32) FeedPage {
	response, call := invoke(ctx, c, c.Service.ReadChanges, &lagboundv1.ReadChangesRequest{
		Cursor: feed.cursor, Limit: &limit, WithEmbedding: true, WithPayload: true,
	})
	page := FeedPage{Call: call}
	for _, change := range response.GetChanges() {
		page.Changes = append(page.Changes, Change{decodeRecord(change.Record), change.Deleted, change.EmbeddingChanged, change.Superseded})
	}
	if call.Code == "" {
		feed.cursor = response.Cursor
	}
	if feed.Pages = append(feed.Pages, page); len(feed.Pages) == 1 {
		c.recorder.update(func(h *History) { h.Feeds = append(h.Feeds, feed) })
	}
	return page
}

// feedCheck checks the changes of one id in one feed.
type feedCheck struct {
	key *keyHistory
	// opening is the call that returned the first cursor.
	opening Call
	changes []Change
	// pageIndexes maps each delivered version to its page.
	pageIndexes map[uint64]int
	feed        *Feed
	// emptyPages are the indexes of the successful pages without changes, after opening.
	emptyPages []int
}

func (a *analysis) checkFeed(feed *Feed) {
	first := slices.IndexFunc(feed.Pages, func(page FeedPage) bool { return page.Code == "" })
	if first < 0 {
		return
	}
	checks := map[string]*feedCheck{}
	for id, key := range a.keys {
		checks[id] = &feedCheck{key: key, opening: feed.Pages[first].Call, pageIndexes: map[uint64]int{}, feed: feed}
	}
	var emptyPages []int
	for i, page := range feed.Pages {
		if page.Code != CursorExpired || !feed.MayExpire {
			a.checkCode("change feed request", page.Call)
		}
		if i > first && page.Code == "" && len(page.Changes) == 0 {
			emptyPages = append(emptyPages, i)
		}
		for _, change := range page.Changes {
			if check := checks[change.ID]; check == nil {
				a.report(ChangeFeed, "no client wrote the id of %s", formatJSON(change))
			} else {
				check.changes, check.pageIndexes[change.Version] = append(check.changes, change), i
			}
		}
	}
	for _, key := range a.sortedKeys {
		check := checks[key.id]
		check.emptyPages = emptyPages
		for _, find := range []func() error{check.findGap, check.replayChanges} {
			if err := find(); err != nil {
				a.report(ChangeFeed, "id %q in the feed opened at %s: %v", key.id, check.opening.Start, err)
				break
			}
		}
	}
}

// isFromStart reports whether the feed was opened before every write of the id.
func (c *feedCheck) isFromStart() bool {
	return !slices.ContainsFunc(c.key.writes, func(write *Write) bool { return write.getEarliestEffect() <= c.opening.End })
}

// findGap requires each version that a client saw, from the opening on.
func (c *feedCheck) findGap() error {
	for _, write := range c.key.writes {
		result := write.GetAcknowledgment()
		if result == nil || write.Kind == Delete && !result.Found {
			continue
		}
		if write.getEarliestEffect() > c.opening.End || len(c.changes) > 0 && result.Version > c.changes[0].Version {
			if err := c.requireVersion(result.Version, result.End); err != nil {
				return fmt.Errorf("%w: %s", err, formatJSON(write))
			}
		}
	}
	if c.isFromStart() {
		for _, read := range c.key.keyReads {
			if read.observed.Version == 0 {
				continue
			}
			if err := c.requireVersion(read.observed.Version, read.end); err != nil {
				return fmt.Errorf("%w: %s", err, read)
			}
		}
	}
	return nil
}

// requireVersion requires a version before any higher one, and before any empty
// page that was requested after seenAt.
func (c *feedCheck) requireVersion(version uint64, seenAt time.Duration) error {
	pageIndex, isDelivered := c.pageIndexes[version]
	if !isDelivered && len(c.changes) > 0 && c.changes[len(c.changes)-1].Version > version {
		return fmt.Errorf("version %d is skipped", version)
	}
	next := sort.Search(len(c.emptyPages), func(i int) bool { return c.feed.Pages[c.emptyPages[i]].Start > seenAt })
	if next < len(c.emptyPages) && (!isDelivered || pageIndex > c.emptyPages[next]) {
		return fmt.Errorf("the page of call %+v is empty before version %d", c.feed.Pages[c.emptyPages[next]].Call, version)
	}
	return nil
}

// replayChanges requires rising versions. In a feed that has the id's whole history,
// each change must also be the effect of a write or purge on the previous state.
func (c *feedCheck) replayChanges() error {
	var state register
	// writtenAfter precedes the effect of the last write that was replayed.
	var writtenAfter time.Duration
	isFromStart, unused := c.isFromStart(), slices.Clone(c.key.writes)
	for _, change := range c.changes {
		if change.Version <= state.version {
			return fmt.Errorf("version %d follows version %d", change.Version, state.version)
		}
		if isFromStart {
			deliveredAt := c.feed.Pages[c.pageIndexes[change.Version]].End
			index := findCause(unused, state, change, deliveredAt)
			isPurged := change.IsDeleted && state.exists && slices.ContainsFunc(c.key.purges, func(purge *Purge) bool {
				return purge.Start <= deliveredAt && writtenAfter <= purge.getEnd() && purge.Filter.Matches(&state.content)
			})
			switch {
			case isPurged && (index < 0 || unused[index].IsUnknown()):
				// A delete with an unknown outcome may be the only cause of a later change.
				state = register{}
			case index >= 0:
				writtenAfter = max(writtenAfter, c.findEarliestEffect(unused[index], state, change))
				state = state.store(unused[index])
				unused = slices.Delete(unused, index, index+1)
			default:
				return fmt.Errorf("no write or purge turns %+v into %s", state, formatJSON(change))
			}
		}
		state.version = change.Version
	}
	return nil
}

// findCause returns the index of the write that explains change and was sent by
// deliveredAt, or -1. It prefers an acknowledged write to one with an unknown outcome.
func findCause(writes []*Write, state register, change Change, deliveredAt time.Duration) int {
	isCause := func(write *Write) bool {
		return write.getEarliestEffect() <= deliveredAt && canCause(write, state, change)
	}
	if index := slices.IndexFunc(writes, func(write *Write) bool {
		result := write.GetAcknowledgment()
		return result != nil && result.Version == change.Version && result.Found == state.exists && isCause(write)
	}); index >= 0 {
		return index
	}
	// A conditional write fits no later change, so it goes first.
	if index := slices.IndexFunc(writes, func(write *Write) bool { return write.IsUnknown() && write.IfVersion != nil && isCause(write) }); index >= 0 {
		return index
	}
	return slices.IndexFunc(writes, func(write *Write) bool { return write.IsUnknown() && isCause(write) })
}

// findEarliestEffect returns the earliest time of change, which findCause attributed to
// cause. If that has an unknown outcome, any such write that fits may be the real cause.
func (c *feedCheck) findEarliestEffect(cause *Write, state register, change Change) time.Duration {
	earliest := cause.getEarliestEffect()
	for _, write := range c.key.writes {
		if cause.IsUnknown() && write.IsUnknown() && canCause(write, state, change) {
			earliest = min(earliest, write.getEarliestEffect())
		}
	}
	return earliest
}

// canCause reports whether write turns state into the record of change.
func canCause(write *Write, state register, change Change) bool {
	if !state.mayAccept(write) || change.IsDeleted != (write.Kind == Delete) {
		return false
	}
	if change.IsDeleted {
		return state.exists
	}
	expected := state.store(write).content
	if !change.IsEmbeddingChanged {
		if write.Kind == Put || expected.Embedding != state.content.Embedding {
			return false
		}
		expected.Embedding = 0
	}
	if change.IsSuperseded {
		expected.Payload = ""
	}
	return expected == change.Content
}
