package checker

import (
	"testing"
	"time"
)

func TestLikeIDIsChecked(t *testing.T) {
	likeA := QueryRequest{Kind: Search, LikeID: "a", Limit: 2, IsStrong: true}
	moveA := func(s *script, embedding Embedding, code Code) {
		s.addWrite(Write{Kind: Put, ID: "a", Content: Content{Embedding: embedding}}, code, 2, true)
	}
	refuse := func(s *script, code Code) {
		call := s.newCall(code)
		call.Message = `like_id "a" names a record without an embedding`
		s.addPages(likeA, Page{Call: call})
	}
	movedB := recordB
	movedB.Distance = Distances{}.Compute(3, 2)
	for name, test := range map[string]struct {
		expected Promise
		build    func(*script)
	}{
		"right result":         {"", func(s *script) { s.addQuery(likeA, recordB) }},
		"unknown edit applies": {"", func(s *script) { moveA(s, 3, OutcomeUnknown); s.addQuery(likeA, movedB) }},
		"unknown edit is lost": {"", func(s *script) { moveA(s, 3, OutcomeUnknown); s.addQuery(likeA, recordB) }},
		"absent example":       {"", func(s *script) { s.addDelete(); refuse(s, NotFound) }},
		"no embedding":         {"", func(s *script) { moveA(s, 0, ""); refuse(s, InvalidArgument) }},
		"example is returned":  {P3, func(s *script) { s.addQuery(likeA, recordA, recordB) }},
		"stale embedding":      {P3, func(s *script) { moveA(s, 3, ""); s.addQuery(likeA, recordB) }},
		"deleted example":      {P3, func(s *script) { s.addDelete(); s.addQuery(likeA, recordB) }},
		"neighbor is omitted":  {P2, func(s *script) { s.addQuery(likeA) }},
		"false NOT_FOUND":      {P3, func(s *script) { refuse(s, NotFound) }},
		"embedding is denied":  {P3, func(s *script) { refuse(s, InvalidArgument) }},
	} {
		requireFirstViolation(t, name, test.expected, func(s *script) {
			s.addCreate("b", expensive)
			test.build(s)
		})
	}
}

func TestLaterPageKeepsTheExample(t *testing.T) {
	for name, test := range map[string]struct {
		expected     Promise
		keepsExample bool
		// embedding is the one by which the second page ranks, or 0 if that page is NOT_FOUND after a delete.
		embedding Embedding
	}{
		"first embedding":                       {"", true, 1},
		"current embedding":                     {P3, true, 3},
		"refusal":                               {P4, true, 0},
		"current embedding before finalization": {"", false, 3},
		"refusal before finalization":           {"", false, 0},
	} {
		requireFirstViolation(t, name, test.expected, func(s *script) {
			s.addCreate("b", expensive)
			s.addCreate("c", expensive)
			firstPage, recordC := s.newPage(true, recordB), recordB
			var secondPage Page
			if test.embedding == 0 {
				s.addDelete()
				secondPage.Call = s.newCall(NotFound)
			} else {
				s.addWrite(Write{Kind: Put, ID: "a", Content: Content{Embedding: 3}}, "", 2, true)
				recordC.ID, recordC.Distance = "c", Distances{}.Compute(test.embedding, recordB.Content.Embedding)
				secondPage = s.newPage(true, recordC)
			}
			request := QueryRequest{Kind: Search, LikeID: "a", Limit: 1, MaxPages: 2, KeepsExample: test.keepsExample}
			s.addPages(request, firstPage, secondPage)
		})
	}
}

func TestOnlyAnOutdatedNodeRefusesANewerCursor(t *testing.T) {
	const callStart, callEnd = 10 * time.Second, 11 * time.Second
	for name, test := range map[string]struct {
		expected Promise
		run      OutdatedRun
	}{
		"during the run": {"", OutdatedRun{"n1", 0, time.Minute}},
		"at its end":     {"", OutdatedRun{"n1", 0, callStart + 1}},
		"before the run": {P4, OutdatedRun{"n1", callEnd, time.Minute}},
		"after the run":  {P4, OutdatedRun{"n1", 0, callStart}},
		"another node":   {P4, OutdatedRun{"n2", 0, time.Minute}},
	} {
		requireFirstViolation(t, name, test.expected, func(s *script) {
			s.addCreate("b", expensive)
			s.OutdatedRuns = []OutdatedRun{test.run}
			refusal := Call{Node: "n1", Start: callStart, End: callEnd, Code: InvalidArgument, Message: "cursor is malformed"}
			s.addPages(QueryRequest{Kind: Search, LikeID: "a", Limit: 1, MaxPages: 2}, s.newPage(true, recordB), Page{Call: refusal})
		})
	}
}
