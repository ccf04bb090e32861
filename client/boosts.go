package client

import lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"

// NewFilterBoost multiplies the score of each match of filter by 1 + weight.
func NewFilterBoost(filter Filter, weight float64) *lagboundv1.Boost {
	return &lagboundv1.Boost{Filter: &lagboundv1.Filter{Conditions: filter}, Weight: &weight}
}

// NewDecayBoost multiplies a score by 1 + weight at origin. The gain halves with each halfLife of distance, which is
// in seconds for a timestamp.
func NewDecayBoost(field string, origin *lagboundv1.Value, halfLife, weight float64) *lagboundv1.Boost {
	return &lagboundv1.Boost{Decay: &lagboundv1.Decay{Field: field, Origin: origin, HalfLife: halfLife}, Weight: &weight}
}

// NewSaturateBoost multiplies a score by 1 + weight * v / (v + midpoint), where v is the positive value of field.
func NewSaturateBoost(field string, midpoint, weight float64) *lagboundv1.Boost {
	return &lagboundv1.Boost{Saturate: &lagboundv1.Saturate{Field: field, Midpoint: midpoint}, Weight: &weight}
}
