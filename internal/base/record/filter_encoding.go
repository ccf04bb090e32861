package record

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/geo"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// An encoded condition starts with these flags. Version 1 has only hasInFlag.
const (
	hasInFlag = 1 << iota
	version2Flag
	hasExistsFlag
	existsFlag
	hasWithinFlag
	conditionFlagLimit
)

// version2Marker follows the flags of version 2. Releases before 0.4.0 read any flags as
// hasInFlag, but reject this byte as a value of an unknown type.
const version2Marker = 3

func (c *Condition) needsVersion2() bool {
	return c.Field >= KeyField || c.HasExists || len(c.All) > 0 || c.Within != nil
}

// Encode returns the bytes that DecodeFilter reads. Each condition has the oldest version that can hold it.
func (f Filter) Encode() []byte {
	return f.appendTo(slices.Grow(Fields(nil), f.computeMaxEncodedBytes()))
}

// computeMaxEncodedBytes lets Encode allocate once. Growth by append would take several times a large filter's size.
func (f Filter) computeMaxEncodedBytes() (size int) {
	const conditionBytes, valueBytes = 16, 2 + binary.MaxVarintLen64
	f.VisitConditions(func(c *Condition) {
		size += conditionBytes + binary.MaxVarintLen32*len(c.Alternatives)
		for _, values := range [...][]Value{c.In, c.NotIn, c.All, {c.Lower.Value, c.Upper.Value}} {
			for i := range values {
				size += valueBytes + len(values[i].Keyword)
			}
		}
	})
	return size
}

func (f Filter) appendTo(buffer Fields) Fields {
	for i := range f {
		buffer = f[i].appendTo(buffer)
	}
	return buffer
}

func getFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

func (c *Condition) appendTo(buffer Fields) Fields {
	isVersion2 := c.needsVersion2()
	buffer = append(buffer, getFlag(c.HasIn, hasInFlag)|getFlag(isVersion2, version2Flag)|
		getFlag(c.HasExists, hasExistsFlag)|getFlag(c.HasExists && c.Exists, existsFlag)|
		getFlag(c.Within != nil, hasWithinFlag))
	if isVersion2 {
		buffer = append(buffer, version2Marker)
	}
	for _, bound := range []Bound{c.Lower, c.Upper} {
		buffer = wire.AppendBool(buffer.Append(c.Field, bound.Value), bound.Inclusive)
	}
	if c.Within != nil {
		buffer = binary.AppendVarint(buffer, int64(c.Within.Center))
		buffer = binary.BigEndian.AppendUint64(buffer, math.Float64bits(c.Within.MaxHaversine))
	}
	buffer = appendValues(appendValues(buffer, c.In), c.NotIn)
	if isVersion2 {
		buffer = binary.AppendUvarint(appendValues(buffer, c.All), uint64(len(c.Alternatives)))
		for _, alternative := range c.Alternatives {
			start := len(buffer)
			buffer = alternative.appendTo(buffer)
			buffer = slices.Insert(buffer, start, binary.AppendUvarint(nil, uint64(len(buffer)-start))...)
		}
	}
	return buffer
}

func appendValues(buffer Fields, values []Value) Fields {
	buffer = binary.AppendUvarint(buffer, uint64(len(values)))
	for _, value := range values {
		buffer = buffer.Append(0, value)
	}
	return buffer
}

const (
	// A value takes decodedValueBytes once decoded, and at least minEncodedValueBytes before.
	decodedValueBytes, minEncodedValueBytes = 40, 2
	// MaxDecodedFilterBytes is the largest result of EstimateDecodedFilterBytes.
	MaxDecodedFilterBytes = MaxTotalFilterValues * decodedValueBytes
)

// EstimateDecodedFilterBytes returns an upper bound on the memory that DecodeFilter allocates for the values in data.
func EstimateDecodedFilterBytes(data []byte) int64 {
	return min(int64(len(data))/minEncodedValueBytes*decodedValueBytes, MaxDecodedFilterBytes)
}

// DecodeFilter decodes a filter whose keywords alias data.
func DecodeFilter(data []byte) (Filter, error) { return decodeFilter(data, 0) }

func decodeFilter(data []byte, depth int) (Filter, error) {
	if depth > MaxAlternatives {
		return nil, wire.ErrMalformed
	}
	var filter Filter
	decoder := wire.NewDecoder(data)
	for decoder.HasMore() {
		filter = append(filter, readCondition(&decoder, depth))
	}
	return filter, decoder.Err()
}

func readCondition(decoder *wire.Decoder, depth int) Condition {
	flags := decoder.ReadUint8()
	isVersion2 := flags&version2Flag != 0
	if flags >= conditionFlagLimit || isVersion2 && decoder.ReadUint8() != version2Marker {
		decoder.Fail()
	}
	c := Condition{HasIn: flags&hasInFlag != 0, HasExists: flags&hasExistsFlag != 0, Exists: flags&existsFlag != 0}
	for _, bound := range []*Bound{&c.Lower, &c.Upper} {
		c.Field, bound.Value = readField(decoder)
		bound.Inclusive = decoder.ReadBool()
	}
	if flags&hasWithinFlag != 0 {
		c.Within = &geo.Circle{Center: geo.Point(decoder.ReadVarint()), MaxHaversine: math.Float64frombits(decoder.ReadUint64())}
		if isValid := c.Within.MaxHaversine >= 0 && c.Within.MaxHaversine <= 1; !isValid {
			decoder.Fail()
		}
	}
	c.In, c.NotIn = readValues(decoder), readValues(decoder)
	if isVersion2 {
		c.All = readValues(decoder)
		for range decoder.ReadCount() {
			alternative, err := decodeFilter(decoder.ReadBytes(), depth+1)
			if err != nil {
				decoder.Fail()
			}
			c.Alternatives = append(c.Alternatives, alternative)
		}
	}
	return c
}

func readValues(decoder *wire.Decoder) (values []Value) {
	count := decoder.ReadCount()
	values = slices.Grow(values, min(count, MaxFilterValues))
	for range count {
		_, value := readField(decoder)
		values = append(values, value)
	}
	return values
}
