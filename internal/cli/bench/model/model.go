// Package model tracks what a cluster must contain while writes and reads run
// concurrently, and checks answers against it. It performs no I/O.
//
// Only one batch at a time writes a slot, so each slot's states form a sequence.
// A read may observe the state that was acknowledged when it began, any state
// acknowledged since, or any state still in flight.
package model

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

const (
	stripeCount = 8192
	chunkSize   = 1 << 16
)

type flags uint8

const (
	// isUsed: a create in the slot has been acknowledged.
	isUsed flags = 1 << iota
	isLive
	// isReserved: a purge will delete the listing, and no other write selects it.
	isReserved
	// mayBePurged: a purge job may have deleted the listing.
	mayBePurged
	// isUnresolved: a write's outcome is permanently unknown, and it stays pending.
	isUnresolved
)

// entry is the acknowledged state of a slot, in 24 bytes.
type entry struct {
	version           uint64
	generation        uint32
	acknowledgedMs    uint32
	priceRevision     uint16
	titleRevision     uint16
	embeddingRevision uint16
	epoch             uint8
	flags             flags
}

// state is one element of a slot's sequence.
type state struct {
	listing workload.Listing
	// version is the store's version. For a pending state it is the last
	// acknowledged version of the id, which the actual one exceeds.
	version   uint64
	isLive    bool
	isPending bool
}

type pendingState struct {
	state
	batch *Batch
}

type supersededState struct {
	state
	// lastTicket is the last read that began before the next state was acknowledged.
	lastTicket uint64
}

// stripe guards the entries of the slots that are equal modulo stripeCount.
type stripe struct {
	mutex   sync.Mutex
	pending []pendingState
	// superseded is ordered by lastTicket, and is kept only for reads in progress.
	superseded []supersededState
}

// Model is the expected contents of one partition. It is safe for concurrent use.
type Model struct {
	generator *workload.Generator
	metric    vector.Metric
	partition uint32
	origin    time.Time

	stripes [stripeCount]stripe
	// chunks[i] is set before slotCount exceeds i*chunkSize.
	chunks    [1 << 32 / chunkSize]*[chunkSize]entry
	slotCount atomic.Uint32
	epoch     atomic.Uint32

	liveCount, unresolvedCount atomic.Int64

	freeMutex sync.Mutex
	freeSlots []uint32

	tickets ticketRegistry
}

// New returns the model of an empty partition.
func New(generator *workload.Generator, metric vector.Metric, partition uint32) *Model {
	m := &Model{generator: generator, metric: metric, partition: partition, origin: time.Now()}
	m.tickets.oldest.Store(1)
	return m
}

// GetLiveCount returns the number of listings in the acknowledged state.
func (m *Model) GetLiveCount() int64 { return m.liveCount.Load() }

// GetUnresolvedCount returns the number of writes whose outcome stayed unknown.
func (m *Model) GetUnresolvedCount() int64 { return m.unresolvedCount.Load() }

// GetSlotCount returns the exclusive upper bound of the slots in use.
func (m *Model) GetSlotCount() uint32 { return m.slotCount.Load() }

func (m *Model) readClockMs() uint32 { return uint32(time.Since(m.origin).Milliseconds()) }

// lockedSlot gives access to one slot until unlock is called.
type lockedSlot struct {
	*entry
	stripe *stripe
	model  *Model
	slot   uint32
}

func (m *Model) lockSlot(slot uint32) lockedSlot {
	s := lockedSlot{&m.chunks[slot/chunkSize][slot%chunkSize], &m.stripes[slot%stripeCount], m, slot}
	s.stripe.mutex.Lock()
	return s
}

func (s lockedSlot) unlock() { s.stripe.mutex.Unlock() }

func (s lockedSlot) getAcknowledged() state {
	identity := workload.Identity{Partition: s.model.partition, Slot: s.slot, Generation: s.generation}
	return state{
		listing: workload.Listing{
			Identity: identity, Epoch: s.epoch,
			PriceRevision: s.priceRevision, EmbeddingRevision: s.embeddingRevision, TitleRevision: s.titleRevision,
		},
		version: s.version,
		isLive:  s.flags&isLive != 0,
	}
}

// getLatest returns the slot's last state, and the batch that writes it or nil.
func (s lockedSlot) getLatest() (state, *Batch) {
	for i := len(s.stripe.pending) - 1; i >= 0; i-- {
		if pending := &s.stripe.pending[i]; pending.listing.Slot == s.slot {
			return pending.state, pending.batch
		}
	}
	return s.getAcknowledged(), nil
}

// acknowledgeState makes next the acknowledged state.
func (s lockedSlot) acknowledgeState(next state) {
	previous, tickets := s.getAcknowledged(), &s.model.tickets
	lastTicket, oldestTicket := tickets.last.Load(), tickets.oldest.Load()
	superseded := s.stripe.superseded
	for len(superseded) > 0 && superseded[0].lastTicket < oldestTicket {
		superseded = superseded[1:]
	}
	if lastTicket >= oldestTicket {
		superseded = append(superseded, supersededState{previous, lastTicket})
	}
	s.stripe.superseded = superseded

	*s.entry = entry{
		version: next.version, generation: next.listing.Generation, priceRevision: next.listing.PriceRevision,
		embeddingRevision: next.listing.EmbeddingRevision, titleRevision: next.listing.TitleRevision, epoch: next.listing.Epoch,
		acknowledgedMs: s.model.readClockMs(), flags: s.flags&^isLive | isUsed,
	}
	if next.isLive {
		s.flags |= isLive
	}
	switch {
	case next.isLive && !previous.isLive:
		s.model.liveCount.Add(1)
	case previous.isLive && !next.isLive:
		s.model.liveCount.Add(-1)
	}
}

// freeSlot offers a slot with no listing and no pending write to later creates.
func (s lockedSlot) freeSlot() {
	s.flags &= isUsed
	s.model.freeMutex.Lock()
	defer s.model.freeMutex.Unlock()
	s.model.freeSlots = append(s.model.freeSlots, s.slot)
}

func (m *Model) allocateSlot() uint32 {
	m.freeMutex.Lock()
	defer m.freeMutex.Unlock()
	if len(m.freeSlots) > 0 {
		slot := m.freeSlots[0]
		m.freeSlots = m.freeSlots[1:]
		return slot
	}
	slot := m.slotCount.Load()
	if slot%chunkSize == 0 {
		m.chunks[slot/chunkSize] = new([chunkSize]entry)
	}
	m.slotCount.Add(1)
	return slot
}

// GetListing returns the last acknowledged listing of slot, and whether it exists.
func (m *Model) GetListing(slot uint32) (workload.Listing, bool) {
	s := m.lockSlot(slot)
	defer s.unlock()
	acknowledged := s.getAcknowledged()
	return acknowledged.listing, acknowledged.isLive
}

// ticketRegistry numbers reads in the order in which they begin.
type ticketRegistry struct {
	mutex  sync.Mutex
	active list.List
	// oldest is the lowest ticket in progress, or last+1 if there is none.
	last, oldest atomic.Uint64
}

func (r *ticketRegistry) acquireTicket() *list.Element {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.active.PushBack(r.last.Add(1))
}

func (r *ticketRegistry) releaseTicket(element *list.Element) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.active.Remove(element)
	oldest := r.last.Load() + 1
	if front := r.active.Front(); front != nil {
		oldest = front.Value.(uint64)
	}
	r.oldest.Store(oldest)
}
