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
	// merged is the result of the merge in progress, or nil. It is in usedBytes, and occupies the spare bytes.
	merged *region
}

// NewPool reserves spareBytes from budget, or returns memory.ErrExhausted.
func NewPool(budget *memory.Budget, spareBytes int64) (*Pool, error) {
	if err := budget.TryReserve(spareBytes); err != nil {
		return nil, err
	}
	return &Pool{budget: budget, spareBytes: spareBytes, reservedBytes: spareBytes}, nil
}

// GetUsedBytes returns the size of the segments, including those that are being built, apart from the spare bytes.
func (p *Pool) GetUsedBytes() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usedBytes - p.getMergedBytes()
}

func (p *Pool) getMergedBytes() int64 {
	if p.merged == nil {
		return 0
	}
	return min(p.merged.chargedBytes, p.spareBytes)
}

// EndMerge follows the release of a merge's sources, whose memory replaces the spare bytes that its result took.
func (p *Pool) EndMerge() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.merged = nil
}

// Close releases the spare bytes. Each segment releases its own.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.spareBytes = 0
	p.mutex.Unlock()
	p.shrinkRegion(&region{}, 0)
}

func (p *Pool) reserveRegion(added *region, mayUseSpare bool) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	missingBytes := p.usedBytes + added.chargedBytes - p.reservedBytes
	if !mayUseSpare {
		missingBytes += p.spareBytes - p.getMergedBytes()
	}
	if missingBytes > 0 {
		if err := p.budget.TryReserve(missingBytes); err != nil {
			return err
		}
		p.reservedBytes += missingBytes
	}
	if p.usedBytes += added.chargedBytes; mayUseSpare {
		p.merged = added
	}
	return nil
}

func (p *Pool) shrinkRegion(shrunk *region, keptBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.usedBytes, shrunk.chargedBytes = p.usedBytes-shrunk.chargedBytes+keptBytes, keptBytes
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
	mapped := &region{pool: p, chargedBytes: estimateRegionBytes(size)}
	err := p.reserveRegion(mapped, mayUseSpare)
	if err != nil {
		return nil, err
	}
	if mapped.array, err = memory.NewScratchArray[byte](size); err != nil {
		p.shrinkRegion(mapped, 0)
		return nil, err
	}
	return mapped, nil
}

func (r *region) shrinkTo(size int) {
	keptBytes := estimateRegionBytes(size)
	r.array.Shrink(size)
	r.array.DiscardSuffix(int(keptBytes))
	r.pool.shrinkRegion(r, keptBytes)
}

func (r *region) close() {
	r.array.Close()
	r.pool.shrinkRegion(r, 0)
}
