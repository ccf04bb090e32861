package fieldindex

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/lagbound/lagbound/internal/base/record"
)

// bound is a point immediately before or after a sort key. It holds no keyword
// ID, so it stays valid while the table changes.
type bound struct {
	key     sortKey
	keyword []byte
	isAfter bool
}

// maxBound follows every sort key, and the zero bound precedes them all.
var maxBound = bound{
	key:     sortKey{prefix: math.MaxUint64},
	keyword: bytes.Repeat([]byte{math.MaxUint8}, record.MaxKeywordBytes+1),
}.withHash(math.MaxUint64, true)

func getValuePrefix(value *record.Value) uint64 {
	if value.Type == record.Keyword {
		return computePrefix(value.Keyword)
	}
	return encodeInt64(value.Int64)
}

// newValueBound returns the bound before or after all rows with value.
func newValueBound(value record.Value, isAfter bool) bound {
	b := bound{key: sortKey{prefix: getValuePrefix(&value)}, keyword: value.Keyword}
	if isAfter {
		return b.withHash(math.MaxUint64, true)
	}
	return b
}

// withHash returns the bound before or after all rows with b's value and hash.
func (b bound) withHash(hash uint64, isAfter bool) bound {
	b.key.keyHigh, b.key.keyLow, b.isAfter = hash, -uint64(convertToInt(isAfter)), isAfter
	return b
}

// withKey returns the bound before or after the row with b's value and key.
func (b bound) withKey(key record.Key, isAfter bool) bound {
	halves := splitKey(key)
	b.key.keyHigh, b.key.keyLow, b.isAfter = halves.keyHigh, halves.keyLow, isAfter
	return b
}

func (b *bound) precedes(other *bound) bool {
	return cmp.Or(cmp.Compare(b.key.prefix, other.key.prefix), bytes.Compare(b.keyword, other.keyword),
		compareRowKeys(&b.key, &other.key), convertToInt(b.isAfter)-convertToInt(other.isAfter)) < 0
}

// interval is the part of an ordered index between two bounds.
type interval struct{ lower, upper bound }

func (v *interval) isEmpty() bool { return !v.lower.precedes(&v.upper) }

func (v *interval) raiseLower(b bound) {
	if v.lower.precedes(&b) {
		v.lower = b
	}
}

func (v *interval) reduceUpper(b bound) {
	if b.precedes(&v.upper) {
		v.upper = b
	}
}

// compareToBound orders the point immediately before key relative to b. The key
// itself follows b if and only if the result is not negative.
func (x *orderedIndex) compareToBound(key *sortKey, b *bound) int {
	if key.prefix != b.key.prefix {
		return cmp.Compare(key.prefix, b.key.prefix)
	}
	if x.dictionary != nil {
		if order := x.dictionary.compareToBytes(key.keywordID, b.keyword); order != 0 {
			return order
		}
	}
	return cmp.Or(compareRowKeys(key, &b.key), -convertToInt(b.isAfter))
}

// locateLower returns the leaf that holds the sort keys just after b.
func (x *orderedIndex) locateLower(b *bound) location { return x.locateBound(b, 0) }

// locateUpper returns the leaf that holds the sort keys just before b.
func (x *orderedIndex) locateUpper(b *bound) location { return x.locateBound(b, -1) }

func (x *orderedIndex) locateBound(b *bound, maxOrder int) location {
	pageIndex := sort.Search(len(x.root)-1, func(i int) bool { return x.compareToBound(&x.root[i+1].first, b) > maxOrder })
	p := x.getPage(pageIndex)
	leafIndex := sort.Search(x.root[pageIndex].leafCount-1, func(i int) bool {
		return x.compareToBound(&p.separators[i+1], b) > maxOrder
	})
	return location{pageIndex, leafIndex}
}

// appendRows appends the items of a leaf that are in v.
func (x *orderedIndex) appendRows(rows []uint32, at location, v *interval) []uint32 {
	entries, itemMask, next := x.getEntries(at), x.itemMask, x.getNextSeparator(at)
	checkLower := x.compareToBound(x.getSeparator(at), &v.lower) < 0
	checkUpper := next == nil || x.compareToBound(next, &v.upper) > 0
	if !checkLower && !checkUpper {
		return x.appendAllRows(rows, at)
	}
	var keys [leafCapacity]sortKey
	x.gatherSortKeys(entries, keys[:])
	for i, entry := range entries {
		if (!checkLower || x.compareToBound(&keys[i], &v.lower) >= 0) && (!checkUpper || x.compareToBound(&keys[i], &v.upper) < 0) {
			rows = append(rows, entry&itemMask)
		}
	}
	return rows
}

func (x *orderedIndex) appendAllRows(rows []uint32, at location) []uint32 {
	entries, itemMask := x.getEntries(at), x.itemMask
	rows = slices.Grow(rows, len(entries))
	added := rows[len(rows):][:len(entries)]
	for i, entry := range entries {
		added[i] = entry & itemMask
	}
	return rows[:len(rows)+len(entries)]
}

// countRows returns the number of rows in v. It reads at most two leaves.
func (x *orderedIndex) countRows(v *interval) int {
	var buffer leaf
	return x.countInterval(v, func(at location) int { return len(x.appendRows(buffer[:0], at, v)) })
}

// countKeywordRows is countRows for the interval of one keyword. It compares IDs,
// and so reads neither the rows' keys nor the dictionary's text.
func (x *orderedIndex) countKeywordRows(v *interval) int {
	id := x.dictionary.find(v.lower.keyword)
	return x.countInterval(v, func(at location) (count int) {
		for _, entry := range x.getEntries(at) {
			entryID, _ := x.getKeywordID(entry)
			count += convertToInt(*entryID == id)
		}
		return count
	})
}

// countInterval calls countInLeaf for the first and the last leaf of v.
func (x *orderedIndex) countInterval(v *interval, countInLeaf func(location) int) int {
	if v.isEmpty() {
		return 0
	}
	first, last := x.locateLower(&v.lower), x.locateUpper(&v.upper)
	count := countInLeaf(first)
	if first != last {
		count += x.countEntries(first, last) - len(x.getEntries(first)) + countInLeaf(last)
	}
	return count
}

// estimateRows returns the number of rows in v, with an error below one leaf.
// It reads no leaf.
func (x *orderedIndex) estimateRows(v *interval) int {
	if v.isEmpty() {
		return 0
	}
	last := x.locateUpper(&v.upper)
	return max(x.countEntries(x.locateLower(&v.lower), last), len(x.getEntries(last))/4)
}
