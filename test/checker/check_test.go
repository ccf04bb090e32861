package checker

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	cheap     = Content{Price: 10, Embedding: 1}
	expensive = Content{Price: 900, Embedding: 2}
	expiring  = Content{Price: 10, ExpiresAt: 1}

	listCheap     = QueryRequest{Kind: FieldQuery, Limit: 10, Filter: Filter{PriceBelow: 50}}
	listStrong    = QueryRequest{Kind: FieldQuery, Limit: 10, IsStrong: true}
	listByPrice   = QueryRequest{Kind: FieldQuery, Limit: 1, IsStrong: true, OrderByPrice: true}
	countAll      = QueryRequest{Kind: Count}
	searchNearest = QueryRequest{Kind: Search, Limit: 1, Embedding: 1, IsStrong: true}
	searchExact   = QueryRequest{Kind: Search, Limit: 1, Embedding: 1, IsStrong: true, IsExact: true}

	recordA = Record{ID: "a", Version: 1, Content: cheap}
	recordB = Record{ID: "b", Version: 1, Content: expensive, Distance: Distances{}.Compute(1, 2)}
)

// script builds a history with a lag bound of 5 s, in which each call takes 100 ms
// and follows the previous one.
type script struct {
	History
	now time.Duration
}

func (s *script) newCall(code Code) Call {
	s.now += 200 * time.Millisecond
	return Call{Start: s.now - 100*time.Millisecond, End: s.now, Code: code}
}

func (s *script) addWrite(write Write, code Code, version uint64, found bool) *Write {
	s.Writes = append(s.Writes, &write)
	s.addRetry(&write, code, version, found)
	return &write
}

func (s *script) addRetry(write *Write, code Code, version uint64, found bool) {
	write.Attempts = append(write.Attempts, Attempt{Call: s.newCall(code), Version: version, Found: found})
}

func (s *script) addCreate(id string, content Content) {
	s.addWrite(Write{Kind: Put, ID: id, Content: content}, "", 1, false)
}

func (s *script) addReprice(price int64, code Code, version uint64) *Write {
	return s.addWrite(Write{Kind: Patch, ID: "a", Parts: PricePart, Content: Content{Price: price}}, code, version, code == "")
}

func (s *script) addUpsert(code Code, version uint64, found bool) {
	s.addWrite(Write{Kind: Patch, IsUpsert: true, ID: "a", Parts: PricePart, Content: Content{Price: 20}}, code, version, found)
}

func (s *script) addDelete() { s.addWrite(Write{Kind: Delete, ID: "a"}, "", 5, true) }

func (s *script) addRead(record Record) {
	s.Reads = append(s.Reads, Read{Call: s.newCall(""), Records: []Record{record}})
}

func (s *script) newPage(hasCursor bool, records ...Record) Page {
	return Page{Call: s.newCall(""), Records: records, HasCursor: hasCursor}
}

func (s *script) addPages(request QueryRequest, pages ...Page) {
	s.Queries = append(s.Queries, Query{QueryRequest: request, Pages: pages})
}

func (s *script) addQuery(request QueryRequest, records ...Record) {
	s.addPages(request, s.newPage(false, records...))
}

func (s *script) addCount(count int) { s.addPages(countAll, Page{Call: s.newCall(""), Count: count}) }

func (s *script) addPurge() *Purge {
	s.Purges = append(s.Purges, &Purge{Call: s.newCall(""), Filter: Filter{ExpiresAt: 1}})
	return s.Purges[len(s.Purges)-1]
}

func (s *script) finishPurge(purge *Purge) { purge.DoneAt = s.newCall("").End }

func (s *script) passLagBound() { s.now += s.LagBound }

func newRepriced(price int64, version uint64) Record {
	return Record{ID: "a", Version: version, Content: Content{Price: price, Embedding: 1}}
}

// checkScript starts from a history in which "a" was created with the content cheap.
func checkScript(build func(*script)) []Violation {
	s := &script{History: History{LagBound: 5 * time.Second, MemoryLimit: 100}}
	s.addCreate("a", cheap)
	build(s)
	return Check(&s.History)
}

func TestValidHistoriesPass(t *testing.T) {
	for name, build := range map[string]func(*script){
		"unknown write is lost": func(s *script) { s.addReprice(20, OutcomeUnknown, 0); s.addRead(recordA) },
		"unknown write applies late": func(s *script) {
			s.addReprice(20, NoResponse, 0)
			s.addRead(recordA)
			s.addRead(newRepriced(20, 7))
		},
		"retry returns the result of an earlier attempt": func(s *script) {
			write := s.addReprice(20, OutcomeUnknown, 0)
			s.addRead(newRepriced(20, 2))
			s.addDelete()
			s.addRetry(write, "", 2, true)
			s.addRead(Record{ID: "a"})
		},
		"upsert keeps other parts": func(s *script) { s.addUpsert("", 2, true); s.addRead(newRepriced(20, 2)) },
		"unknown upsert re-creates": func(s *script) {
			s.addDelete()
			s.addUpsert(OutcomeUnknown, 0, false)
			s.addQuery(listStrong, Record{ID: "a", Version: 6, Content: Content{Price: 20}})
			s.addCount(1)
		},
		"unknown write explains a conflict": func(s *script) {
			s.addReprice(20, OutcomeUnknown, 0)
			s.addWrite(Write{Kind: Delete, ID: "a", IfVersion: new(uint64(1))}, VersionConflict, 0, false)
		},
		"concurrent writes apply in version order": func(s *script) {
			first := s.addReprice(20, "", 3)
			first.Attempts[0].End = s.addReprice(30, "", 2).Attempts[0].End
			s.addRead(newRepriced(20, 3))
		},
		"bounded query omits a recent create": func(s *script) { s.addQuery(listCheap); s.addCount(0); s.addCount(1) },
		"unknown delete explains an omission": func(s *script) {
			s.addWrite(Write{Kind: Delete, ID: "a"}, OutcomeUnknown, 0, false)
			s.addQuery(listStrong)
		},
		"unknown patch survives a later patch": func(s *script) {
			s.addReprice(900, OutcomeUnknown, 0)
			s.addWrite(Write{Kind: Patch, ID: "a", Parts: SellerPart, Content: Content{Seller: "s"}}, "", 9, true)
			s.passLagBound()
			s.addQuery(listCheap)
		},
		"graph search misses the nearest": func(s *script) { s.addCreate("b", expensive); s.addQuery(searchNearest, recordB) },
		"repriced record is on two pages": func(s *script) {
			first := s.newPage(true, recordA)
			s.addReprice(20, "", 2)
			s.addPages(listByPrice, first, s.newPage(true, newRepriced(20, 2)), s.newPage(false))
		},
		"purge spares a renewed record": func(s *script) {
			s.addCreate("b", expiring)
			purge := s.addPurge()
			s.addWrite(Write{Kind: Patch, ID: "b", Parts: ExpiresAtPart, Content: Content{ExpiresAt: 2}}, "", 2, true)
			s.finishPurge(purge)
			s.addRead(Record{ID: "b", Version: 2, Content: Content{Price: 10, ExpiresAt: 2}})
		},
		"many purges never end": func(s *script) {
			s.addCreate("b", expiring)
			for range 40 {
				s.addPurge().Code = NoResponse
			}
			s.addRead(Record{ID: "b", Version: 1, Content: expiring})
			s.addRead(Record{ID: "b"})
		},
		"purge deletes a record twice": func(s *script) {
			s.addCreate("b", expiring)
			purge := s.addPurge()
			s.addWrite(Write{Kind: Put, ID: "b", Content: expiring}, "", 3, false)
			s.finishPurge(purge)
			s.addRead(Record{ID: "b"})
			s.addQuery(listStrong, recordA)
		},
	} {
		t.Run(name, func(t *testing.T) { require.Empty(t, checkScript(build)) })
	}
}

var invalidHistories = map[Promise]map[string]func(*script){
	P1: {
		"acknowledged write is lost": func(s *script) { s.addRead(Record{ID: "a"}) },
		"read is stale":              func(s *script) { s.addReprice(20, "", 2); s.addRead(recordA) },
		"read has other content":     func(s *script) { s.addRead(newRepriced(20, 1)) },
		"refused write is applied":   func(s *script) { s.addReprice(20, Unavailable, 0); s.addRead(newRepriced(20, 2)) },
		"unknown write is undone": func(s *script) {
			s.addReprice(20, OutcomeUnknown, 0)
			s.addRead(newRepriced(20, 2))
			s.addRead(recordA)
		},
		"retry is applied again":       func(s *script) { s.addRetry(s.Writes[0], "", 2, true) },
		"version falls after a delete": func(s *script) { s.addDelete(); s.addCreate("a", cheap) },
		"patch re-creates":             func(s *script) { s.addDelete(); s.addReprice(20, "", 6) },
		"patch misses an existing id":  func(s *script) { s.addReprice(20, NotFound, 0) },
		"upsert does not create":       func(s *script) { s.addDelete(); s.addUpsert("", 6, false); s.addRead(Record{ID: "a"}) },
		"upsert erases other parts": func(s *script) {
			s.addUpsert("", 2, true)
			s.addRead(Record{ID: "a", Version: 2, Content: Content{Price: 20}})
		},
		"upsert restores deleted parts": func(s *script) {
			s.addDelete()
			s.addUpsert("", 6, false)
			s.addRead(newRepriced(20, 6))
		},
		"if_version of an absent record is accepted": func(s *script) {
			s.addWrite(Write{Kind: Delete, ID: "b", IfVersion: new(uint64(7))}, "", 8, false)
		},
		"wrong if_version is accepted": func(s *script) {
			s.addWrite(Write{Kind: Delete, ID: "a", IfVersion: new(uint64(7))}, "", 8, true)
		},
		"matching if_version is refused": func(s *script) {
			s.addWrite(Write{Kind: Put, ID: "a", IfVersion: new(uint64(1))}, VersionConflict, 0, false)
		},
		"purge leaves a match": func(s *script) {
			s.addCreate("b", expiring)
			s.finishPurge(s.addPurge())
			s.addRead(Record{ID: "b", Version: 1, Content: expiring})
		},
		"purge deletes a renewed record": func(s *script) {
			s.addCreate("b", expiring)
			s.addPurge()
			s.addWrite(Write{Kind: Patch, ID: "b", Parts: ExpiresAtPart, Content: Content{ExpiresAt: 2}}, "", 2, true)
			s.addRead(Record{ID: "b"})
		},
	},
	P2: {
		"bounded query omits an old create": func(s *script) { s.passLagBound(); s.addQuery(listCheap) },
		"strong query omits a create":       func(s *script) { s.addQuery(listStrong) },
		"pending edit hides a record":       func(s *script) { s.passLagBound(); s.addReprice(20, "", 2); s.addQuery(listCheap) },
		"count omits an old create":         func(s *script) { s.passLagBound(); s.addCount(0) },
		"search is short":                   func(s *script) { s.addQuery(searchNearest) },
		"exact search misses the nearest":   func(s *script) { s.addCreate("b", expensive); s.addQuery(searchExact, recordB) },
		"full page skips a record": func(s *script) {
			s.addCreate("b", expensive)
			s.addPages(listByPrice, s.newPage(true, recordB))
		},
		"paging ends early": func(s *script) {
			s.addCreate("b", expensive)
			s.addPages(listByPrice, s.newPage(true, recordA), s.newPage(false))
		},
		"serving replica lags": func(s *script) { s.Statuses = []Status{{MaxIndexLag: 6 * time.Second}} },
	},
	P3: {
		"deleted record is returned":   func(s *script) { s.addDelete(); s.addQuery(listCheap, recordA) },
		"stale version is returned":    func(s *script) { s.addReprice(900, "", 2); s.addQuery(listCheap, recordA) },
		"record does not match":        func(s *script) { s.addReprice(900, "", 2); s.addQuery(listCheap, newRepriced(900, 2)) },
		"content is not the version's": func(s *script) { s.addReprice(20, "", 2); s.addQuery(listCheap, newRepriced(10, 2)) },
		"record was never written":     func(s *script) { s.addQuery(listStrong, recordA, recordB) },
		"deleted record is counted":    func(s *script) { s.addDelete(); s.addCount(1) },
		"purged record is counted":     func(s *script) { s.addCreate("b", expiring); s.finishPurge(s.addPurge()); s.addCount(2) },
		"record is twice on a page":    func(s *script) { s.addQuery(listCheap, recordA, recordA) },
		"record is on two pages": func(s *script) {
			s.addPages(listByPrice, s.newPage(true, recordA), s.newPage(true, recordA))
		},
		"short page has a cursor": func(s *script) { s.addPages(listCheap, s.newPage(true, recordA)) },
		"distance is wrong": func(s *script) {
			s.addQuery(searchNearest, Record{ID: "a", Version: 1, Content: cheap, Distance: 0.01})
		},
		"order is wrong": func(s *script) {
			s.addCreate("b", expensive)
			s.addPages(listByPrice, s.newPage(true, recordB), s.newPage(true, recordA))
		},
	},
	P4: {
		"memory exceeds the limit":     func(s *script) { s.PeakMemory = map[string]int64{"n1": 101} },
		"code is undocumented":         func(s *script) { s.addReprice(20, Malformed, 0) },
		"overload has no retry delay":  func(s *script) { s.addReprice(20, Overloaded, 0) },
		"delete is refused for memory": func(s *script) { s.addWrite(Write{Kind: Delete, ID: "a"}, CapacityExceeded, 0, false) },
	},
	P5: {
		"verify is inconsistent": func(s *script) { s.Convergence = &Convergence{} },
		"counts differ":          func(s *script) { s.Convergence = &Convergence{IsConsistent: true, VerifiedCount: 1} },
		"tombstones remain":      func(s *script) { s.Convergence = &Convergence{IsConsistent: true, TombstoneCount: 1} },
		"final scan has a gap": func(s *script) {
			s.Convergence = &Convergence{IsConsistent: true, Start: s.now}
			s.addQuery(listStrong)
		},
	},
}

func TestInvalidHistoriesBreakOnlyTheirPromise(t *testing.T) {
	for promise, histories := range invalidHistories {
		for name, build := range histories {
			t.Run(string(promise)+"/"+name, func(t *testing.T) {
				var promises []Promise
				violations := checkScript(build)
				for _, violation := range violations {
					promises = append(promises, violation.Promise)
				}
				require.Equal(t, []Promise{promise}, slices.Compact(promises), "%v", violations)
			})
		}
	}
}

func TestSavedHistoryHasTheSameViolations(t *testing.T) {
	s := &script{}
	s.addCreate("a", cheap)
	invalidHistories[P1]["wrong if_version is accepted"](s)
	path := filepath.Join(t.TempDir(), "history.json")
	require.NoError(t, s.Save(path))
	loaded, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, &s.History, loaded)
	require.Len(t, Check(loaded), 1)
}

func TestEmbeddingIsIdentifiedOnlyIfExact(t *testing.T) {
	for _, embedding := range []Embedding{0, 1, 4821, MaxEmbedding} {
		require.Equal(t, embedding, identifyEmbedding(embedding.GenerateVector()))
	}
	damaged := Embedding(7).GenerateVector()
	damaged[40] += 1e-6
	require.EqualValues(t, corruptEmbedding, identifyEmbedding(damaged))
}
