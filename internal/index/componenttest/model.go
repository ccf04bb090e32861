package componenttest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

const (
	keyCount, priceLimit = 3000, 100
	defaultDimensions    = 4
	// The IDs of the fields are assigned in name order.
	priceField, sellerField record.FieldID = 0, 1
)

// Instance i of the subject has componentIDs[i], and indexes partIDs[i].
var (
	componentIDs = [...]component.ID{7, 300}
	partIDs      = [...]record.PartID{16, 32}
)

// model holds the base records, and generates their changes.
type model struct {
	random        *rand.Rand
	generateValue func(*rand.Rand) []byte
	// Each of records sets all the parts that it has.
	records map[record.Key]index.Change
	// log holds every change, in order.
	log []index.Change
}

func getKey(number int) record.Key { return record.NewKey(strconv.Itoa(number)) }

// newPriceScope matches the prices from low up to, but not including, high.
func newPriceScope(low, high int64) rowtable.Scope {
	return rowtable.Scope{Ranges: []record.Range{record.FullRange}, Filter: record.Filter{{
		Field: priceField,
		Lower: record.Bound{Value: record.NewInt64(low), Inclusive: true}, Upper: record.Bound{Value: record.NewInt64(high)},
	}}}
}

// replacePart returns a copy of change that sets the part id to value.
func replacePart(change index.Change, id record.PartID, value []byte) index.Change {
	replaced := change
	replaced.Parts = nil
	for _, partID := range partIDs {
		if old, isSet := change.GetPart(partID); partID == id {
			replaced.Parts = replaced.Parts.Append(id, value)
		} else if isSet {
			replaced.Parts = replaced.Parts.Append(partID, old)
		}
	}
	return replaced
}

// generateEdit returns a change of only the fields.
func (m *model) generateEdit(key record.Key, price int64) index.Change {
	seller := record.NewKeyword(fmt.Sprint("seller-", m.random.IntN(500)))
	return index.Change{Key: key, Fields: record.Fields{}.Append(priceField, record.NewInt64(price)).Append(sellerField, seller)}
}

func (m *model) generateEmbedding() (embedding record.Embedding) {
	for range defaultDimensions {
		embedding = embedding.AppendValues([]float32{m.random.Float32()})
	}
	return embedding
}

// generatePut returns a change that sets every part.
func (m *model) generatePut(key record.Key, price int64) index.Change {
	change := m.generateEdit(key, price)
	change.EmbeddingChanged, change.Embedding = true, m.generateEmbedding()
	for _, id := range partIDs {
		change = replacePart(change, id, m.generateValue(m.random))
	}
	return change
}

// generateChanges commits and returns changes that keep, set or remove each part independently.
func (m *model) generateChanges(count, deletePercent int) (changes []index.Change) {
	for range count {
		change := m.generateEdit(getKey(m.random.IntN(keyCount)), m.random.Int64N(priceLimit))
		if m.random.IntN(8) == 0 {
			change.EmbeddingChanged, change.Embedding = true, m.generateEmbedding()
		}
		for _, id := range partIDs {
			if choice := m.random.IntN(16); choice == 0 {
				change = replacePart(change, id, nil)
			} else if choice < 12 {
				change = replacePart(change, id, m.generateValue(m.random))
			}
		}
		if m.random.IntN(100) < deletePercent {
			change = index.Change{Key: change.Key, Deleted: true}
		}
		changes = append(changes, m.commitChange(change))
	}
	return changes
}

// commitChange gives change its version, logs it and applies it to the records.
func (m *model) commitChange(change index.Change) index.Change {
	change.Version = uint64(len(m.log) + 1)
	m.log = append(m.log, change)
	if change.Deleted {
		delete(m.records, change.Key)
		return change
	}
	stored := m.records[change.Key]
	stored.Key, stored.Version, stored.Fields = change.Key, change.Version, change.Fields
	if change.EmbeddingChanged {
		stored.EmbeddingChanged, stored.Embedding = true, change.Embedding
	}
	for _, id := range partIDs {
		if value, isChanged := change.GetPart(id); isChanged {
			stored = replacePart(stored, id, value)
		}
	}
	m.records[change.Key] = stored
	return change
}

// listRecords returns the records in key order.
func (m *model) listRecords() []index.Change {
	return slices.SortedFunc(maps.Values(m.records), func(a, b index.Change) int { return a.Key.Compare(b.Key) })
}

// listParts returns a part of the records that have it and match the filter of scope.
func (m *model) listParts(scope rowtable.Scope, id record.PartID) map[record.Key][]byte {
	parts := map[record.Key][]byte{}
	for key, stored := range m.records {
		if value, _ := stored.GetPart(id); len(value) > 0 && scope.Filter.MatchesFields(key, stored.Fields) {
			parts[key] = value
		}
	}
	return parts
}
