package fieldindex

import "github.com/lagbound/lagbound/internal/base/memory"

// pool allocates off-heap blocks of one size. Allocate requires a reservation, and its block has arbitrary contents.
type pool[T any] struct {
	memory.Allocator
	array *memory.Array[T]
}

func (p *pool[T]) initialize(budget *memory.Budget, capacity int) (err error) {
	p.array, err = memory.NewArray[T](budget, capacity)
	return err
}

func (p *pool[T]) get(id uint32) *T { return &p.array.Items[id] }

// reserve guarantees that the next count calls of Allocate return accessible blocks.
func (p *pool[T]) reserve(count int) error {
	if count <= p.GetFreeCount() {
		return nil
	}
	return p.array.Grow(p.GetUsedCount() + count)
}

// compactBlocks is Compact for the blocks and their memory. It calls updateReferences after it has copied a block.
func (p *pool[T]) compactBlocks(maxMoveCount int, updateReferences func(from, to uint32)) bool {
	hasShrunk := p.Compact(maxMoveCount, func(from, to uint32) {
		*p.get(to) = *p.get(from)
		updateReferences(from, to)
	})
	p.array.Shrink(p.GetLimit())
	return hasShrunk
}
