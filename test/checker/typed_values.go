package checker

import (
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

// Flag is a bool that may be absent.
type Flag uint8

// The values of a Flag other than the absent one.
const (
	False Flag = 1 + iota
	True
)

// TypedValues holds the fields rating, promoted, listed_at and location. A zero value is absent.
type TypedValues struct {
	Rating   float64 `json:",omitempty"`
	Promoted Flag    `json:",omitempty"`
	// ListedAt is in microseconds since 1970.
	ListedAt int64    `json:",omitempty"`
	Location Location `json:",omitzero"`
}

// TypedFilter has the conditions on TypedValues. A zero field is no condition.
type TypedFilter struct {
	// MinRating and ListedSince are inclusive, and RatingBelow is exclusive.
	MinRating, RatingBelow float64  `json:",omitempty"`
	Promoted               Flag     `json:",omitempty"`
	ListedSince            int64    `json:",omitempty"`
	Center                 Location `json:",omitzero"`
	RadiusMeters           float64  `json:",omitempty"`
}

func (f *TypedFilter) matches(values *TypedValues) bool {
	return (f.MinRating == 0 || values.Rating != 0 && values.Rating >= f.MinRating) &&
		(f.RatingBelow == 0 || values.Rating != 0 && values.Rating < f.RatingBelow) &&
		(f.Promoted == 0 || values.Promoted == f.Promoted) &&
		(f.ListedSince == 0 || values.ListedAt != 0 && values.ListedAt >= f.ListedSince) &&
		(f.RadiusMeters == 0 || values.Location != Location{} && f.Center.measureMeters(values.Location) <= f.RadiusMeters)
}

func (f *TypedFilter) encode(addCondition func(isSet bool, name string, condition *lagboundv1.Condition)) {
	addCondition(f.MinRating != 0, "rating", client.AtLeast(f.MinRating))
	addCondition(f.RatingBelow != 0, "rating", client.LessThan(f.RatingBelow))
	addCondition(f.Promoted != 0, "promoted", client.Equal(f.Promoted == True))
	addCondition(f.ListedSince != 0, "listed_at", client.AtLeast(time.UnixMicro(f.ListedSince)))
	center := f.Center.encode().GetGeoPoint()
	addCondition(f.RadiusMeters != 0, "location", client.Within(center.Lat, center.Lon, f.RadiusMeters))
}

func decodeTypedValues(fields client.Fields) TypedValues {
	values := TypedValues{Rating: fields["rating"].GetFloat64(), Location: decodeLocation(fields["location"].GetGeoPoint())}
	if promoted := fields["promoted"]; promoted.GetBool() {
		values.Promoted = True
	} else if promoted != nil {
		values.Promoted = False
	}
	values.ListedAt = fields["listed_at"].GetTimestampMicros()
	return values
}
