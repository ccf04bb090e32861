package model

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// A change draws up to maxDrawCount slots to find a listing that no other batch
// is writing. Only the first zipfDrawCount draws of an edit are Zipf-distributed.
const maxDrawCount, zipfDrawCount = 128, 16

// Change is one planned write.
type Change struct {
	Kind workload.ChangeKind
	// Listing is the result of the change, or what it deletes.
	Listing workload.Listing
}

// Batch is a sequence of pending changes. It owns their slots until CompleteBatch.
type Batch struct {
	Changes []Change
}

// PlanBatch returns size changes of mix. Edits select Zipf-distributed listings,
// and deletes uniform ones. A change that finds no listing becomes a create.
func (m *Model) PlanBatch(random *rand.Rand, mix workload.Mix, size int) *Batch {
	batch := &Batch{Changes: make([]Change, 0, size)}
	for range size {
		if kind := mix.SelectKind(random.Float64()); kind == workload.Create || !m.planUpdate(random, batch, kind) {
			m.planCreate(batch, m.allocateSlot())
		}
	}
	return batch
}

// PlanCreates returns a batch that creates count listings.
func (m *Model) PlanCreates(count int) *Batch { return m.PlanCreatesOf(m.AllocateIdentities(count)) }

// AllocateIdentities reserves count slots for PlanCreatesOf, and returns the identities of their next listings.
func (m *Model) AllocateIdentities(count int) []workload.Identity {
	identities := make([]workload.Identity, count)
	for i := range identities {
		s := m.lockSlot(m.allocateSlot())
		identities[i] = s.getNextIdentity()
		s.unlock()
	}
	return identities
}

func (s lockedSlot) getNextIdentity() workload.Identity {
	identity := s.getAcknowledged().listing.Identity
	if s.flags&isUsed != 0 {
		identity.Generation++
	}
	return identity
}

// PlanCreatesOf returns a batch that creates identities, which come from AllocateIdentities.
func (m *Model) PlanCreatesOf(identities []workload.Identity) *Batch {
	batch := &Batch{Changes: make([]Change, 0, len(identities))}
	for _, identity := range identities {
		m.planCreate(batch, identity.Slot)
	}
	return batch
}

func (m *Model) planCreate(batch *Batch, slot uint32) {
	s := m.lockSlot(slot)
	defer s.unlock()
	// Reading the epoch under the lock means that BeginPurge either sees this
	// pending create or has already started the epoch.
	listing := workload.Listing{Identity: s.getNextIdentity(), Epoch: uint8(m.epoch.Load())}
	s.addPending(batch, workload.Create, state{listing: listing})
}

func (m *Model) planUpdate(random *rand.Rand, batch *Batch, kind workload.ChangeKind) bool {
	slotCount := m.slotCount.Load()
	for drawIndex := 0; drawIndex < maxDrawCount && slotCount > 0; drawIndex++ {
		slot := random.Uint32N(slotCount)
		if kind != workload.Delete && drawIndex < zipfDrawCount {
			slot = uint32(workload.ComputeZipfRank(random.Float64(), int(slotCount)))
		}
		s := m.lockSlot(slot)
		latest, owner := s.getLatest()
		isWritable := latest.isLive && s.flags&(isLive|isReserved) == isLive && (owner == nil || owner == batch)
		if isWritable {
			s.addPending(batch, kind, latest)
		}
		s.unlock()
		if isWritable {
			return true
		}
	}
	return false
}

// addPending appends the state that results from a change to latest.
func (s lockedSlot) addPending(batch *Batch, kind workload.ChangeKind, latest state) {
	switch kind {
	case workload.PriceEdit:
		latest.listing.PriceRevision++
	case workload.TitleEdit:
		latest.listing.TitleRevision++
	case workload.EmbeddingEdit:
		latest.listing.EmbeddingRevision++
	}
	latest.isLive, latest.isPending = kind != workload.Delete, true
	s.stripe.pending = append(s.stripe.pending, pendingState{latest, batch})
	batch.Changes = append(batch.Changes, Change{kind, latest.listing})
}

// CompleteBatch records the final result of each change. It returns an error if
// results contradict the acknowledged state. A change with an unknown outcome
// stays pending permanently, so that reads may observe either outcome.
func (m *Model) CompleteBatch(batch *Batch, results []*lagboundv1.OperationResult) error {
	var violations []error
	for i, change := range batch.Changes {
		s := m.lockSlot(change.Listing.Slot)
		if err := s.completeChange(change, results[i]); err != nil {
			violations = append(violations, fmt.Errorf("write of %s: %w", change.Listing.FormatID(), err))
		}
		s.unlock()
	}
	return errors.Join(violations...)
}

func (s lockedSlot) completeChange(change Change, result *lagboundv1.OperationResult) error {
	code := result.GetError().GetCode()
	if code == apierror.OutcomeUnknown || s.flags&isUnresolved != 0 {
		s.flags |= isUnresolved
		s.model.unresolvedCount.Add(1)
		return nil
	}
	index := slices.IndexFunc(s.stripe.pending, func(pending pendingState) bool { return pending.listing.Slot == s.slot })
	s.stripe.pending = slices.Delete(s.stripe.pending, index, index+1)

	var violation error
	isCreate := change.Kind == workload.Create
	switch {
	case code == apierror.NotFound:
		violation = fmt.Errorf("NOT_FOUND, but version %d was acknowledged", s.version)
	case result.GetError() != nil:
	case result.GetFound() == isCreate:
		violation = fmt.Errorf("found is %t; expected %t", isCreate, !isCreate)
	case !isCreate && result.GetVersion() <= s.version:
		violation = fmt.Errorf("version is %d; expected above the acknowledged version %d", result.GetVersion(), s.version)
	}
	if result.GetError() == nil {
		s.acknowledgeState(state{listing: change.Listing, version: result.GetVersion(), isLive: change.Kind != workload.Delete})
	}
	if _, owner := s.getLatest(); owner == nil && s.flags&isLive == 0 {
		s.freeSlot()
	}
	return violation
}
