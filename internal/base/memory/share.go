package memory

import "sync"

// Class is a kind of request that has a Share of the request budget.
type Class uint8

// The classes of requests.
const (
	Reads Class = iota
	Writes
	Deletes
	Control
	// ElasticWrites has no reserve.
	ElasticWrites
	ClassCount
)

// Share is one class's use of a Budget. It uses its reserve first, which nothing
// else can take, and then competes for the rest. It is safe for concurrent use.
type Share struct {
	budget       *Budget
	reserveBytes int64

	mutex     sync.Mutex
	usedBytes int64
}

// CreateReserves gives each class its reserve, and returns b. It must precede any other use of b.
func (b *Budget) CreateReserves() *Budget {
	for class, divisor := range [...]int64{Reads: 8, Writes: 16, Deletes: 64, Control: 64} {
		b.shares[class].reserveBytes = b.limit / divisor
		b.available.TryAcquire(b.limit / divisor)
	}
	return b
}

// GetShare returns the share of class.
func (b *Budget) GetShare(class Class) *Share { return &b.shares[class] }

// TryReserve is Budget.TryReserve for the share's class.
func (s *Share) TryReserve(size int64) error {
	if !s.TryReserveBelow(size, s.budget.limit) {
		return s.budget.newExhaustedError(size)
	}
	return nil
}

// TryReserveBelow reserves size bytes if they fit the reserve, or if they are available
// and the use of the whole budget stays at or below ceiling.
func (s *Share) TryReserveBelow(size, ceiling int64) bool {
	budget := s.budget
	s.mutex.Lock()
	excess := min(s.usedBytes+size-s.reserveBytes, size)
	fits := excess <= 0 || budget.Used()+size <= ceiling && budget.available.TryAcquire(excess)
	if fits {
		s.usedBytes += size
		budget.used.Add(size)
	}
	s.mutex.Unlock()
	if fits {
		budget.collectBeforeAllocation(size)
	}
	return fits
}

// HasRoom reports whether the reserve or ceiling has room for size more bytes.
func (s *Share) HasRoom(size, ceiling int64) bool {
	return s.Used()+size <= s.reserveBytes || s.budget.Used()+size <= ceiling
}

// Release returns size bytes that were reserved from this share.
func (s *Share) Release(size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.budget.used.Add(-size)
	if excess := min(s.usedBytes-s.reserveBytes, size); excess > 0 {
		s.budget.available.Release(excess)
	}
	s.usedBytes -= size
}

// TryTransfer moves size reserved bytes from s to target, which has no reserve. It fails if the budget has no room for
// the part of them that is in the reserve of s.
func (s *Share) TryTransfer(target *Share, size int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if inReserve := size - max(min(s.usedBytes-s.reserveBytes, size), 0); !s.budget.available.TryAcquire(inReserve) {
		return false
	}
	s.usedBytes -= size
	target.mutex.Lock()
	defer target.mutex.Unlock()
	target.usedBytes += size
	return true
}

// Used returns the number of bytes that the class has reserved.
func (s *Share) Used() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.usedBytes
}
