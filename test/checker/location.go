package checker

import (
	"math"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

const microdegreesPerDegree, earthRadiusMeters = 1e6, 6_371_008.8

// Location is a point in millionths of a degree. The zero value is absent.
type Location struct{ Latitude, Longitude int32 }

func decodeLocation(point *lagboundv1.GeoPoint) Location {
	return Location{
		int32(math.Round(point.GetLat() * microdegreesPerDegree)), int32(math.Round(point.GetLon() * microdegreesPerDegree)),
	}
}

func (l Location) encode() *lagboundv1.Value {
	return client.GeoPoint(float64(l.Latitude)/microdegreesPerDegree, float64(l.Longitude)/microdegreesPerDegree)
}

func (l Location) computeUnitVector() [3]float64 {
	const radians = math.Pi / 180 / microdegreesPerDegree
	z, radius := math.Sincos(float64(l.Latitude) * radians)
	y, x := math.Sincos(float64(l.Longitude) * radians)
	return [3]float64{radius * x, radius * y, z}
}

// measureMeters derives the distance from the chord between the points, whereas the server uses haversines.
func (l Location) measureMeters(other Location) float64 {
	a, b := l.computeUnitVector(), other.computeUnitVector()
	return 2 * earthRadiusMeters * math.Asin(math.Hypot(math.Hypot(a[0]-b[0], a[1]-b[1]), a[2]-b[2])/2)
}
