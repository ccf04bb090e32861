package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (s *script) addIncrement(code Code, version uint64, price int64) *Write {
	write := s.addWrite(Write{Kind: Patch, ID: "a", Increment: 1}, code, version, code == "")
	write.Attempts[0].Price = price
	return write
}

func (s *script) addLatePut(isOutdated bool, version uint64) {
	s.addWrite(Write{Kind: Delete, ID: "a", SourceVersion: 7}, "", 1, false)
	s.addWrite(Write{Kind: Put, ID: "a", SourceVersion: 5}, "", version, false).Attempts[0].IsOutdated = isOutdated
}

func (s *script) addFinishedUpdate() {
	s.addCreate("a", cheap)
	patch := s.addWrite(Write{Kind: Patch, ID: "a", Parts: CategoryPart, Content: Content{Category: "c"}},
		OutcomeUnknown, 0, false)
	patch.JobDoneAt = s.newCall("").End
}

func TestEventsIncrementsAndUpdates(t *testing.T) {
	withPrice := func(price int64) Record {
		return Record{ID: "a", Version: 9, Content: Content{Price: price, Embedding: 1}}
	}
	for name, test := range map[string]struct {
		expected Promise
		run      func(*script)
	}{
		"a late put is skipped": {"", func(s *script) { s.addLatePut(true, 0) }},
		"a late put applies":    {P1, func(s *script) { s.addLatePut(false, 2) }},
		"a new put is skipped": {P1, func(s *script) {
			s.addWrite(Write{Kind: Put, ID: "a", SourceVersion: 5}, "", 0, false).Attempts[0].IsOutdated = true
		}},
		"a full disk refuses the marker of an absent record": {"", func(s *script) {
			s.addCreate("a", cheap)
			s.addDelete()
			s.addWrite(Write{Kind: Delete, ID: "a", SourceVersion: 7}, CapacityExceeded, 0, false)
		}},
		"a full disk refuses the delete of a stored record": {P1, func(s *script) {
			s.addCreate("a", cheap)
			s.addWrite(Write{Kind: Delete, ID: "a", SourceVersion: 7}, CapacityExceeded, 0, false)
		}},
		"a create loses the source version": {P1, func(s *script) {
			s.addLatePut(true, 0)
			s.addCreate("a", cheap)
			s.addRead(recordA)
		}},
		"a backup omits a delete marker": {Backup, func(s *script) {
			s.addLatePut(true, 0)
			call := s.newCall("")
			s.Snapshots = []Snapshot{{Start: call.Start, End: call.End, LastHash: 1<<64 - 1}}
		}},
		"an increment with an unknown outcome applies once": {"", func(s *script) {
			s.addCreate("a", cheap)
			s.addIncrement(OutcomeUnknown, 0, 0)
			s.addQuery(listStrong, withPrice(11))
			s.addIncrement("", 10, 12)
		}},
		"an increment applies twice": {P1, func(s *script) {
			s.addCreate("a", cheap)
			s.addIncrement(OutcomeUnknown, 0, 0)
			s.addIncrement("", 10, 13)
		}},
		"a retry returns another sum": {P1, func(s *script) {
			s.addCreate("a", cheap)
			s.addRetry(s.addIncrement("", 2, 11), "", 2, true)
		}},
		"an update patches its match": {"", func(s *script) {
			s.addFinishedUpdate()
			s.addRead(Record{ID: "a", Version: 2, Content: Content{Price: 10, Embedding: 1, Category: "c"}})
		}},
		"an update misses its match": {P1, func(s *script) {
			s.addFinishedUpdate()
			s.addRead(recordA)
		}},
	} {
		s := &script{History: History{LagBound: 5 * time.Second}}
		test.run(s)
		if violations := Check(&s.History); test.expected == "" {
			require.Empty(t, violations, name)
		} else {
			require.NotEmpty(t, violations, name)
			require.Equal(t, test.expected, violations[0].Promise, name)
		}
	}
}
