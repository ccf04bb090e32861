package record

import (
	"encoding/binary"
	"slices"

	"github.com/lagbound/lagbound/internal/base/wire"
)

// Bound is one end of an interval. A Null Value leaves that end open.
type Bound struct {
	Value     Value
	Inclusive bool
}

// Condition restricts one field. All its parts must hold.
type Condition struct {
	Field FieldID
	// HasIn distinguishes an empty In, which matches nothing, from no In.
	HasIn bool
	// In and NotIn are sorted and free of duplicates.
	In, NotIn    []Value
	Lower, Upper Bound
}

// Matches reports whether value satisfies c. An absent value matches only a
// condition that consists of NotIn alone.
func (c *Condition) Matches(value Value) bool {
	if value.Type == Null {
		return !c.HasIn && c.Lower.Value.Type == Null && c.Upper.Value.Type == Null
	}
	return c.Lower.admits(value, 1) && c.Upper.admits(value, -1) &&
		(!c.HasIn || containsValue(c.In, value)) && !containsValue(c.NotIn, value)
}

// admits reports whether value is on the side of b that sign gives.
func (b Bound) admits(value Value, sign int) bool {
	if b.Value.Type == Null {
		return true
	}
	order := value.Compare(b.Value)
	return order == sign || order == 0 && b.Inclusive
}

func containsValue(sorted []Value, value Value) bool {
	_, found := slices.BinarySearchFunc(sorted, value, Value.Compare)
	return found
}

// Filter is a conjunction of conditions on distinct fields. An empty Filter
// matches every record.
type Filter []Condition

// Matches reports whether fields satisfy every condition.
func (f Filter) Matches(fields Fields) bool {
	for i := range f {
		if !f[i].Matches(fields.Get(f[i].Field)) {
			return false
		}
	}
	return true
}

// Encode returns the bytes that DecodeFilter reads.
func (f Filter) Encode() []byte {
	var buffer Fields
	for _, condition := range f {
		buffer = wire.AppendBool(buffer, condition.HasIn)
		for _, bound := range []Bound{condition.Lower, condition.Upper} {
			buffer = wire.AppendBool(buffer.Append(condition.Field, bound.Value), bound.Inclusive)
		}
		for _, values := range [][]Value{condition.In, condition.NotIn} {
			buffer = binary.AppendUvarint(buffer, uint64(len(values)))
			for _, value := range values {
				buffer = buffer.Append(0, value)
			}
		}
	}
	return buffer
}

// DecodeFilter decodes a filter whose keywords alias data.
func DecodeFilter(data []byte) (Filter, error) {
	var filter Filter
	decoder := wire.NewDecoder(data)
	for decoder.HasMore() {
		condition := Condition{HasIn: decoder.ReadBool()}
		for _, bound := range []*Bound{&condition.Lower, &condition.Upper} {
			condition.Field, bound.Value = readField(&decoder)
			bound.Inclusive = decoder.ReadBool()
		}
		for _, values := range []*[]Value{&condition.In, &condition.NotIn} {
			for range decoder.ReadCount() {
				_, value := readField(&decoder)
				*values = append(*values, value)
			}
		}
		filter = append(filter, condition)
	}
	return filter, decoder.Err()
}
