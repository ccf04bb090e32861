// Package peerpb holds the messages and services that nodes use among
// themselves.
package peerpb

import "github.com/lagbound/lagbound/internal/base/record"

// NewRange returns keyRange as a message.
func NewRange(keyRange record.Range) *Range {
	return &Range{First: keyRange.First, Last: keyRange.Last}
}

// ToRange is the inverse of NewRange.
func (x *Range) ToRange() record.Range {
	return record.Range{First: x.GetFirst(), Last: x.GetLast()}
}
