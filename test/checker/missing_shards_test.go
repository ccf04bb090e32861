package checker

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each result omits "a", which is in the upper half of the hashes.
func TestMissingShardsAreChecked(t *testing.T) {
	listShards := func(s *script) {
		s.Statuses = append(s.Statuses, Status{Call: s.newCall(""), ShardIDs: []uint64{1, 2}})
	}
	startWithTwo := func(s *script) { s.InitialShardCount = 2 }
	split := func(s *script) { s.ChildRanges = map[uint64]HashRange{2: {1 << 63, math.MaxUint64}} }
	splitEarlier := func(s *script) { split(s); listShards(s) }
	for name, test := range map[string]struct {
		prepare       func(*script)
		missingShard  uint64
		isUnconfirmed bool
		expected      Promise
	}{
		"right shard":                  {startWithTwo, 2, false, ""},
		"wrong shard":                  {startWithTwo, 1, false, P2},
		"wrong unconfirmed shard":      {startWithTwo, 1, true, P2},
		"shard that never existed":     {startWithTwo, 3, false, P2},
		"child":                        {splitEarlier, 2, false, ""},
		"child with an unknown range":  {listShards, 2, false, ""},
		"parent of a concurrent split": {split, 1, false, ""},
		"parent of an earlier split":   {splitEarlier, 1, false, P2},
		"unconfirmed parent":           {splitEarlier, 1, true, ""},
	} {
		content := Content{Seller: "x"}
		sellers := []Facet{{Field: "seller", Limit: 1}}
		for _, query := range []Query{
			{listStrong, []Page{{}}},
			{countAll, []Page{{}}},
			{QueryRequest{Kind: Count, Facets: sellers}, []Page{{Count: 1, Facets: []FacetResult{{}}}}},
		} {
			requireFirstViolation(t, name, test.expected, func(s *script) {
				s.InitialShardCount = 1
				s.addWrite(Write{Kind: Put, ID: "a", Content: content}, "", 2, true)
				test.prepare(s)
				page := query.Pages[0]
				page.Call, page.MissingShards, page.IsUnconfirmed = s.newCall(""), []uint64{test.missingShard}, test.isUnconfirmed
				query.IsStrong, query.AllowsPartial = true, true
				s.addPages(query.QueryRequest, page)
			})
		}
	}
}

// Each result omits "a", which is in the upper half of the hashes, and lists a shard that may hold it.
func TestMissingRangesAreChecked(t *testing.T) {
	for missingRange, expected := range map[HashRange]Promise{{1 << 63, math.MaxUint64}: "", {0, 1<<63 - 1}: P2} {
		for _, shardID := range []uint64{1, 2} {
			for _, request := range []QueryRequest{listStrong, countAll} {
				requireFirstViolation(t, fmt.Sprint(missingRange, shardID), expected, func(s *script) {
					s.InitialShardCount = 1
					s.addWrite(Write{Kind: Put, ID: "a", Content: Content{Seller: "x"}}, "", 2, true)
					s.Statuses = append(s.Statuses, Status{Call: s.newCall(""), ShardIDs: []uint64{1, 2}})
					request.IsStrong, request.AllowsPartial = true, true
					s.addPages(request, Page{
						Call: s.newCall(""), MissingShards: []uint64{shardID}, MissingRanges: []HashRange{missingRange},
					})
				})
			}
		}
	}
}

func TestSplitsAreReadFromLogs(t *testing.T) {
	recorder := NewRecorder(1, 0, 0)
	recorder.RecordSplits(`msg="split a shard" shard=1 new_shard=2 new_range=8000000000000000-ffffffffffffffff
		msg="a split created a shard" shard=3 range=4000000000000000-7fffffffffffffff`)
	require.Equal(t, map[uint64]HashRange{2: {1 << 63, math.MaxUint64}, 3: {1 << 62, 1<<63 - 1}},
		recorder.GetHistory().ChildRanges)
}
