package checker

import "testing"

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
