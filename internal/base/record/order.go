package record

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/lagbound/lagbound/internal/base/geo"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// MaxOrderLength is the number of fields that an Order can have.
const MaxOrderLength = 3

// Order is the sort order of a field query. The zero Order sorts by key alone.
type Order struct {
	HasField   bool
	Field      FieldID
	Descending bool
	// Near, if not nil, sorts the points of Field by their distance from it.
	Near *geo.Point
	// TieBreakers order the records with equal values. Each has a field, and no TieBreakers of its own.
	TieBreakers []Order
}

// TieValues has a value for each of Order.TieBreakers, and then Null.
type TieValues [MaxOrderLength - 1]Value

// Position is a record's sort key under an Order.
type Position struct {
	Value Value
	// TieValues is nil unless the order has TieBreakers.
	TieValues *TieValues
	Key       Key
}

// GetTieValue returns the value for the element of Order.TieBreakers at index.
func (p Position) GetTieValue(index int) Value {
	if p.TieValues == nil {
		return Value{}
	}
	return p.TieValues[index]
}

// GetSortValue returns Value for a depth of 0, and then the values of the TieBreakers.
func (p Position) GetSortValue(depth int) Value {
	if depth == 0 {
		return p.Value
	}
	if depth >= MaxOrderLength {
		return Value{}
	}
	return p.GetTieValue(depth - 1)
}

// HasEqualValues reports whether p and other have the same first count results of GetSortValue.
func (p Position) HasEqualValues(other Position, count int) bool {
	for depth := range count {
		if compareSortValues(p.GetSortValue(depth), other.GetSortValue(depth), false) != 0 {
			return false
		}
	}
	return true
}

// ComputeSortValue returns what o compares for a stored value of Field. With Near, that is the bits of a haversine,
// which have its order.
func (o Order) ComputeSortValue(stored Value) Value {
	if o.Near == nil || stored.Type != Int64 {
		return stored
	}
	return NewInt64(int64(math.Float64bits(o.Near.ComputeHaversine(geo.Point(stored.Int64)))))
}

// GetCircle returns the points that are at most as far from Near as a result of ComputeSortValue.
func (o Order) GetCircle(sortValue Value) geo.Circle {
	return geo.Circle{Center: *o.Near, MaxHaversine: math.Float64frombits(uint64(sortValue.Int64))}
}

// GetPosition returns the position of the record with key and fields.
func (o Order) GetPosition(key Key, fields Fields) Position {
	if !o.HasField {
		return Position{Key: key}
	}
	position := Position{Value: o.ComputeSortValue(fields.Get(o.Field)), Key: key}
	if len(o.TieBreakers) > 0 {
		position.TieValues = &TieValues{}
		for i, tieBreaker := range o.TieBreakers {
			position.TieValues[i] = tieBreaker.ComputeSortValue(fields.Get(tieBreaker.Field))
		}
	}
	return position
}

// Compare orders positions by value, then by TieBreakers, then by key. Descending reverses the value and the key,
// but absent values sort last in either direction.
func (o Order) Compare(a, b Position) int {
	order := compareSortValues(a.Value, b.Value, o.Descending)
	for i := 0; order == 0 && i < len(o.TieBreakers); i++ {
		order = compareSortValues(a.GetTieValue(i), b.GetTieValue(i), o.TieBreakers[i].Descending)
	}
	switch {
	case order != 0:
		return order
	case o.Descending:
		return b.Key.Compare(a.Key)
	default:
		return a.Key.Compare(b.Key)
	}
}

func compareSortValues(a, b Value, isDescending bool) int {
	switch {
	case a.Type == Null || b.Type == Null:
		return cmp.Compare(b.Type, a.Type)
	case isDescending:
		return b.Compare(a)
	default:
		return a.Compare(b)
	}
}

// EncodeExtension returns Near and TieBreakers. It is empty for an order that releases before 0.6.0 support.
func (o Order) EncodeExtension() []byte {
	if o.Near == nil && len(o.TieBreakers) == 0 {
		return nil
	}
	buffer := o.appendNear(nil)
	for _, tieBreaker := range o.TieBreakers {
		buffer = tieBreaker.appendNear(wire.AppendBool(append(buffer, byte(tieBreaker.Field)), tieBreaker.Descending))
	}
	return buffer
}

func (o Order) appendNear(buffer []byte) []byte {
	if buffer = wire.AppendBool(buffer, o.Near != nil); o.Near != nil {
		buffer = binary.AppendVarint(buffer, int64(*o.Near))
	}
	return buffer
}

// DecodeExtension returns o with the Near and TieBreakers in a result of EncodeExtension.
func (o Order) DecodeExtension(data []byte) (Order, error) {
	if len(data) == 0 {
		return o, nil
	}
	decoder := wire.NewDecoder(data)
	o.Near, o.TieBreakers = readNear(&decoder), nil
	for decoder.HasMore() && len(o.TieBreakers) < MaxOrderLength {
		o.TieBreakers = append(o.TieBreakers, Order{
			HasField: true, Field: FieldID(decoder.ReadUint8()), Descending: decoder.ReadBool(), Near: readNear(&decoder),
		})
	}
	if !o.HasField || len(o.TieBreakers) >= MaxOrderLength {
		decoder.Fail()
	}
	return o, decoder.Err()
}

func readNear(decoder *wire.Decoder) *geo.Point {
	if !decoder.ReadBool() {
		return nil
	}
	return new(geo.Point(decoder.ReadVarint()))
}

// tieValuesFollow is the field ID of the encoded Value of a position that has TieValues. It is 0 otherwise.
const tieValuesFollow = 1

// Append appends the encoding that ReadPosition reads.
func (p Position) Append(buffer []byte) []byte {
	encoded := Fields(append(buffer, p.Key[:]...))
	if p.TieValues == nil {
		return encoded.Append(0, p.Value)
	}
	encoded = encoded.Append(tieValuesFollow, p.Value)
	for _, value := range p.TieValues {
		encoded = encoded.Append(0, value)
	}
	return encoded
}

// ReadPosition reads one position from decoder.
func ReadPosition(decoder *wire.Decoder) Position {
	key := ReadKey(decoder)
	marker, value := readField(decoder)
	position := Position{Value: value, Key: key}
	if marker == tieValuesFollow {
		position.TieValues = &TieValues{}
		for i := range position.TieValues {
			_, position.TieValues[i] = readField(decoder)
		}
	}
	return position
}
