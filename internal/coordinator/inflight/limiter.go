// Package inflight bounds the memory that client connections and requests in
// progress hold in the HTTP and gRPC servers.
package inflight

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/memory"
)

// Shares of the budget, in 32nds. Beyond its class's reserve, a request is subject to a
// ceiling on the budget's total use, which leaves room for admitted requests to finish.
const (
	shareCount = 32
	// maxReservationShare caps one reservation. A larger request holds this much,
	// which keeps every other large request out.
	maxReservationShare = 20
	largeCeilingShare   = 22
	writeCeilingShare   = 24
	readCeilingShare    = 28
	// A large write waits while other writes hold writeBacklogShare. Each is copied twice
	// more on its way to the log, and more of them would only lengthen its queue. Elastic writes of any size
	// wait likewise for each other.
	writeBacklogShare = 8
	// A secondary read leaves primaryShare free, for the reads of connections that have no other.
	primaryShare = 1
	// Long polls lower the cap by at most maxLongPollShare, so that two capped reservations never fit beside them.
	maxLongPollShare = 16
	// Administrative calls run one at a time, and wait for seconds. The governor cannot withhold what they hold.
	administrativeShare = 4
)

const (
	// callBytes covers a call's goroutine, headers and transport state.
	callBytes = 12 << 10
	// callGarbageBytes is about what a refused call allocates.
	callGarbageBytes = 4 << 10
	// initialBytes is what a request may charge before its reservation grows.
	initialBytes = 4 << 10
	// largeBytes is the size above which largeCeilingShare applies.
	largeBytes = 256 << 10

	maxWait = 200 * time.Millisecond
	// maxWaiterCount bounds the waiters of a class, since each may hold a
	// flow-control window of unread data.
	maxWaiterCount = 32
	retryDelay     = 100 * time.Millisecond
	// pressureDuration is how long a shortage keeps the strict transfer timeout on.
	pressureDuration = time.Second
)

// Limiter admits one server's connections and requests.
type Limiter struct {
	// AdmitWrite, if set before the first request, may refuse a Write.
	AdmitWrite func() error
	// BeforeWait, if set likewise, gets the context of each request that is about to wait for memory.
	BeforeWait func(context.Context)

	budget       *memory.Budget
	waiterCounts [memory.ClassCount]atomic.Int32
	// Secondary reads have a queue of their own.
	secondaryWaiterCount atomic.Int32
	administrativeCount  atomic.Int64
	lastShortage         atomic.Pointer[time.Time]
	reports              reportSet

	connections           *ConnectionSet
	connectionBytes       int64
	connectionWaiterCount atomic.Int32
	// connectionWaitMutex queues the waiters, so that only one polls.
	connectionWaitMutex sync.Mutex
}

// NewLimiter returns a limiter that reserves requests from budget, and connectionBytes
// for each connection from connections. If that is nil, it has a set of its own.
func NewLimiter(budget *memory.Budget, connections *ConnectionSet, connectionBytes int64) *Limiter {
	if connections == nil {
		connections = NewConnectionSet(budget.Limit(), math.MaxInt)
	}
	limiter := &Limiter{budget: budget, connections: connections, connectionBytes: connectionBytes}
	limiter.lastShortage.Store(&time.Time{})
	limiter.reports.byIdentity = map[any]*heldReport{}
	return limiter
}

// ThrottleInput is memory.Budget.ThrottleInput on the budget of requests.
func (l *Limiter) ThrottleInput(size int) { l.budget.ThrottleInput(size) }

// ThrottleCall is ThrottleInput for the garbage that a call leaves even if it is refused. It precedes Admit.
func (l *Limiter) ThrottleCall() { l.ThrottleInput(callGarbageBytes) }

func (l *Limiter) getShare(share int64) int64 { return l.budget.Limit() / shareCount * share }

func (l *Limiter) recordShortage() { l.lastShortage.Store(new(time.Now())) }

func (l *Limiter) isUnderPressure() bool {
	return time.Since(*l.lastShortage.Load()) < pressureDuration || l.budget.Used() > l.getShare(maxReservationShare+1)
}

// Reservation is the memory of one request. It is not safe for concurrent use.
type Reservation struct {
	limiter *Limiter
	ctx     context.Context
	class   Class
	share   *memory.Share
	// chargedBytes is what the request uses, and reservedBytes what it holds.
	chargedBytes, reservedBytes int64
	// isSecondary is set by AdmitSecondaryRead, isFanOut by ReserveFanOut, and isAdministrative by AdmitAdministrative.
	isSecondary, isFanOut, isAdministrative bool
	// report is set by SwitchToReport.
	report *heldReport
}

// Admit reserves the fixed cost of a request, or returns an Overloaded error.
func (l *Limiter) Admit(ctx context.Context, class Class) (*Reservation, error) {
	if class.isMutation() && l.AdmitWrite != nil {
		if err := l.AdmitWrite(); err != nil {
			return nil, err
		}
	}
	return l.reserveCall(ctx, class, false)
}

// AdmitSecondaryRead is Admit for a read whose connection has another in progress. Such reads cannot take
// the last of the memory, so the concurrent calls of one client do not exclude the other clients.
func (l *Limiter) AdmitSecondaryRead(ctx context.Context) (*Reservation, error) {
	return l.reserveCall(ctx, Read, true)
}

// AdmitAdministrative is Admit for a Control request that changes the cluster, or verifies it.
// It limits their number to what administrativeShare covers, and a quarter more for those that end the others' wait.
func (l *Limiter) AdmitAdministrative(ctx context.Context, rpcName string) (*Reservation, error) {
	limit := l.getShare(administrativeShare) / (callBytes + initialBytes)
	switch rpcName {
	case "Resume", "Recover", "Fork", "CancelPurge", "CancelUpdate", "AbortRestore":
		limit += limit / 4
	}
	if l.administrativeCount.Add(1) > limit {
		l.administrativeCount.Add(-1)
		return nil, apierror.NewOverloaded(retryDelay, "the node has reached its limit of %d administrative calls", limit)
	}
	reservation, err := l.reserveCall(ctx, Control, false)
	if err != nil {
		l.administrativeCount.Add(-1)
		return nil, err
	}
	reservation.isAdministrative = true
	return reservation, nil
}

func (l *Limiter) reserveCall(ctx context.Context, class Class, isSecondary bool) (*Reservation, error) {
	reservation := &Reservation{
		limiter: l, ctx: ctx, class: class, share: l.budget.GetShare(memory.Class(class)), chargedBytes: callBytes,
		isSecondary: isSecondary,
	}
	if err := reservation.ReserveHeadroom(initialBytes); err != nil {
		return nil, err
	}
	return reservation, nil
}

// ReserveHeadroom reserves room for size more bytes of charges. Reserving a large request
// in one step keeps several from each getting part of what they need.
func (r *Reservation) ReserveHeadroom(size int64) error {
	return r.growTo(min(r.chargedBytes+size, r.limiter.getMaxReservation()))
}

func (r *Reservation) growTo(total int64) error {
	if total <= r.reservedBytes || r.tryGrow(total) || r.waitToGrow(total) {
		return nil
	}
	budget := r.limiter.budget
	return apierror.NewOverloaded(retryDelay,
		"the request needs %d bytes of request memory, and %d of %d are in use, %d of them by its class",
		total, budget.Used(), budget.Limit(), r.share.Used())
}

// Charge records size more bytes in use, and grows the reservation if needed.
func (r *Reservation) Charge(size int64) error {
	if r.chargedBytes += size; r.chargedBytes <= r.reservedBytes {
		return nil
	}
	return r.ReserveHeadroom(min(r.chargedBytes/4, largeBytes))
}

// ReleaseUnused returns what was reserved but not charged.
func (r *Reservation) ReleaseUnused() {
	if unusedBytes := r.reservedBytes - r.chargedBytes - initialBytes; unusedBytes > 0 {
		r.share.Release(unusedBytes)
		r.reservedBytes -= unusedBytes
	}
}

// SwitchToResponse replaces the request's charges with a response of size bytes.
// Only a Read can fail: the client must learn the outcome of any other request,
// and its response is small.
func (r *Reservation) SwitchToResponse(size int64) error {
	r.chargedBytes = callBytes + size
	r.ReleaseUnused()
	if r.class == Read {
		r.isSecondary = false // A refusal would waste the finished work.
		return r.ReserveHeadroom(0)
	}
	if r.chargedBytes > r.reservedBytes {
		r.tryGrow(r.chargedBytes)
	}
	return nil
}

// HasRoomForResponse reports whether the ceiling on large reservations would admit a
// response of size bytes, after its request has released heldBytes of budget.
func HasRoomForResponse(budget *memory.Budget, size, heldBytes int64) bool {
	return size <= largeBytes ||
		budget.GetShare(memory.Reads).HasRoom(size-heldBytes, budget.Limit()/shareCount*largeCeilingShare)
}

// Release returns all reserved bytes. Further calls do nothing.
func (r *Reservation) Release() {
	if r.isAdministrative {
		r.limiter.administrativeCount.Add(-1)
		r.isAdministrative = false
	}
	if r.reservedBytes > 0 {
		r.share.Release(r.reservedBytes)
		r.reservedBytes = 0
	}
	if r.report != nil {
		r.limiter.releaseReport(r.report)
		r.report = nil
	}
}

func (r *Reservation) getCeiling(total int64) int64 {
	switch {
	case r.isFanOut && !r.isSecondary:
		return r.limiter.budget.Limit()
	case total > largeBytes && !r.isFanOut:
		return r.limiter.getShare(largeCeilingShare)
	case r.class.isMutation():
		return r.limiter.getShare(writeCeilingShare)
	case r.class == Read:
		return r.limiter.getShare(readCeilingShare)
	default:
		return r.limiter.budget.Limit()
	}
}

func (r *Reservation) tryGrow(total int64) bool {
	isQueued := r.class == Write && total > largeBytes && r.reservedBytes <= largeBytes ||
		r.class == ElasticWrite && r.reservedBytes <= callBytes+initialBytes
	if isQueued && r.share.Used() > r.limiter.getShare(writeBacklogShare) {
		return false
	}
	growth, ceiling := total-r.reservedBytes, r.getCeiling(total)
	if r.isSecondary && !r.share.HasRoom(growth+r.limiter.getShare(primaryShare), r.limiter.getShare(readCeilingShare)) {
		return false
	}
	if !r.share.TryReserveBelow(growth, ceiling) {
		return false
	}
	r.reservedBytes = total
	return true
}

// waitToGrow polls, because the budget's own queue is FIFO: a large write at its
// head would block every read behind it.
func (r *Reservation) waitToGrow(total int64) bool {
	r.limiter.recordShortage()
	waiterCount := &r.limiter.waiterCounts[r.class]
	if r.isSecondary {
		waiterCount = &r.limiter.secondaryWaiterCount
	}
	defer waiterCount.Add(-1)
	if waiterCount.Add(1) > maxWaiterCount {
		return false
	}
	if r.limiter.BeforeWait != nil {
		r.limiter.BeforeWait(r.ctx)
	}
	deadline := time.Now().Add(maxWait)
	for delay := time.Millisecond; r.ctx.Err() == nil && time.Now().Before(deadline); delay = min(2*delay, 8*time.Millisecond) {
		time.Sleep(delay)
		if r.tryGrow(total) {
			return true
		}
	}
	return false
}
