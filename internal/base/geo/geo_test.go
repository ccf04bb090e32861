package geo

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// generatePoint favors the poles and the antimeridian.
func generatePoint(random *rand.Rand) Point {
	generateDegrees := func(limit float64) float64 {
		offset := []float64{0, math.Pow(10, 1-8*random.Float64()), limit * random.Float64()}[random.IntN(3)]
		return (limit - offset) * float64(2*random.IntN(2)-1)
	}
	return NewPoint(generateDegrees(90), generateDegrees(180))
}

// measureMetersByVectors uses the cross and dot products, which are accurate at every angle.
func measureMetersByVectors(a, b Point) float64 {
	convertToVector := func(point Point) (x, y, z float64) {
		latitude, longitude := point.GetDegrees()
		latitude, longitude = latitude*math.Pi/180, longitude*math.Pi/180
		return math.Cos(latitude) * math.Cos(longitude), math.Cos(latitude) * math.Sin(longitude), math.Sin(latitude)
	}
	ax, ay, az := convertToVector(a)
	bx, by, bz := convertToVector(b)
	cross := math.Hypot(math.Hypot(ay*bz-az*by, az*bx-ax*bz), ax*by-ay*bx)
	return EarthRadiusMeters * math.Atan2(cross, ax*bx+ay*by+az*bz)
}

func TestPointsKeepSixDecimalPlaces(t *testing.T) {
	for input, expected := range map[[2]float64][2]float64{
		{52.52, 13.405}: {52.52, 13.405}, {-90, -180}: {-90, -180}, {90, 180}: {90, 180},
		{1.23456789, -1.23456749}: {1.234568, -1.234567}, {-1e-7, 1e-6}: {0, 1e-6},
	} {
		latitude, longitude := NewPoint(input[0], input[1]).GetDegrees()
		require.Equal(t, expected, [2]float64{latitude, longitude})
	}
}

func TestDistancesMatchTheVectorFormula(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		a, b := generatePoint(random), generatePoint(random)
		expected, tolerance := measureMetersByVectors(a, b), 1e-5
		if expected > 20_000_000 {
			// The haversine is flat at the antipode.
			tolerance = 0.5
		}
		require.InDelta(t, expected, a.MeasureMeters(b), tolerance, "points %d and %d", a, b)
	}
	require.Zero(t, NewPoint(0, 180).MeasureMeters(NewPoint(0, -180)))
	require.Zero(t, NewPoint(90, 10).MeasureMeters(NewPoint(90, -77)))
}

// computeDestination returns the point at an angle and a bearing from center, both in radians.
func computeDestination(center Point, angle, bearing float64) Point {
	latitude, longitude := center.GetDegrees()
	sine, cosine := math.Sincos(latitude * math.Pi / 180)
	x := cosine*math.Cos(angle) - sine*math.Sin(angle)*math.Cos(bearing)
	y := math.Sin(angle) * math.Sin(bearing)
	z := sine*math.Cos(angle) + cosine*math.Sin(angle)*math.Cos(bearing)
	return NewPoint(math.Atan2(z, math.Hypot(x, y))*180/math.Pi, math.Remainder(longitude+math.Atan2(y, x)*180/math.Pi, 360))
}

func TestBoxAndRangesContainTheBoundaryOfTheirCircle(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 30_000 {
		center, point := generatePoint(random), generatePoint(random)
		if random.IntN(3) > 0 {
			bearing := []float64{random.Float64() * 4, float64(random.IntN(4))}[random.IntN(2)] * math.Pi / 2
			point = computeDestination(center, math.Pi*math.Pow(10, -8*random.Float64()), bearing)
		}
		box := NewBox(Circle{center, center.ComputeHaversine(point)})
		ranges := box.ListRanges()
		isCovered := slices.ContainsFunc(ranges, func(r Range) bool { return r.First <= point && point <= r.Last })
		if !box.Contains(point) || !isCovered || len(ranges) > maxCellCount {
			t.Fatalf("box %+v with ranges %v, expected it to contain point %d", box, ranges, point)
		}
		for i := 1; i < len(ranges); i++ {
			require.Less(t, ranges[i-1].Last, ranges[i].First)
		}
	}
}

func BenchmarkCircleContains(b *testing.B) {
	circle, point := NewCircle(NewPoint(52.52, 13.405), 1000), NewPoint(52.5, 13.4)
	for b.Loop() {
		point++
		circle.Contains(point)
	}
}
