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
	// The rest is zero for a change from before the upgrade to release 0.6.0 was finalized.
	CommittedAt         string `json:",omitempty"`
	IsCreated, IsPurged bool   `json:",omitempty"`
}

// ReadChanges appends a page to feed, which belongs to the calling goroutine.
func (c *Client) ReadChanges(ctx context.Context, feed *Feed, limit uint32) FeedPage {
	response, call := invoke(ctx, c, c.Service.ReadChanges, &lagboundv1.ReadChangesRequest{
		Cursor: feed.cursor, Limit: &limit, WithEmbedding: true, WithPayload: true,
	})
	page := FeedPage{Call: call}
	for _, change := range response.GetChanges() {
		page.Changes = append(page.Changes, Change{
			Record: decodeRecord(change.Record), IsDeleted: change.Deleted, IsEmbeddingChanged: change.EmbeddingChanged,
			IsSuperseded: change.Superseded, CommittedAt: change.CommittedAt, IsCreated: change.Created,
			IsPurged: change.PurgeId != "",
		})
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
	changes, pageIndexes := map[*keyHistory][]Change{}, map[*keyHistory]map[uint64]int{}
	var emptyPages []int
	for i, page := range feed.Pages {
		if page.Code != CursorExpired || !feed.MayExpire {
			a.checkCode("change feed request", page.Call)
		}
		if i > first && page.Code == "" && len(page.Changes) == 0 {
			emptyPages = append(emptyPages, i)
		}
		for _, change := range page.Changes {
			key := a.keys[change.ID]
			if key == nil {
				a.report(ChangeFeed, "no client wrote the id of %s", formatJSON(change))
				continue
			}
			if pageIndexes[key] == nil {
				pageIndexes[key] = map[uint64]int{}
			}
			changes[key], pageIndexes[key][change.Version] = append(changes[key], change), i
		}
	}
	a.checkInParallel(len(a.sortedKeys), func(worker *analysis, index int) {
		key := a.sortedKeys[index]
		check := feedCheck{key, feed.Pages[first].Call, changes[key], pageIndexes[key], feed, emptyPages}
		for _, find := range []func() error{check.findGap, check.replayChanges, check.compareFeeds} {
			if err := find(); err != nil {
				worker.report(ChangeFeed, "id %q in the feed opened at %s: %v", key.id, check.opening.Start, err)
				break
			}
		}
	})
}

// isFromStart reports whether the feed was opened before every write of the id.
func (c *feedCheck) isFromStart() bool {
	return !slices.ContainsFunc(c.key.writes, func(write *Write) bool { return write.getEarliestEffect() <= c.opening.End })
}

// compareFeeds requires the same changes as the earlier feeds, in the range of versions
// that both cover. That extends replayChanges to the feeds that were opened late.
func (c *feedCheck) compareFeeds() error {
	if len(c.changes) == 0 {
		return nil
	}
	for _, other := range c.key.feedChanges {
		actual, expected := selectOverlap(c.changes, other), selectOverlap(other, c.changes)
		if !slices.EqualFunc(actual, expected, isSameChange) {
			return fmt.Errorf("it has %s where another feed has %s", formatJSON(actual), formatJSON(expected))
		}
	}
	c.key.feedChanges = append(c.key.feedChanges, c.changes)
	return nil
}

// selectOverlap returns the changes from the first to the last version of other.
func selectOverlap(changes, other []Change) []Change {
	return slices.DeleteFunc(slices.Clone(changes), func(change Change) bool {
		return change.Version < other[0].Version || change.Version > other[len(other)-1].Version
	})
}

// isSameChange ignores the parts that either change lacks because it was superseded when it was read.
func isSameChange(a, b Change) bool {
	if a.mayLackText() || b.mayLackText() {
		a.Content.Title, a.Content.Description = b.Content.Title, b.Content.Description
	}
	if a.IsSuperseded || b.IsSuperseded {
		a.IsSuperseded, a.Content.Payload = b.IsSuperseded, b.Content.Payload
	}
	return a == b
}

// findGap requires each version that a client saw, from the opening on.
func (c *feedCheck) findGap() error {
	for _, write := range c.key.writes {
		result := write.GetAcknowledgment()
		if result == nil || !write.isChange(result) {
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
