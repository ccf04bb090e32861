package builder

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

func TestSignaturesExcludeNoMatch(t *testing.T) {
	key, keywords := record.NewKey("a"), []record.Value{record.NewKeyword("a1"), record.NewKeyword("b2")}
	hasKey := record.Filter{{Field: record.KeyField, HasIn: true, In: []record.Value{record.NewKeyValue(key)}}}
	hasAny, hasAll := record.Filter{{Field: 1, HasIn: true, In: keywords}}, record.Filter{{Field: 1, All: keywords}}
	hasNumber := record.Filter{{HasIn: true, In: []record.Value{record.NewInt64(7)}}}
	for _, test := range []struct {
		filter      record.Filter
		isSelective bool
	}{
		{hasKey, false}, {hasAny, true}, {hasAll, true},
		{record.Filter{{Field: record.OrField, Alternatives: []record.Filter{hasAll, hasNumber}}}, true},
		{record.Filter{{Field: record.OrField, Alternatives: []record.Filter{hasAll, hasKey}}}, false},
		{record.Filter{{Field: record.OrField, Alternatives: []record.Filter{hasAll, hasKey}}, hasAny[0]}, true},
	} {
		signatures, passedCount := listSignatures(test.filter), 0
		for i := range 1000 {
			number, list := record.NewInt64(int64(i)), record.NewKeywordList(fmt.Sprint("a", i%29), fmt.Sprint("b", i%31))
			signature := computeSignature(number) | computeSignature(list)
			passes := slices.ContainsFunc(signatures, func(required uint64) bool { return required&^signature == 0 })
			require.True(t, passes || !test.filter.MatchesFields(key, record.Fields{}.Append(0, number).Append(1, list)))
			if passes {
				passedCount++
			}
		}
		require.Equal(t, test.isSelective, passedCount < 300, "filter %+v", test.filter)
	}
}
