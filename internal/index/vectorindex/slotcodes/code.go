package slotcodes

import (
	"fmt"
	"math"
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/base/vector/shortcode"
)

// Code is what a slot is filled from. A converted table keeps the embedding, because its 4-bit code depends on an
// anchor. Any other has an int8 code, whose hash so identifies an embedding in both kinds of slots.
type Code struct {
	int8Code  vector.Code
	embedding []float32
	hash      uint32
}

// Equal reports whether two results of Encode need only one slot.
func (c *Code) Equal(other *Code) bool {
	return c.int8Code.Equal(&other.int8Code) && slices.Equal(c.embedding, other.embedding)
}

// GetHash returns a hash that is the same for equal embeddings in all tables that are converted, or in all others.
func (c *Code) GetHash() uint32 { return c.hash }

// ReleaseEmbedding ends the use of c until the next Encode.
func (c *Code) ReleaseEmbedding() { c.embedding = nil }

// Encoder holds the scratch memory of one goroutine that encodes embeddings.
type Encoder struct {
	table *Table
	voter *vector.Voter
	// point is the subject of the latest call. sample is scratch memory of ProposeAnchor.
	point, sample shortcode.Point
	mean          shortcode.Mean
	candidates    []shortcode.AnchorID
	int8Code      vector.Code
	values        []float32
}

// NewEncoder returns an encoder without previous embeddings.
func (t *Table) NewEncoder() *Encoder { return &Encoder{table: t} }

// Encode stores the code of embedding in code, which may refer to embedding until ReleaseEmbedding. It returns the
// argument of CountVote.
func (e *Encoder) Encode(code *Code, embedding []float32) (hasVoted bool, err error) {
	t := e.table
	if !t.IsConverted() {
		if e.voter == nil {
			e.voter = t.int8Codes.NewVoter()
		}
		if hasVoted, err = e.voter.Encode(&code.int8Code, embedding); err == nil {
			code.hash = t.int8Codes.ComputeHash(&code.int8Code)
		}
		return hasVoted, err
	}
	*code = Code{embedding: embedding, hash: hashEmbedding(embedding)}
	return false, t.validateEmbedding(embedding)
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

func hashEmbedding(embedding []float32) uint32 {
	return uint32(xxhash.Sum64(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(embedding))), 4*len(embedding))))
}

// CountVote is vector.CodeTable.CountVote.
func (t *Table) CountVote(embedding []float32, hasVoted bool) (isElected bool) {
	return t.int8Codes.CountVote(embedding, hasVoted)
}

// ComputeSlotHash returns the hash of the code that slot was filled from.
func (t *Table) ComputeSlotHash(slot uint32) uint32 {
	if t.IsSlotShort(slot) {
		return t.short.GetSlotHash(slot)
	}
	return t.int8Codes.ComputeSlotHash(slot)
}

func (e *Encoder) setPoint(point *shortcode.Point, code *Code) {
	t := e.table
	if point.Hash = code.hash; code.embedding != nil {
		t.short.SetPoint(point, code.embedding)
		return
	}
	e.values = slices.Grow(e.values[:0], t.dimensions)[:t.dimensions]
	multiplier, step := t.int8Codes.DecodeCode(&code.int8Code, e.values)
	t.short.SetRoundedPoint(point, e.values, multiplier, step)
}

// SetCode fills slot. Until RefineSlot, a 4-bit code is relative to the origin, or to a recent dense code's anchor.
func (e *Encoder) SetCode(slot uint32, code *Code) {
	t := e.table
	if slot >= t.getLinkLimit() {
		t.int8Codes.SetCode(slot, &code.int8Code)
	}
	if !t.IsSlotShort(slot) {
		return
	}
	e.setPoint(&e.point, code)
	e.candidates = t.denseAnchors.appendIDs(e.candidates[:0])
	t.short.Encode(slot, &e.point, e.candidates)
	t.raiseMaxNorm(slot)
}

// CopySlot copies a code between two slots, which have one format.
func (t *Table) CopySlot(source, target uint32) {
	if t.IsSlotShort(source) {
		t.short.SetCode(target, new(t.short.GetCode(source)))
	} else {
		t.int8Codes.SetCode(target, new(t.int8Codes.GetCode(source)))
	}
}

// HasCode reports whether slot was filled from a code that is equal to code.
func (e *Encoder) HasCode(slot uint32, code *Code) bool {
	t := e.table
	if !t.IsSlotShort(slot) {
		return code.int8Code.Equal(new(t.int8Codes.GetCode(slot)))
	}
	if t.short.GetSlotHash(slot) != code.hash {
		return false
	}
	e.setPoint(&e.point, code)
	return t.short.HasPoint(slot, &e.point)
}

// HasEmbedding reports whether slot holds a code of embedding.
func (e *Encoder) HasEmbedding(slot uint32, embedding []float32) bool {
	t := e.table
	switch {
	case !t.IsSlotShort(slot):
		return t.int8Codes.HasEmbedding(slot, embedding, &e.int8Code)
	case t.validateEmbedding(embedding) != nil:
		return false
	case e.HasCode(slot, &Code{embedding: embedding, hash: hashEmbedding(embedding)}):
		return true
	default:
		hash := t.short.GetSlotHash(slot)
		return t.int8Codes.FindCodeByHash(&e.int8Code, embedding, hash) && e.HasCode(slot, &Code{int8Code: e.int8Code, hash: hash})
	}
}
