package fieldindex

import (
	"unsafe"

	"github.com/lagbound/lagbound/internal/base/memory"
)

// pool allocates off-heap blocks of one size, so it cannot fragment. A free
// block holds the link to the next free block in its first four bytes.
type pool[T any] struct {
	array *memory.Array[T]
	// blockCount is the high-water mark.
	blockCount int
	freeCount  int
	firstFree  uint32
}

func (p *pool[T]) initialize(budget *memory.Budget, capacity int) (err error) {
	p.array, err = memory.NewArray[T](budget, capacity)
	return err
}

func (p *pool[T]) get(id uint32) *T { return &p.array.Items[id] }

func (p *pool[T]) getFreeLink(id uint32) *uint32 { return (*uint32)(unsafe.Pointer(p.get(id))) }

// reserve guarantees that the next count calls of allocate succeed.
func (p *pool[T]) reserve(count int) error {
	if count <= p.freeCount {
		return nil
	}
	return p.array.Grow(p.blockCount + count - p.freeCount)
}

// allocate returns a reserved block with arbitrary contents.
func (p *pool[T]) allocate() uint32 {
	if p.freeCount == 0 {
		p.blockCount++
		return uint32(p.blockCount - 1)
	}
	id := p.firstFree
	p.firstFree = *p.getFreeLink(id)
	p.freeCount--
	return id
}

// appendNextFree appends the free blocks that the next count calls of allocate return.
func (p *pool[T]) appendNextFree(ids []uint32, count int) []uint32 {
	for i, id := 0, p.firstFree; i < min(count, p.freeCount); i, id = i+1, *p.getFreeLink(id) {
		ids = append(ids, id)
	}
	return ids
}

func (p *pool[T]) release(id uint32) {
	*p.getFreeLink(id), p.firstFree = p.firstFree, id
	p.freeCount++
}

func (p *pool[T]) getUsedCount() int { return p.blockCount - p.freeCount }
