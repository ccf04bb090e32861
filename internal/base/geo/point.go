// Package geo stores points of a sphere as integers, measures distances, and covers circles with integer ranges.
package geo

import "math"

const (
	// EarthRadiusMeters is the radius of the sphere.
	EarthRadiusMeters = 6_371_008.8

	// Coordinates are in microdegrees.
	microdegreesPerDegree = 1e6
	rightAngle            = 90_000_000
	straightAngle         = 2 * rightAngle
	fullAngle             = 4 * rightAngle
	radiansPerMicrodegree = math.Pi / straightAngle
)

// Point is a position in Z-order. Its even bits hold the microdegrees east of longitude -180, and its odd bits the
// microdegrees north of latitude -90. An aligned square of coordinates is therefore one range of points.
type Point int64

// NewPoint rounds a latitude from -90 to 90 and a longitude from -180 to 180 to microdegrees.
func NewPoint(latitude, longitude float64) Point {
	return interleaveCoordinates(
		int64(math.Round(latitude*microdegreesPerDegree))+rightAngle,
		int64(math.Round(longitude*microdegreesPerDegree))+straightAngle)
}

// GetDegrees returns the coordinates of p.
func (p Point) GetDegrees() (latitude, longitude float64) {
	north, east := p.getCoordinates()
	return float64(north-rightAngle) / microdegreesPerDegree, float64(east-straightAngle) / microdegreesPerDegree
}

func interleaveCoordinates(north, east int64) Point {
	return Point(spreadBits(north)<<1 | spreadBits(east))
}

// getCoordinates returns valid coordinates for every integer.
func (p Point) getCoordinates() (north, east int64) {
	return min(gatherEvenBits(int64(p)>>1), straightAngle), min(gatherEvenBits(int64(p)), fullAngle)
}

func spreadBits(x int64) int64 {
	x = (x | x<<16) & 0x0000_ffff_0000_ffff
	x = (x | x<<8) & 0x00ff_00ff_00ff_00ff
	x = (x | x<<4) & 0x0f0f_0f0f_0f0f_0f0f
	x = (x | x<<2) & 0x3333_3333_3333_3333
	return (x | x<<1) & 0x5555_5555_5555_5555
}

func gatherEvenBits(x int64) int64 {
	x &= 0x5555_5555_5555_5555
	x = (x | x>>1) & 0x3333_3333_3333_3333
	x = (x | x>>2) & 0x0f0f_0f0f_0f0f_0f0f
	x = (x | x>>4) & 0x00ff_00ff_00ff_00ff
	x = (x | x>>8) & 0x0000_ffff_0000_ffff
	return (x | x>>16) & 0xffff_ffff
}

// ComputeHaversine returns the squared sine of half the angle between p and other, which rises with their distance.
//
// Replicas and cursors compare the result, so it is equal on every architecture: each product that is added is
// converted to float64, which forbids a fused multiply-add, and math.Sin is not used.
func (p Point) ComputeHaversine(other Point) float64 {
	north, east := p.getCoordinates()
	otherNorth, otherEast := other.getCoordinates()
	// The sine of a colatitude is the cosine of the latitude, and exactly 0 at the poles.
	northSine, eastSine, cosine, otherCosine := computeSines(
		convertToRadians(north-otherNorth)/2, convertToRadians(measureLongitudeDifference(east, otherEast))/2,
		convertToRadians(measureColatitude(north)), convertToRadians(measureColatitude(otherNorth)))
	return min(1, float64(northSine*northSine)+float64(cosine*otherCosine*eastSine*eastSine))
}

// MeasureMeters returns the great-circle distance between p and other.
func (p Point) MeasureMeters(other Point) float64 {
	return convertHaversineToRadians(p.ComputeHaversine(other)) * EarthRadiusMeters
}

func convertHaversineToRadians(haversine float64) float64 { return 2 * math.Asin(math.Sqrt(haversine)) }

// measureLongitudeDifference returns 0 to straightAngle.
func measureLongitudeDifference(east, otherEast int64) int64 {
	difference := max(east-otherEast, otherEast-east)
	return min(difference, fullAngle-difference)
}

// measureColatitude returns the angle to the nearer pole.
func measureColatitude(north int64) int64 { return min(north, straightAngle-north) }

func convertToRadians(microdegrees int64) float64 {
	return float64(microdegrees) * radiansPerMicrodegree
}

// sineCoefficients is the Taylor series from x^21 down to x. The next term is below 10^-17 at pi/2.
var sineCoefficients = [...]float64{
	1.0 / 51090942171709440000, -1.0 / 121645100408832000, 1.0 / 355687428096000, -1.0 / 1307674368000,
	1.0 / 6227020800, -1.0 / 39916800, 1.0 / 362880, -1.0 / 5040, 1.0 / 120, -1.0 / 6, 1,
}

// computeSines takes radians from -pi/2 to pi/2. It evaluates four series together, so that their latencies overlap.
func computeSines(a, b, c, d float64) (sineA, sineB, sineC, sineD float64) {
	squareA, squareB, squareC, squareD := a*a, b*b, c*c, d*d
	for _, coefficient := range &sineCoefficients {
		sineA, sineB = float64(sineA*squareA)+coefficient, float64(sineB*squareB)+coefficient
		sineC, sineD = float64(sineC*squareC)+coefficient, float64(sineD*squareD)+coefficient
	}
	return sineA * a, sineB * b, sineC * c, sineD * d
}
