package fieldtype

import (
	"fmt"
	"math"
	"strings"

	"github.com/go-json-experiment/json"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/geo"
	"github.com/lagbound/lagbound/internal/base/record"
)

// GeoPoint is a latitude and a longitude. It is stored as a geo.Point.
var GeoPoint = &Type{
	description:   `a geo_point, such as {"lat": 52.52, "lon": 13.405}`,
	decodeMessage: decodeGeoPoint,
	EncodeMessage: func(value record.Value) *lagboundv1.Value { return NewGeoPoint(geo.Point(value.Int64).GetDegrees()) },
	ParseText:     parseGeoPoint,
	formatText:    formatGeoPoint,
}

// NewGeoPoint returns the message of a GeoPoint.
func NewGeoPoint(latitude, longitude float64) *lagboundv1.Value {
	return &lagboundv1.Value{Kind: &lagboundv1.Value_GeoPoint{GeoPoint: &lagboundv1.GeoPoint{Lat: latitude, Lon: longitude}}}
}

// DecodeDegrees validates the coordinates of a point.
func DecodeDegrees(latitude, longitude float64) (geo.Point, error) {
	if math.IsNaN(latitude) || math.Abs(latitude) > 90 {
		return 0, newError(".lat is %v, expected -90 to 90", latitude)
	}
	if math.IsNaN(longitude) || math.Abs(longitude) > 180 {
		return 0, newError(".lon is %v, expected -180 to 180", longitude)
	}
	return geo.NewPoint(latitude, longitude), nil
}

func decodeGeoPoint(message *lagboundv1.Value, _ []byte) (record.Value, error) {
	degrees := message.GetGeoPoint()
	if degrees == nil {
		return record.Value{}, errWrongType
	}
	point, err := DecodeDegrees(degrees.Lat, degrees.Lon)
	return record.NewInt64(int64(point)), err
}

// parseGeoPoint accepts the JSON form, and LAT,LON. It refuses an array, in which GeoJSON has the longitude first.
func parseGeoPoint(text string) (*lagboundv1.Value, error) {
	var object struct {
		Lat *float64 `json:"lat"`
		Lon *float64 `json:"lon"`
	}
	if json.Unmarshal([]byte(text), &object, json.RejectUnknownMembers(true)) == nil && object.Lat != nil && object.Lon != nil {
		return NewGeoPoint(*object.Lat, *object.Lon), nil
	}
	latitudeText, longitudeText, _ := strings.Cut(text, ",")
	latitude, latitudeErr := parseFloat64(strings.TrimSpace(latitudeText))
	longitude, longitudeErr := parseFloat64(strings.TrimSpace(longitudeText))
	if latitudeErr != nil || longitudeErr != nil {
		return nil, fmt.Errorf(` is %.64q, expected a geo_point: LAT,LON or {"lat": LAT, "lon": LON}`, text)
	}
	return NewGeoPoint(latitude.GetFloat64(), longitude.GetFloat64()), nil
}

func formatGeoPoint(message *lagboundv1.Value) string {
	point := message.GetGeoPoint()
	return `{"lat":` + formatFloat64(NewFloat64(point.GetLat())) + `,"lon":` + formatFloat64(NewFloat64(point.GetLon())) + "}"
}
