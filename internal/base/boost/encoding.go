package boost

import (
	"encoding/binary"
	"math"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// Encode returns the bytes that Decode reads, which are empty for an empty list.
func (l List) Encode() (buffer []byte) {
	for i := range l {
		b := &l[i]
		buffer = binary.BigEndian.AppendUint64(append(buffer, byte(b.Kind)), math.Float64bits(b.Weight))
		if b.Kind == Filter {
			buffer = wire.AppendBytes(buffer, b.Filter.Encode())
			continue
		}
		buffer = wire.AppendBytes(append(buffer, byte(b.Field)), []byte(b.LogicalType))
		buffer = binary.BigEndian.AppendUint64(binary.AppendVarint(buffer, b.Origin), math.Float64bits(b.Scale))
	}
	return buffer
}

// Decode returns a list whose keywords alias data.
func Decode(data []byte) (list List, err error) {
	decoder := wire.NewDecoder(data)
	for err == nil && decoder.HasMore() {
		b := Boost{Kind: Kind(decoder.ReadUint8()), Weight: math.Float64frombits(decoder.ReadUint64())}
		isValid := len(list) < MaxCount && b.Weight > MinWeight && b.Weight <= MaxWeight
		if b.Kind == Filter {
			b.Filter, err = record.DecodeFilter(decoder.ReadBytes())
		} else {
			b.Field, b.LogicalType = record.FieldID(decoder.ReadUint8()), record.LogicalType(decoder.ReadBytes())
			b.Origin, b.Scale = decoder.ReadVarint(), math.Float64frombits(decoder.ReadUint64())
			isValid = isValid && (b.Kind == Decay || b.Kind == Saturate) && b.Scale > 0
		}
		if list = append(list, b); !isValid {
			decoder.Fail()
		}
	}
	if err != nil {
		return nil, err
	}
	return list, decoder.Err()
}
