package workload

import (
	"math"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

// The fields of listings with Config.HasSignals.
const (
	PromotedField  = "promoted"
	ListedAtField  = "listed_at"
	FavoritesField = "favorites"
	LocationField  = "location"
)

var signalTypes = map[string]string{
	PromotedField: "bool", ListedAtField: "timestamp", FavoritesField: "int64", LocationField: "geo_point",
}

const (
	promotedShare = 0.02
	// Listings are up to maxAgeSeconds older than latestListingTime, a Unix time.
	latestListingTime, maxAgeSeconds = 1_800_000_000, 30 * 86400
	// Listings are within cityMicrodegrees of one of cityCount points, whose shares follow Zipf's law.
	cityCount, cityMicrodegrees = 500, 200_000

	microdegreesPerDegree = 1e6
	earthRadiusMeters     = 6_371_008.8
)

// Location is a point in millionths of a degree.
type Location struct{ Latitude, Longitude int32 }

func (l Location) getDegrees() (latitude, longitude float64) {
	return float64(l.Latitude) / microdegreesPerDegree, float64(l.Longitude) / microdegreesPerDegree
}

func (l Location) toProto() *lagboundv1.Value { return client.GeoPoint(l.getDegrees()) }

// measureMeters applies the haversine formula, independently of the server's code.
func (l Location) measureMeters(other Location) float64 {
	const radians = math.Pi / 180 / microdegreesPerDegree
	north := math.Sin(float64(other.Latitude-l.Latitude) * radians / 2)
	east := math.Sin(float64(other.Longitude-l.Longitude) * radians / 2)
	cosines := math.Cos(float64(l.Latitude)*radians) * math.Cos(float64(other.Latitude)*radians)
	return 2 * earthRadiusMeters * math.Asin(math.Sqrt(north*north+cosines*east*east))
}

// Circle restricts the location. The zero value does not restrict.
type Circle struct {
	Center       Location
	RadiusMeters float64
}

func (c Circle) contains(location Location) bool {
	return c == Circle{} || c.Center.measureMeters(location) <= c.RadiusMeters
}

func (c Circle) toProto() *lagboundv1.Condition {
	latitude, longitude := c.Center.getDegrees()
	return client.Within(latitude, longitude, c.RadiusMeters)
}

// Signals holds the fields that boosts and orders read. The zero value stands for their absence.
type Signals struct {
	IsPromoted bool
	// ListedAt is a Unix time in microseconds.
	ListedAt, Favorites int64
	Location            Location
}

// AddSignalFields declares the fields of Signals in schema, which already has fields.
func AddSignalFields(schema *lagboundv1.Schema) {
	for name, fieldType := range signalTypes {
		schema.Fields[name] = fieldType
	}
}

// DeclaresSignals reports whether a schema's fieldTypes include the fields of Signals.
func DeclaresSignals(fieldTypes map[string]string) bool {
	for name, fieldType := range signalTypes {
		if fieldTypes[name] != fieldType {
			return false
		}
	}
	return true
}

// computeSignals draws a uniform age, a Pareto-distributed number of favorites and a location in Europe.
func computeSignals(source stream) Signals {
	city := stream(ComputeZipfRank(source.nextUniform(), cityCount)).deriveStream(signalsLabel)
	drawCoordinate := func(minDegrees, maxDegrees float64) int32 {
		center := (minDegrees + (maxDegrees-minDegrees)*city.nextUniform()) * microdegreesPerDegree
		return int32(center + cityMicrodegrees*(source.nextUniform()-source.nextUniform()))
	}
	return Signals{
		IsPromoted: source.nextUniform() < promotedShare,
		ListedAt:   1e6 * (latestListingTime - int64(source.nextUniform()*maxAgeSeconds)),
		Favorites:  int64(3/(1-source.nextUniform()) - 3),
		Location:   Location{drawCoordinate(40, 58), drawCoordinate(-5, 25)},
	}
}

func decodeSignals(values map[string]*lagboundv1.Value) Signals {
	point := values[LocationField].GetGeoPoint()
	return Signals{
		IsPromoted: values[PromotedField].GetBool(),
		ListedAt:   values[ListedAtField].GetTimestampMicros(),
		Favorites:  values[FavoritesField].GetInt64(),
		Location: Location{
			int32(math.Round(point.GetLat() * microdegreesPerDegree)), int32(math.Round(point.GetLon() * microdegreesPerDegree)),
		},
	}
}

func (s Signals) addValues(values map[string]*lagboundv1.Value) map[string]*lagboundv1.Value {
	if s != (Signals{}) {
		values[PromotedField], values[FavoritesField] = client.Bool(s.IsPromoted), client.Int64(s.Favorites)
		values[ListedAtField] = &lagboundv1.Value{Kind: &lagboundv1.Value_TimestampMicros{TimestampMicros: s.ListedAt}}
		values[LocationField] = s.Location.toProto()
	}
	return values
}
