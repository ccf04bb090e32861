// Package workload generates marketplace listings and requests from a seed.
//
// A listing's contents are a pure function of the seed and of a few counters,
// so a model of the data needs only those counters to know every value.
package workload

import (
	"strconv"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

// The field names of the default schema.
const (
	SellerField    = "seller"
	CategoryField  = "category"
	PriceField     = "price"
	ExpiresAtField = "expires_at"
)

// Identity determines a listing's id.
type Identity struct {
	// Partition is the index of the driver that writes the listing.
	Partition uint32
	// Slot is the listing's index in its partition. A slot holds one listing at a time.
	Slot uint32
	// Generation distinguishes the successive listings of a slot.
	Generation uint32
}

// Listing determines the contents of one version of a record.
type Listing struct {
	Identity
	// The revisions count the edits, and wrap around.
	PriceRevision, EmbeddingRevision, TitleRevision uint16
	// Epoch is the number of purges that had started when the listing was created.
	Epoch uint8
}

// FormatID returns the record id, "b<partition>-<slot>-<generation>".
func (i Identity) FormatID() string {
	buffer := append(make([]byte, 0, 40), 'b')
	buffer = append(strconv.AppendUint(buffer, uint64(i.Partition), 10), '-')
	buffer = append(strconv.AppendUint(buffer, uint64(i.Slot), 10), '-')
	return string(strconv.AppendUint(buffer, uint64(i.Generation), 10))
}

// ParseID is the inverse of FormatID. It reports false for any other string.
func ParseID(id string) (Identity, bool) {
	var numbers [3]uint32
	remainder := strings.TrimPrefix(id, "b")
	for i := range numbers {
		var digits string
		digits, remainder, _ = strings.Cut(remainder, "-")
		number, err := strconv.ParseUint(digits, 10, 32)
		if err != nil {
			return Identity{}, false
		}
		numbers[i] = uint32(number)
	}
	identity := Identity{Partition: numbers[0], Slot: numbers[1], Generation: numbers[2]}
	return identity, identity.FormatID() == id
}

// Fields holds the indexed values of a listing.
type Fields struct {
	Seller, Category string
	Price, ExpiresAt int64
	Lists            Lists
	Signals          Signals
}

// DecodeFields extracts the listing fields of a record. Absent ones are zero.
func DecodeFields(values map[string]*lagboundv1.Value) Fields {
	return Fields{
		Seller:    values[SellerField].GetKeyword(),
		Category:  values[CategoryField].GetKeyword(),
		Price:     values[PriceField].GetInt64(),
		ExpiresAt: values[ExpiresAtField].GetInt64(),
		Lists:     decodeLists(values),
		Signals:   decodeSignals(values),
	}
}

// ToProto returns the fields as they appear in a request.
func (f Fields) ToProto() map[string]*lagboundv1.Value {
	return f.Signals.addValues(f.Lists.addValues(map[string]*lagboundv1.Value{
		SellerField:    client.Keyword(f.Seller),
		CategoryField:  client.Keyword(f.Category),
		PriceField:     client.Int64(f.Price),
		ExpiresAtField: client.Int64(f.ExpiresAt),
	}))
}
