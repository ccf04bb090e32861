package record

import "github.com/lagbound/lagbound/internal/base/wire"

// Order is the sort order of a field query. The zero Order sorts by key alone.
type Order struct {
	HasField   bool
	Field      FieldID
	Descending bool
}

// Position is a record's sort key under an Order.
type Position struct {
	Value Value
	Key   Key
}

// GetPosition returns the position of the record with key and fields.
func (o Order) GetPosition(key Key, fields Fields) Position {
	if !o.HasField {
		return Position{Key: key}
	}
	return Position{Value: fields.Get(o.Field), Key: key}
}

// Compare orders positions by value, then by key. Descending reverses both,
// but absent values sort last in either direction.
func (o Order) Compare(a, b Position) int {
	aIsAbsent, bIsAbsent := a.Value.Type == Null, b.Value.Type == Null
	if aIsAbsent != bIsAbsent {
		if aIsAbsent {
			return 1
		}
		return -1
	}
	order := a.Value.Compare(b.Value)
	if order == 0 {
		order = a.Key.Compare(b.Key)
	}
	if o.Descending {
		return -order
	}
	return order
}

// Append appends the encoding that ReadPosition reads.
func (p Position) Append(buffer []byte) []byte {
	return Fields(append(buffer, p.Key[:]...)).Append(0, p.Value)
}

// ReadPosition reads one position from decoder.
func ReadPosition(decoder *wire.Decoder) Position {
	key := ReadKey(decoder)
	_, value := readField(decoder)
	return Position{Value: value, Key: key}
}
