package fieldindex

import (
	"github.com/lagbound/lagbound/internal/base/memory"
)

const rowsPerWord = 64

// bitset is an off-heap set of rows.
type bitset struct{ array *memory.Array[uint64] }

func countWords(rowCount int) int { return (rowCount + rowsPerWord - 1) / rowsPerWord }

func (b *bitset) initialize(budget *memory.Budget, maxRows int) (err error) {
	b.array, err = memory.NewArray[uint64](budget, countWords(maxRows))
	return err
}

func (b *bitset) grow(rowCount int) error { return b.array.Grow(countWords(rowCount)) }

func (b *bitset) shrink(rowCount int) { b.array.Shrink(countWords(rowCount)) }

func (b *bitset) contains(row uint32) bool {
	return b.array.Items[row/rowsPerWord]>>(row%rowsPerWord)&1 != 0
}

func (b *bitset) set(row uint32, isMember bool) {
	word := &b.array.Items[row/rowsPerWord]
	*word = *word&^(1<<(row%rowsPerWord)) | uint64(convertToInt(isMember))<<(row%rowsPerWord)
}

// convertToInt compiles to a flag move, which keeps filter loops free of branches.
func convertToInt(value bool) int {
	if value {
		return 1
	}
	return 0
}
