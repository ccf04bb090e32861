package record

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/wire"
)

func encodeFields(values map[FieldID]Value) (fields Fields) {
	for _, id := range slices.Sorted(maps.Keys(values)) {
		fields = fields.Append(id, values[id])
	}
	return fields
}

func TestPatchMatchesAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	choices := []Value{{}, NewInt64(-1 << 63), NewInt64(7), NewKeyword(""), NewKeyword("shoes")}
	expected := map[FieldID]Value{}
	var actual Fields
	for range 2000 {
		patch := map[FieldID]Value{}
		for range random.IntN(4) {
			patch[FieldID(10*random.IntN(6))] = choices[random.IntN(len(choices))]
		}
		maps.Copy(expected, patch)
		maps.DeleteFunc(expected, func(_ FieldID, value Value) bool { return value.Type == Null })
		actual = Fields(nil).AppendPatched(actual, encodeFields(patch))
		require.Equal(t, encodeFields(expected), actual)
	}
}

func TestConditionsSurviveEncoding(t *testing.T) {
	absent, five, six := Value{}, NewInt64(5), NewInt64(6)
	for name, test := range map[string]struct {
		condition Condition
		expected  []Value
	}{
		"in":       {Condition{HasIn: true, In: []Value{five}}, []Value{five}},
		"empty in": {Condition{HasIn: true}, nil},
		"not_in":   {Condition{NotIn: []Value{five}}, []Value{absent, six}},
		"gt":       {Condition{Lower: Bound{Value: five}}, []Value{six}},
		"gte":      {Condition{Lower: Bound{five, true}}, []Value{five, six}},
		"lt":       {Condition{Upper: Bound{Value: six}}, []Value{five}},
		"lte":      {Condition{Upper: Bound{six, true}, NotIn: []Value{five}}, []Value{six}},
	} {
		test.condition.Field = 3
		filter, err := DecodeFilter(Filter{test.condition}.Encode())
		require.NoError(t, err)
		var matches []Value
		for _, value := range []Value{absent, five, six} {
			if filter.MatchesFields(Key{}, Fields(nil).AppendPatched(nil, Fields(nil).Append(3, value))) {
				matches = append(matches, value)
			}
		}
		require.Equal(t, test.expected, matches, name)
	}
}

func TestAbsentValuesSortLastInBothDirections(t *testing.T) {
	low, high, absent := Position{Value: NewKeyword("a")}, Position{Value: NewKeyword("b")}, Position{}
	positions := []Position{absent, high, low}
	require.Equal(t, []Position{low, high, absent}, slices.SortedFunc(slices.Values(positions), Order{HasField: true}.Compare))
	require.Equal(t, []Position{high, low, absent},
		slices.SortedFunc(slices.Values(positions), Order{HasField: true, Descending: true}.Compare))
}

func TestDivideAndComplementCoverAllKeys(t *testing.T) {
	for _, count := range []int{1, 2, 3, 60} {
		parts := FullRange.Divide(count)
		require.Empty(t, Complement(parts))
		for i, part := range parts {
			require.InDelta(t, 1/float64(count), part.Fraction(), 1e-9)
			require.Equal(t, []Range{part}, Complement(slices.Delete(slices.Clone(parts), i, i+1)))
		}
	}
}

func FuzzReadOperation(f *testing.F) {
	operation := Operation{
		Kind: Patch, Key: NewKey("a"), ID: []byte("a"), HasIfVersion: true, IfVersion: 9, ClearPayload: true,
		Embedding: Embedding{}.AppendValues([]float32{1}),
	}
	f.Add(operation.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoder := wire.NewDecoder(data)
		if decoded := ReadOperation(&decoder); decoder.Err() == nil {
			again := wire.NewDecoder(decoded.Append(nil))
			require.Equal(t, decoded, ReadOperation(&again))
		}
	})
}

func TestFingerprintIgnoresProtectEmbedding(t *testing.T) {
	put := Operation{Kind: Put, ID: []byte("a")}
	plain := put.Append(nil)
	put.ProtectEmbedding = true
	require.NotEqual(t, plain, put.Append(nil))
	require.Equal(t, ComputeFingerprint(plain), ComputeFingerprint(put.Append(nil)))
	put.Payload = []byte("1")
	require.NotEqual(t, ComputeFingerprint(plain), ComputeFingerprint(put.Append(nil)))
}
