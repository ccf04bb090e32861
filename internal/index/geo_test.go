package index

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/geo"
	"github.com/lagbound/lagbound/internal/base/record"
)

// locationField holds points here, because an index sees only the physical type.
const locationField = expiresField

// generatePoint returns a point near a pole, the antimeridian or a city.
func generatePoint(random *rand.Rand) geo.Point {
	center := [][2]float64{{90, 0}, {-89.9, 100}, {-16.8, 180}, {0, 0}, {52.52, 13.405}}[random.IntN(5)]
	spread := math.Pow(10, 2-7*random.Float64())
	return geo.NewPoint(max(-90, min(90, center[0]+spread*random.NormFloat64())),
		math.Remainder(center[1]+spread*random.NormFloat64(), 360))
}

func newCircleCondition(center geo.Point, radiusMeters float64) record.Condition {
	return record.Condition{Field: locationField, Within: new(geo.NewCircle(center, radiusMeters))}
}

func TestCirclesAndDistanceOrdersMatchTheModel(t *testing.T) {
	config := newConfig(t, 4, 64<<20)
	x, m := newIndex(t, config), newModel(1, config.Schema, 6000)
	changes := make([]Change, m.keyCount)
	for i := range changes {
		change := Change{Key: getKey(i), Version: 1, EmbeddingChanged: true}
		if i%10 > 0 {
			change.Fields = change.Fields.Append(locationField, record.NewInt64(int64(generatePoint(m.Rand))))
		}
		change.Fields = change.Fields.Append(priceField, record.NewInt64(m.Int64N(4)))
		changes[i], m.rows[change.Key] = change, change
	}
	require.NoError(t, x.Apply(changes))
	generateCircle := func() record.Condition {
		return newCircleCondition(generatePoint(m.Rand), math.Pow(10, 7.5*m.Float64()))
	}
	for range 60 {
		price := newRangeCondition(priceField, 0, 2)
		scope := []Scope{
			fullScope, newScope(generateCircle()), newScope(generateCircle(), price),
			newScope(record.Condition{
				Field: record.OrField, Alternatives: []record.Filter{{generateCircle()}, {generateCircle(), price}},
			}),
		}[m.IntN(4)]
		matches := m.getMatches(scope)
		count, err := x.Count(t.Context(), scope)
		require.NoError(t, err)
		require.Equal(t, len(matches), count)

		order := record.Order{HasField: true, Field: locationField, Near: new(generatePoint(m.Rand)), Descending: m.IntN(4) == 0}
		if byPrice := (record.Order{HasField: true, Field: priceField}); m.IntN(3) == 0 {
			byPrice.TieBreakers = []record.Order{order}
			order = byPrice
		} else if m.IntN(2) == 0 {
			order.TieBreakers = []record.Order{byPrice}
		}
		m.requireSamePagesInOrder(t, x, scope, slices.Clone(matches), order)
	}
}

// generatePointChanges returns points that are uniform in a square of 10 degrees.
func generatePointChanges(rowCount int) []Change {
	changes, random := make([]Change, rowCount), rand.New(rand.NewPCG(1, 2))
	for i := range changes {
		point := record.NewInt64(int64(geo.NewPoint(45+10*random.Float64(), 5+10*random.Float64())))
		changes[i] = Change{Key: getKey(i), Version: 1, Fields: record.Fields(nil).Append(locationField, point)}
	}
	return changes
}

func newPointIndex(t testing.TB, rowCount int) *Index {
	x := newIndex(t, newConfig(t, 4, 1<<30))
	for batch := range slices.Chunk(generatePointChanges(rowCount), 1000) {
		require.NoError(t, x.Apply(batch))
	}
	return x
}

func TestSmallCircleIsReadFromTheOrderedIndex(t *testing.T) {
	const rowCount = 100_000
	x, scope := newPointIndex(t, rowCount), newScope(newCircleCondition(geo.NewPoint(50, 10), 5000))
	reader, err := x.rows.OpenReader(t.Context(), &scope, 0)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, reader.Begin(scope, func() error {
		reader.Matcher.Estimate()
		plan := reader.PlanCollection()
		require.NotNil(t, plan.Walk)
		require.Less(t, plan.Walk.Length, rowCount/25)
		return nil
	}))
}

// The index is large enough for the walks of circles to cost less than a scan.
func TestNearestPagesEqualThoseOfAFullSort(t *testing.T) {
	x, random := newPointIndex(t, 60_000), rand.New(rand.NewPCG(5, 6))
	for range 6 {
		center := geo.NewPoint(44.5+11*random.Float64(), 4.5+11*random.Float64())
		request := QueryRequest{Scope: fullScope, Order: record.Order{HasField: true, Field: locationField, Near: &center}}
		var expected []record.Position
		for _, change := range generatePointChanges(60_000) {
			expected = append(expected, request.Order.GetPosition(change.Key, change.Fields))
		}
		slices.SortFunc(expected, request.Order.Compare)
		for range 12 {
			request.Limit = 1 << random.IntN(8)
			page, err := x.Query(t.Context(), request)
			require.NoError(t, err)
			require.Equal(t, expected[:request.Limit], page)
			request.After, expected = &page[len(page)-1], expected[len(page):]
		}
	}
}

func BenchmarkGeoQueries(b *testing.B) {
	x, center := newPointIndex(b, 1_000_000), geo.NewPoint(50, 10)
	for _, radiusMeters := range []float64{1000, 10_000, 100_000, 1_000_000} {
		b.Run(fmt.Sprintf("count/%.0fm", radiusMeters), func(b *testing.B) {
			for b.Loop() {
				_, err := x.Count(b.Context(), newScope(newCircleCondition(center, radiusMeters)))
				require.NoError(b, err)
			}
		})
	}
	b.Run("nearest", func(b *testing.B) {
		request := QueryRequest{
			Scope: fullScope, Order: record.Order{HasField: true, Field: locationField, Near: &center}, Limit: 48,
		}
		for b.Loop() {
			_, err := x.Query(b.Context(), request)
			require.NoError(b, err)
		}
	})
}
