package jsonapi

import (
	"math"
	"slices"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

var (
	pointKeys  = []string{"lat", "lon"}
	circleKeys = []string{"lat", "lon", "radius_meters"}
)

// readNumbers reads an object that has a number for each of keys, and returns them in the order of keys.
func (d *decoder) readNumbers(keys []string) ([]float64, error) {
	// JSON has no NaN.
	numbers := slices.Repeat([]float64{math.NaN()}, len(keys))
	err := d.readObject(keys, func(key string) (err error) {
		numbers[slices.Index(keys, key)], err = d.readFloat64()
		return err
	})
	if err != nil {
		return numbers, err
	}
	if index := slices.IndexFunc(numbers, math.IsNaN); index >= 0 {
		return numbers, d.newError(" is an object without %s, expected a number for each of: %s",
			keys[index], strings.Join(keys, ", "))
	}
	return numbers, d.charge(valueHeapBytes)
}

func (d *decoder) readGeoPoint() (*lagboundv1.GeoPoint, error) {
	numbers, err := d.readNumbers(pointKeys)
	return &lagboundv1.GeoPoint{Lat: numbers[0], Lon: numbers[1]}, err
}

func (d *decoder) readCircle() (*lagboundv1.Circle, error) {
	numbers, err := d.readNumbers(circleKeys)
	return &lagboundv1.Circle{Lat: numbers[0], Lon: numbers[1], RadiusMeters: numbers[2]}, err
}

// readValueOrPoint is readValue, and also reads an object as a geo_point.
func (d *decoder) readValueOrPoint() (*lagboundv1.Value, error) {
	if d.tokens.PeekKind() != '{' {
		return d.readValue()
	}
	point, err := d.readGeoPoint()
	if err != nil {
		return nil, err
	}
	return &lagboundv1.Value{Kind: &lagboundv1.Value_GeoPoint{GeoPoint: point}}, d.charge(valueHeapBytes)
}
