package rowtable

import (
	"cmp"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

func TestInsertKeepsTheSameItemsAsAdd(t *testing.T) {
	type item struct{ rank, key uint8 }
	random := rand.New(rand.NewPCG(1, 1))
	for limit := 1; limit < 80; limit++ {
		added := TopN[item]{
			Limit: limit, Compare: func(a, b item) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.key, b.key)) },
			GetKey: func(i item) record.Key { return record.Key{i.key} }, GetRank: func(i item) uint64 { return uint64(i.rank) },
		}
		inserted := added
		for range 1000 {
			offered := item{uint8(random.Uint32()), uint8(random.IntN(100))}
			if added.Add(offered); inserted.Accepts(offered) {
				inserted.Insert(offered)
				inserted.CompactIfFillable()
			}
		}
		require.Equal(t, added.Compact(), inserted.Compact(), "limit=%d", limit)
	}
}
