package checker

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// addFeed adds a feed that was opened before the history, and that ends with an empty page.
func (s *script) addFeed(changes ...Change) {
	s.Feeds = append(s.Feeds, &Feed{Pages: []FeedPage{{}, {Call: s.newCall(""), Changes: changes}, {Call: s.newCall("")}}})
}

// addLateFeed adds a feed that was opened after the create of "a".
func (s *script) addLateFeed(changes ...Change) {
	opening := s.Writes[0].Attempts[0].Call
	s.Feeds = append(s.Feeds, &Feed{Pages: []FeedPage{{Call: opening}, {Call: s.newCall(""), Changes: changes}}})
}

// addSnapshot adds a snapshot of all ids that may be of any moment so far.
func (s *script) addSnapshot(records ...Record) {
	s.Snapshots = append(s.Snapshots, Snapshot{End: s.newCall("").End, LastHash: math.MaxUint64, Records: records})
}

// addPartial adds a strong query of "a" and "b", which are in different shards.
func (s *script) addPartial(kind QueryKind, missingShards ...uint64) {
	s.addCreate("b", expensive)
	s.InitialShardCount = 2
	s.addPages(QueryRequest{Kind: kind, Limit: 10, IsStrong: true, AllowsPartial: true}, Page{
		Call: s.newCall(""), MissingShards: missingShards,
	})
}

// addPair adds a batch with two patches of "a".
func (s *script) addPair(firstCode Code, firstVersion, secondVersion uint64) {
	first, second := s.addReprice(20, firstCode, firstVersion), s.addReprice(30, "", secondVersion)
	second.HasPredecessor, second.Attempts[0].Start, first.Attempts[0].End =
		true, first.Attempts[0].Start, second.Attempts[0].End
}

func TestFeatureHistories(t *testing.T) {
	const valid Promise = ""
	created := Change{Record: recordA, IsEmbeddingChanged: true}
	repriced := Change{Record: Record{ID: "a", Version: 2, Content: Content{Price: 20}}}
	deleted := Change{Record: Record{ID: "a", Version: 5}, IsDeleted: true}
	deletedTwice := []Change{
		created,
		{Record: Record{ID: "e", Version: 1, Content: expiring}, IsEmbeddingChanged: true},
		{Record: Record{ID: "e", Version: 2}, IsDeleted: true},
		{Record: Record{ID: "e", Version: 3, Content: cheap}, IsEmbeddingChanged: true},
		{Record: Record{ID: "e", Version: 4}, IsDeleted: true},
	}
	for name, test := range map[string]struct {
		expected Promise
		build    func(*script)
	}{
		"complete feed": {
			valid, func(s *script) { s.addReprice(20, "", 2); s.addDelete(); s.addFeed(created, repriced, deleted) },
		},
		"feed has an unknown write": {
			valid, func(s *script) { s.addReprice(20, OutcomeUnknown, 0); s.addFeed(created, repriced) },
		},
		"feed has a gap": {
			ChangeFeed, func(s *script) { s.addReprice(20, "", 2); s.addDelete(); s.addFeed(created, deleted) },
		},
		"feed ends early":       {ChangeFeed, func(s *script) { s.addDelete(); s.addFeed(created) }},
		"feed repeats a change": {ChangeFeed, func(s *script) { s.addFeed(created, created) }},
		"feed is out of order":  {ChangeFeed, func(s *script) { s.addReprice(20, "", 2); s.addFeed(repriced, created) }},
		"feed has a refused write": {
			ChangeFeed, func(s *script) { s.addReprice(20, Unavailable, 0); s.addFeed(created, repriced) },
		},
		"feed has the wrong content": {ChangeFeed, func(s *script) { s.addReprice(21, "", 2); s.addFeed(created, repriced) }},
		"feed has a purge and then an unknown delete": {valid, func(s *script) {
			s.addCreate("e", expiring)
			s.finishPurge(s.addPurge())
			s.addWrite(Write{Kind: Put, ID: "e", Content: cheap}, "", 3, false)
			s.addWrite(Write{Kind: Delete, ID: "e"}, NoResponse, 0, false)
			s.addFeed(deletedTwice...)
		}},
		"feed has two deletes after a purge is done": {ChangeFeed, func(s *script) {
			s.finishPurge(s.addPurge())
			s.addCreate("e", expiring)
			s.addWrite(Write{Kind: Delete, ID: "e"}, NoResponse, 0, false)
			s.addWrite(Write{Kind: Put, ID: "e", Content: cheap}, "", 3, false)
			s.addFeed(deletedTwice...)
		}},
		"feed has two deletes after a purge is done and a create gets no response": {ChangeFeed, func(s *script) {
			s.finishPurge(s.addPurge())
			s.addWrite(Write{Kind: Put, ID: "e", Content: expiring}, NoResponse, 0, false)
			s.addWrite(Write{Kind: Delete, ID: "e"}, NoResponse, 0, false)
			s.addWrite(Write{Kind: Put, ID: "e", Content: cheap}, "", 3, false)
			s.addFeed(deletedTwice...)
		}},
		"feed has two deletes, and a purge starts after the second put": {ChangeFeed, func(s *script) {
			s.addCreate("e", expiring)
			s.addWrite(Write{Kind: Delete, ID: "e"}, NoResponse, 0, false)
			s.addWrite(Write{Kind: Put, ID: "e", Content: cheap}, "", 3, false)
			s.finishPurge(s.addPurge())
			s.addFeed(deletedTwice...)
		}},
		"feed has two deletes, and a read shows that a purge missed the record": {ChangeFeed, func(s *script) {
			purge := s.addPurge()
			s.addCreate("e", expiring)
			s.finishPurge(purge)
			s.addRead(Record{ID: "e", Version: 1, Content: expiring})
			s.addWrite(Write{Kind: Delete, ID: "e"}, NoResponse, 0, false)
			s.addWrite(Write{Kind: Put, ID: "e", Content: cheap}, "", 3, false)
			s.addFeed(deletedTwice...)
		}},
		"feed has two deletes, and a read shows the first before a purge": {ChangeFeed, func(s *script) {
			s.addCreate("e", expiring)
			s.addWrite(Write{Kind: Delete, ID: "e"}, NoResponse, 0, false)
			s.addRead(Record{ID: "e"})
			s.finishPurge(s.addPurge())
			s.addWrite(Write{Kind: Put, ID: "e", Content: cheap}, "", 3, false)
			s.addFeed(deletedTwice...)
		}},
		"feed has an unknown write at the version of an acknowledged one": {ChangeFeed, func(s *script) {
			s.addReprice(20, OutcomeUnknown, 0)
			s.addReprice(30, "", 2)
			s.addFeed(created, repriced)
		}},
		"feed has a change that a later read lacks": {ChangeFeed, func(s *script) {
			s.addReprice(20, OutcomeUnknown, 0)
			s.addFeed(created, repriced)
			s.addRead(recordA)
		}},
		"late feed agrees with another": {
			valid, func(s *script) { s.addReprice(20, "", 2); s.addLateFeed(repriced); s.addFeed(created, repriced) },
		},
		"late feed has other contents": {ChangeFeed, func(s *script) {
			s.addReprice(20, "", 2)
			s.addLateFeed(Change{Record: Record{ID: "a", Version: 2, Content: Content{Price: 21}}})
			s.addFeed(created, repriced)
		}},
		"late feed skips an unknown write": {ChangeFeed, func(s *script) {
			s.addReprice(20, OutcomeUnknown, 0)
			s.addDelete()
			s.addFeed(created, repriced, deleted)
			s.addLateFeed(created, deleted)
		}},
		"feed has a change before its write is sent": {
			ChangeFeed, func(s *script) { s.addFeed(created, repriced); s.addReprice(20, OutcomeUnknown, 0) },
		},

		"snapshot of a past moment": {
			valid, func(s *script) { s.addDelete(); s.addCreate("b", expensive); s.addSnapshot(recordA) },
		},
		"snapshot of two moments": {
			Backup, func(s *script) { s.addDelete(); s.addCreate("b", expensive); s.addSnapshot(recordA, recordB) },
		},
		"snapshot omits a record":        {Backup, func(s *script) { s.addCreate("b", expensive); s.addSnapshot(recordB) }},
		"snapshot has the wrong version": {Backup, func(s *script) { s.addSnapshot(Record{ID: "a", Version: 9, Content: cheap}) }},

		"partial results omit missing shards": {valid, func(s *script) { s.addPartial(FieldQuery, 1, 2) }},
		"partial query omits another shard":   {P2, func(s *script) { s.addPartial(FieldQuery, 1) }},
		"partial count omits another shard":   {P2, func(s *script) { s.addPartial(Count, 1) }},

		"batch applies in order":          {valid, func(s *script) { s.addPair("", 2, 3) }},
		"batch applies out of order":      {P1, func(s *script) { s.addPair("", 3, 2) }},
		"batch continues after a refusal": {P1, func(s *script) { s.addPair(Unavailable, 0, 2) }},
	} {
		t.Run(name, func(t *testing.T) {
			violations := checkScript(test.build)
			if test.expected == valid {
				require.Empty(t, violations)
				return
			}
			require.NotEmpty(t, violations)
			require.Equal(t, test.expected, violations[0].Promise, violations[0].Message)
		})
	}
}

// The search first orders the last write before the read, and then backtracks across the page.
func TestFeedPageWithManyChangesOfOneID(t *testing.T) {
	const changeCount = 40
	require.Empty(t, checkScript(func(s *script) {
		changes := []Change{{Record: recordA, IsEmbeddingChanged: true}}
		var call Call
		for version := uint64(2); version <= changeCount+1; version++ {
			call = s.addReprice(20, "", version).Attempts[0].Call
			changes = append(changes, Change{Record: Record{ID: "a", Version: version, Content: Content{Price: 20}}})
		}
		call.Start, call.End = call.Start+1, call.End-1
		s.Reads = append(s.Reads, Read{Call: call, Records: []Record{newRepriced(20, changeCount)}})
		s.Feeds = append(s.Feeds, &Feed{Pages: []FeedPage{{}, {Call: call, Changes: changes[:changeCount]}}})
	}))
}
