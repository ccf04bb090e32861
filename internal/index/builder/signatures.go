package builder

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/lagbound/lagbound/internal/base/record"
)

// maxSignatureCount signatures are tested faster than a change is decoded.
const maxSignatureCount = 16

// selectBits returns up to three bits above offsetBits that depend on hash.
func selectBits(hash uint64) (signature uint64) {
	for range 3 {
		var bit uint64
		bit, hash = bits.Mul64(hash, 64-offsetBits)
		signature |= 1 << (offsetBits + bit)
	}
	return signature
}

// computeSignature returns the bits of an integer, or of each keyword of value.
func computeSignature(value record.Value) (signature uint64) {
	if value.Type == record.Int64 {
		return selectBits(uint64(value.Int64) * 0x9e3779b97f4a7c15)
	}
	for keyword := range value.Keywords() {
		signature |= selectBits(xxhash.Sum64(keyword))
	}
	return signature
}

// listSignatures returns signatures of which every change that matches filter includes one.
func listSignatures(filter record.Filter) []uint64 {
	if signatures, ok := appendSignatures(nil, filter); ok {
		return signatures
	}
	return []uint64{0}
}

// appendSignatures appends the signatures of the first condition of filter that has few, or reports false.
func appendSignatures(signatures []uint64, filter record.Filter) (_ []uint64, ok bool) {
	for i := range filter {
		switch condition := &filter[i]; {
		case condition.Field == record.KeyField:
		case condition.Field == record.OrField:
			union, hasAll := signatures, true
			for j := 0; hasAll && j < len(condition.Alternatives); j++ {
				union, hasAll = appendSignatures(union, condition.Alternatives[j])
			}
			if hasAll {
				return union, true
			}
		case len(condition.All) > 0:
			var required uint64
			for _, value := range condition.All {
				required |= computeSignature(value)
			}
			return append(signatures, required), true
		case condition.HasIn && len(signatures)+len(condition.In) <= maxSignatureCount:
			for _, value := range condition.In {
				signatures = append(signatures, computeSignature(value))
			}
			return signatures, true
		}
	}
	return nil, false
}
