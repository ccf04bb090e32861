package fieldindex

import (
	"errors"
	"fmt"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
)

// encodeInt64 maps value to an unsigned number with the same order.
func encodeInt64(value int64) uint64 { return uint64(value) ^ 1<<63 }

func decodeInt64(code uint64) int64 { return int64(code ^ 1<<63) }

// column holds one field's value for each row, and the field's ordered index,
// which contains the rows that have a value. Zeroed memory means absent.
type column struct {
	field record.Field
	// An Int64 column holds encoded values. Code 0 is absent, unless the row is
	// in minimumRows, where it is math.MinInt64.
	codes       *memory.Array[uint64]
	minimumRows bitset
	// usesMinimumRows is false if minimumRows has always been empty, which saves reading it.
	usesMinimumRows bool
	// tagOrigin is the code from which the tags of an Int64 column are measured.
	tagOrigin    uint64
	hasTagOrigin bool
	// A Keyword column holds dictionary IDs.
	keywordIDs *memory.Array[uint32]
	dictionary *dictionary
	// A KeywordList column has a dictionary and lists.
	lists *listStore

	index    orderedIndex
	isClosed bool
}

// storedValue is an encoded int64, a keyword ID or the first block of a list.
type storedValue struct {
	code      uint64
	isPresent bool
}

func newColumn(table *Table, field record.Field) (*column, error) {
	c := &column{field: field}
	var err error
	switch field.Type {
	case record.Int64:
		c.codes, err = memory.NewArray[uint64](table.budget, table.maxRows)
		err = errors.Join(err, c.minimumRows.initialize(table.budget, table.maxRows))
	case record.Keyword:
		c.dictionary = table.newDictionary()
		c.keywordIDs, err = memory.NewArray[uint32](table.budget, table.maxRows)
		err = errors.Join(err, c.dictionary.initialize(table.budget, &table.cells))
	case record.KeywordList:
		c.dictionary, c.lists = table.newDictionary(), &listStore{}
		err = errors.Join(c.dictionary.initialize(table.budget, &table.cells), c.lists.initialize(table, c))
	default:
		err = fmt.Errorf("type is %d, expected int64, keyword or keyword_list", field.Type)
	}
	if err == nil {
		err = errors.Join(c.index.initialize(table, c), c.grow(table.GetRowLimit()))
	}
	if err != nil {
		c.close()
		return nil, fmt.Errorf("index field %q: %w", field.Name, err)
	}
	return c, nil
}

func (c *column) close() {
	if c.dictionary != nil {
		c.dictionary.close()
	}
	c.closeExceptDictionary()
}

func (c *column) closeExceptDictionary() {
	c.codes.Close()
	c.minimumRows.array.Close()
	c.keywordIDs.Close()
	if c.lists != nil {
		c.lists.close()
	}
	c.index.close()
	c.isClosed = true
}

func (c *column) grow(rowCount int) error {
	if c.lists != nil {
		return errors.Join(c.lists.firstBlocks.Grow(rowCount), c.lists.bitmaps.batches.Grow(countBatches(rowCount)))
	}
	if c.dictionary != nil {
		return c.keywordIDs.Grow(rowCount)
	}
	return errors.Join(c.codes.Grow(rowCount), c.minimumRows.grow(rowCount))
}

func (c *column) shrink(rowCount int) {
	if c.lists != nil {
		c.lists.firstBlocks.Shrink(rowCount)
		c.lists.bitmaps.batches.Shrink(countBatches(rowCount))
		return
	}
	if c.dictionary != nil {
		c.keywordIDs.Shrink(rowCount)
		return
	}
	c.codes.Shrink(rowCount)
	c.minimumRows.shrink(rowCount)
}

func (c *column) countAbsentRows() int {
	if c.lists != nil {
		return c.index.table.GetRowCount() - c.lists.bitmaps.rowCounts[presenceBitmap]
	}
	return c.index.table.GetRowCount() - c.index.entryCount
}

func (c *column) get(row uint32) storedValue {
	if c.lists != nil {
		block := c.lists.firstBlocks.Items[row]
		return storedValue{code: uint64(block), isPresent: block != noBlock}
	}
	if c.dictionary != nil {
		id := c.keywordIDs.Items[row]
		return storedValue{code: uint64(id), isPresent: id != noKeyword}
	}
	code := c.codes.Items[row]
	return storedValue{code: code, isPresent: code != 0 || c.usesMinimumRows && c.minimumRows.contains(row)}
}

// gatherCodes loads the codes of rows in a loop whose cache misses overlap.
func (c *column) gatherCodes(rows []uint32, codes []uint64) {
	codes = codes[:len(rows)]
	if c.dictionary != nil {
		ids := c.keywordIDs.Items
		for i, row := range rows {
			codes[i] = uint64(ids[row])
		}
		return
	}
	items := c.codes.Items
	for i, row := range rows {
		codes[i] = items[row]
	}
}

// getValue returns the value of row, unless the column has lists. A keyword aliases buffer or the dictionary.
func (c *column) getValue(row uint32, buffer *keywordBuffer) record.Value {
	stored := c.get(row)
	switch {
	case !stored.isPresent:
		return record.Value{}
	case c.dictionary != nil:
		return record.Value{Type: record.Keyword, Keyword: c.dictionary.getBytes(uint32(stored.code), buffer)}
	default:
		return record.NewInt64(decodeInt64(stored.code))
	}
}

func (c *column) hasValue(row uint32, value *record.Value) bool {
	stored := c.get(row)
	switch {
	case c.lists != nil && value.Type == record.KeywordList:
		return c.lists.hasList(row, value)
	case !stored.isPresent || value.Type != c.field.Type:
		return !stored.isPresent && value.Type == record.Null
	case c.dictionary != nil:
		return c.dictionary.compareToBytes(uint32(stored.code), value.Keyword) == 0
	default:
		return stored.code == encodeInt64(value.Int64)
	}
}

// checkType rejects a value that is neither absent nor of the column's type.
func (c *column) checkType(value *record.Value) error {
	if value.Type != record.Null && value.Type != c.field.Type {
		return fmt.Errorf("field %q has a value of type %s, expected %s", c.field.Name, value.Type, c.field.Type)
	}
	return nil
}

// acquireValue reserves all the memory that replacing a row's value needs. The
// caller passes the result to replace, store or releaseValue.
func (c *column) acquireValue(value *record.Value) (storedValue, error) {
	if err := c.checkType(value); err != nil || value.Type == record.Null {
		return storedValue{}, err
	}
	if c.lists != nil {
		block, err := c.lists.acquireList(value)
		return storedValue{code: uint64(block), isPresent: block != noBlock}, err
	}
	if err := c.index.reserveInsert(); err != nil {
		return storedValue{}, err
	}
	if c.dictionary == nil {
		return storedValue{code: encodeInt64(value.Int64), isPresent: true}, nil
	}
	if len(value.Keyword) > record.MaxKeywordBytes {
		return storedValue{}, fmt.Errorf("field %q has a keyword of %d bytes, expected at most %d",
			c.field.Name, len(value.Keyword), record.MaxKeywordBytes)
	}
	id, err := c.dictionary.acquire(value.Keyword)
	return storedValue{code: uint64(id), isPresent: true}, err
}

func (c *column) releaseValue(value storedValue) {
	if c.lists != nil {
		c.lists.releaseList(uint32(value.code))
	} else if c.dictionary != nil {
		c.dictionary.release(uint32(value.code))
	}
}

// store writes an acquired value without updating the ordered index.
func (c *column) store(row uint32, value storedValue) {
	if c.lists != nil {
		c.lists.storeList(row, uint32(value.code))
		return
	}
	if c.dictionary != nil {
		c.keywordIDs.Items[row] = uint32(value.code)
		return
	}
	if isMinimum := value.isPresent && value.code == 0; isMinimum || c.usesMinimumRows {
		c.minimumRows.set(row, isMinimum)
		c.usesMinimumRows = true
	}
	c.codes.Items[row] = value.code
}

// replace sets the value of row to an acquired value, or to the zero storedValue.
func (c *column) replace(row uint32, value storedValue) {
	if c.lists != nil {
		c.lists.replaceList(row, uint32(value.code))
		return
	}
	if old := c.get(row); old.isPresent {
		c.index.remove(row)
		c.releaseValue(old)
	}
	c.store(row, value)
	if value.isPresent {
		c.index.insert(row)
	}
}
