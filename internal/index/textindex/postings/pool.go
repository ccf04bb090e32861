package postings

import (
	"os"
	"sync"

	"github.com/lagbound/lagbound/internal/base/memory"
)

// Pool maps the memory of segments, and reserves it from a budget. It also keeps spare bytes reserved, which only a
// merge may use, so that deleted documents can be reclaimed when the budget is exhausted. It is safe for concurrent use.
type Pool struct {
	budget *memory.Budget

	mutex                                sync.Mutex
	spareBytes, usedBytes, reservedBytes int64
}

// NewPool reserves spareBytes from budget, or returns memory.ErrExhausted.
func NewPool(budget *memory.Budget, spareBytes int64) (*Pool, error) {
	if err := budget.TryReserve(spareBytes); err != nil {
		return nil, err
	}
	return &Pool{budget: budget, spareBytes: spareBytes, reservedBytes: spareBytes}, nil
}

// GetUsedBytes returns the size of the segments, including those that are being built.
func (p *Pool) GetUsedBytes() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usedBytes
}

// Close releases the spare bytes. Each segment releases its own.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.spareBytes = 0
	p.mutex.Unlock()
	p.releaseBytes(0)
}

func (p *Pool) reserveBytes(size int64, mayUseSpare bool) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	missingBytes := p.usedBytes + size - p.reservedBytes
	if !mayUseSpare {
		missingBytes += p.spareBytes
	}
	if missingBytes > 0 {
		if err := p.budget.TryReserve(missingBytes); err != nil {
			return err
		}
		p.reservedBytes += missingBytes
	}
	p.usedBytes += size
	return nil
}

func (p *Pool) releaseBytes(size int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.usedBytes -= size
	if excessBytes := p.reservedBytes - p.usedBytes - p.spareBytes; excessBytes > 0 {
		p.budget.Release(excessBytes)
		p.reservedBytes -= excessBytes
	}
}

// region is zeroed off-heap memory that is charged to a pool.
type region struct {
	pool         *Pool
	array        *memory.Array[byte]
	chargedBytes int64
}

// getRegionUnitBytes charges a small region only for the pages that it can touch, because most batches are small.
func getRegionUnitBytes(size int) int {
	const maxSmallBytes = 1 << 20
	if size <= maxSmallBytes {
		return os.Getpagesize()
	}
	return int(memory.EstimateArrayBytes(1))
}

func estimateRegionBytes(size int) int64 {
	unitBytes := getRegionUnitBytes(size)
	return int64((size + unitBytes - 1) / unitBytes * unitBytes)
}

func (p *Pool) mapRegion(size int, mayUseSpare bool) (*region, error) {
	chargedBytes := estimateRegionBytes(size)
	if err := p.reserveBytes(chargedBytes, mayUseSpare); err != nil {
		return nil, err
	}
	array, err := memory.NewScratchArray[byte](size)
	if err != nil {
		p.releaseBytes(chargedBytes)
		return nil, err
	}
	return &region{p, array, chargedBytes}, nil
}

func (r *region) shrinkTo(size int) {
	keptBytes := estimateRegionBytes(size)
	r.array.Shrink(size)
	r.array.DiscardSuffix(int(keptBytes))
	releasedBytes := r.chargedBytes - keptBytes
	r.chargedBytes -= releasedBytes
	r.pool.releaseBytes(releasedBytes)
}

func (r *region) close() {
	r.array.Close()
	r.pool.releaseBytes(r.chargedBytes)
}
