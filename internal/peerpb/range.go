// Package peerpb holds the messages and services that nodes use among
// themselves.
package peerpb

import "github.com/lagbound/lagbound/internal/record"

// MaxCandidateCount bounds the limit of a SearchRequest or QueryRequest.
const MaxCandidateCount = 32768

// MaxShardWriteBytes bounds the operations of a ShardWrite.
const MaxShardWriteBytes = 1 << 20

// NewRange returns keyRange as a message.
func NewRange(keyRange record.Range) *Range {
	return &Range{First: keyRange.First, Last: keyRange.Last}
}

// ToRange is the inverse of NewRange.
func (x *Range) ToRange() record.Range {
	return record.Range{First: x.GetFirst(), Last: x.GetLast()}
}
