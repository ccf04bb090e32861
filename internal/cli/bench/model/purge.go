package model

import (
	"context"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/cli/workload"
)

// Purge is the set of listings that match one purge filter. No other write
// touches them, and no later listing matches the filter.
type Purge struct {
	model  *Model
	Filter workload.Filter
	Slots  []uint32
}

// BeginPurge starts the next epoch, reserves the listings that expire with it,
// and waits for their pending writes. Purges must not overlap.
func (m *Model) BeginPurge(ctx context.Context) (*Purge, error) {
	purge := &Purge{model: m, Filter: m.generator.BuildPurgeFilter(m.partition, uint8(m.epoch.Add(1)))}
	var reservedSlots []uint32
	for slot := range m.slotCount.Load() {
		s := m.lockSlot(slot)
		// A pending delete may be refused, so its listing is reserved too.
		if latest, owner := s.getLatest(); (latest.isLive || owner != nil) &&
			m.generator.ComputeExpiry(latest.listing) < purge.Filter.ExpiresAt.End {
			s.flags |= isReserved
			reservedSlots = append(reservedSlots, slot)
		}
		s.unlock()
	}
	for len(reservedSlots) > 0 {
		if reservedSlots = slices.DeleteFunc(reservedSlots, purge.collectSlot); len(reservedSlots) > 0 {
			time.Sleep(time.Millisecond)
		}
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
	}
	return purge, nil
}

// collectSlot adds slot to the purge if its listing still exists. It returns
// false while a write is in flight.
func (p *Purge) collectSlot(slot uint32) bool {
	s := p.model.lockSlot(slot)
	defer s.unlock()
	_, owner := s.getLatest()
	switch {
	case s.flags&isReserved == 0: // The listing was deleted or never created.
	case s.flags&isUnresolved != 0:
		s.flags |= mayBePurged
	case owner != nil:
		return false
	default:
		p.Slots = append(p.Slots, slot)
	}
	return true
}

// PlanDeletes returns the batch that deletes Slots[first:end].
func (p *Purge) PlanDeletes(first, end int) *Batch {
	batch := &Batch{}
	for _, slot := range p.Slots[first:end] {
		s := p.model.lockSlot(slot)
		s.addPending(batch, workload.Delete, s.getAcknowledged())
		s.unlock()
	}
	return batch
}

// BeginJob allows reads to find each listing present or absent.
func (p *Purge) BeginJob() {
	for _, slot := range p.Slots {
		s := p.model.lockSlot(slot)
		s.flags |= mayBePurged
		s.unlock()
	}
}

// CompleteJob records that the purge job is done, which acknowledges every delete.
func (p *Purge) CompleteJob() {
	for _, slot := range p.Slots {
		s := p.model.lockSlot(slot)
		deleted := s.getAcknowledged()
		deleted.isLive = false
		s.acknowledgeState(deleted)
		s.freeSlot()
		s.unlock()
	}
}
