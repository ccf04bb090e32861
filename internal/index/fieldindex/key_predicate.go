package fieldindex

import (
	"errors"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/tags"
)

// keyLookupCost is the cost of finding the row of a key, in rows of a walk.
const keyLookupCost = 16

// keyPredicate is a condition on the row's key.
type keyPredicate struct {
	table     *Table
	condition *record.Condition
	// keys are those that match if condition.HasIn, and otherwise those that do not.
	keys []record.Key
	// hashes holds the hash of each of keys, with its lowest bit set.
	hashes codeSet
}

func newKeyPredicate(table *Table, condition *record.Condition) (*keyPredicate, error) {
	p := &keyPredicate{table: table, condition: condition}
	listed := condition.NotIn
	if condition.HasIn {
		listed = condition.In
	}
	isNoKey := func(value record.Value) bool {
		return value.Type != record.Keyword || len(value.Keyword) != record.KeySize
	}
	if condition.HasBounds() || condition.HasExists || len(condition.All) > 0 || slices.ContainsFunc(listed, isNoKey) {
		return nil, errors.New("a condition on the key must consist of In and NotIn with keys")
	}
	p.hashes.reset(len(listed))
	for _, value := range listed {
		if condition.Matches(value) == condition.HasIn {
			p.keys = append(p.keys, record.Key(value.Keyword))
			p.hashes.add(record.Key(value.Keyword).Hash() | 1)
		}
	}
	return p, nil
}

func (p *keyPredicate) refresh() {}

func (p *keyPredicate) filter(rows []uint32) []uint32 {
	count := 0
	for i, row := range rows {
		if i%MaxPrefetchCount == 0 {
			p.table.PrefetchKeys(rows[i:min(len(rows), i+MaxPrefetchCount)])
		}
		isListed := p.hashes.contains(p.table.rows.get(row).keyHigh | 1)
		if isListed {
			_, isListed = slices.BinarySearchFunc(p.keys, p.table.GetKey(row), record.Key.Compare)
		}
		rows[count] = row
		count += convertToInt(isListed == p.condition.HasIn)
	}
	return rows[:count]
}

func (p *keyPredicate) getScanCost() scanCost { return scanCost{perRow: rowFilterCost} }

func (p *keyPredicate) buildTerm() term {
	if !p.condition.HasIn {
		return term{predicate: p, rowCount: p.table.GetRowCount(), isPartial: true}
	}
	lookups := source{index: &p.table.keyIndex, keys: p.keys, length: keyLookupCost * len(p.keys), isKeyOrdered: true}
	return term{predicate: p, sources: []source{lookups}, rowCount: len(p.keys)}
}

func (p *keyPredicate) countByRank() (count int, ok bool) { return 0, false }

// appendTagConditions leaves the matches of an In to AppendNamedRows.
func (p *keyPredicate) appendTagConditions(conditions []tags.Condition) []tags.Condition {
	if p.condition.HasIn {
		return append(conditions, tags.Condition{Alternatives: [][]tags.Condition{}})
	}
	return conditions
}

// AppendNamedRows appends the rows whose keys are in an In of the filter. It may repeat one.
func (m *Matcher) AppendNamedRows(rows []uint32) []uint32 {
	return m.table.appendRowsOfKeys(rows, m.namedKeys)
}

// appendRowsOfKeys appends the row of each of keys that has one.
func (t *Table) appendRowsOfKeys(rows []uint32, keys []record.Key) []uint32 {
	found := slices.Grow(rows, len(keys))[:len(rows)+len(keys)]
	t.FindRows(keys, found[len(rows):])
	return slices.DeleteFunc(found, func(row uint32) bool { return row == NoRow })
}
