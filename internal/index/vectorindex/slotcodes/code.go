package slotcodes

import (
	"fmt"
	"math"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/base/vector/shortcode"
)

// Code is a code in the present format of its table, with the scratch memory that computes it.
type Code struct {
	int8Code  vector.Code
	short     shortcode.Code
	shortHash uint32
	// scratch is allocated for 4-bit codes only, to keep a batch of int8 codes compact.
	scratch *scratch
}

type scratch struct {
	point  shortcode.Point
	values []float32
}

func (t *Table) getScratch(code *Code) *scratch {
	if code.scratch == nil {
		code.scratch = &scratch{values: make([]float32, t.dimensions)}
	}
	return code.scratch
}

// Encoder encodes new embeddings on one goroutine.
type Encoder struct {
	table   *Table
	voter   *vector.Voter
	scratch shortcode.Point
}

// NewEncoder returns an encoder without previous embeddings.
func (t *Table) NewEncoder() *Encoder { return &Encoder{table: t, voter: t.int8Codes.NewVoter()} }

// Encode stores the code of embedding in code, which must not come from GetCode. It returns the argument of CountVote.
func (e *Encoder) Encode(code *Code, embedding []float32) (hasVoted bool, err error) {
	t := e.table
	if t.short == nil {
		return e.voter.Encode(&code.int8Code, embedding)
	}
	if err := t.validateEmbedding(embedding); err != nil {
		return false, err
	}
	t.short.SetPoint(&e.scratch, embedding)
	t.short.Encode(&code.short, &e.scratch, t.short.FindAnchor(&e.scratch))
	code.shortHash = hashEmbedding(embedding)
	return false, nil
}

func (t *Table) validateEmbedding(embedding []float32) error {
	if len(embedding) != t.dimensions {
		return fmt.Errorf("embedding has %d dimensions, expected %d", len(embedding), t.dimensions)
	}
	if largest := vector.FindLargestMagnitude(embedding); !(largest <= math.MaxFloat32) {
		return fmt.Errorf("embedding contains %v, expected finite values", largest)
	}
	return nil
}

// hashEmbedding does not depend on the anchors, which differ between nodes.
func hashEmbedding(embedding []float32) uint32 {
	return uint32(xxhash.Sum64(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(embedding))), 4*len(embedding))))
}

// CountVote is vector.CodeTable.CountVote.
func (t *Table) CountVote(embedding []float32, hasVoted bool) (isElected bool) {
	return t.int8Codes.CountVote(embedding, hasVoted)
}

// ComputeHash returns a hash that is the same for equal embeddings on every node whose table has the same format.
func (t *Table) ComputeHash(code *Code) uint32 {
	if t.short != nil {
		return code.shortHash
	}
	return t.int8Codes.ComputeHash(&code.int8Code)
}

// ComputeSlotHash returns the hash of the code of slot.
func (t *Table) ComputeSlotHash(slot uint32) uint32 {
	if t.short != nil {
		return t.short.hashes.Items[slot]
	}
	return t.int8Codes.ComputeSlotHash(slot)
}

// Equal reports whether two codes of one format are identical.
func (c *Code) Equal(other *Code) bool {
	return c.int8Code.Equal(&other.int8Code) && c.short.Equal(&other.short)
}

// GetCode returns the code of slot, which aliases the table's memory.
func (t *Table) GetCode(slot uint32) Code {
	if t.short != nil {
		return Code{short: t.short.GetCode(slot), shortHash: t.short.hashes.Items[slot]}
	}
	return Code{int8Code: t.int8Codes.GetCode(slot)}
}

// SetCode copies code into slot.
func (t *Table) SetCode(slot uint32, code *Code) {
	if t.short != nil {
		t.short.storeCode(slot, code)
	} else {
		t.int8Codes.SetCode(slot, &code.int8Code)
	}
}

// HasEmbedding reports whether slot holds a code of embedding. It overwrites buffer.
func (t *Table) HasEmbedding(slot uint32, embedding []float32, buffer *Code) bool {
	if t.short == nil {
		return t.int8Codes.HasEmbedding(slot, embedding, &buffer.int8Code)
	}
	stored, hash := t.short.GetCode(slot), t.short.hashes.Items[slot]
	if stored.IsRounded() {
		if !t.int8Codes.FindCodeByHash(&buffer.int8Code, embedding, hash) {
			return false
		}
		t.setRoundedPoint(t.short, t.getScratch(buffer), &buffer.int8Code)
	} else {
		if len(embedding) != t.dimensions || hashEmbedding(embedding) != hash {
			return false
		}
		t.short.SetPoint(&t.getScratch(buffer).point, embedding)
	}
	t.short.Encode(&buffer.short, &buffer.scratch.point, stored.GetAnchorID())
	return stored.Equal(&buffer.short)
}
