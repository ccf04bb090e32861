package model

import (
	"cmp"
	"container/list"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// AreDistancesEqual reports whether a and b differ only by float32 rounding.
func AreDistancesEqual(a, b float32) bool {
	return math.Abs(float64(a-b)) <= 1e-6+1e-5*math.Abs(float64(b))
}

// Witness is a listing that an answer must contain if the answer has room for it.
// The zero value requires nothing.
type Witness struct {
	Listing workload.Listing
	// version is 0 if the listing is too recent for the indexes to have to cover it.
	version uint64
}

// GetWitness returns the listing in slot, and whether it exists. Answers must
// contain it only if it has been unchanged for at least minAge.
func (m *Model) GetWitness(slot uint32, minAge time.Duration) (Witness, bool) {
	s := m.lockSlot(slot)
	defer s.unlock()
	acknowledged := s.getAcknowledged()
	witness := Witness{Listing: acknowledged.listing}
	if ageMs := m.readClockMs() - s.acknowledgedMs; acknowledged.isLive &&
		(minAge == 0 || int64(ageMs) > minAge.Milliseconds()+1) {
		witness.version = acknowledged.version
	}
	return witness, acknowledged.isLive
}

// DrawWitness calls GetWitness for a random listing. Witness.Listing is valid
// input for the generator even if the partition is empty.
func (m *Model) DrawWitness(random *rand.Rand, minAge time.Duration) Witness {
	slotCount := m.slotCount.Load()
	for drawIndex := 0; drawIndex < maxDrawCount && slotCount > 0; drawIndex++ {
		if witness, exists := m.GetWitness(random.Uint32N(slotCount), minAge); exists {
			return witness
		}
	}
	return Witness{Listing: workload.Listing{Identity: workload.Identity{Partition: m.partition}}}
}

// IsRequired reports whether witness was old enough and no write can have changed it since.
func (m *Model) IsRequired(witness Witness) bool {
	if witness.version == 0 {
		return false
	}
	s := m.lockSlot(witness.Listing.Slot)
	defer s.unlock()
	latest, _ := s.getLatest()
	return s.flags&mayBePurged == 0 && latest == state{listing: witness.Listing, version: witness.version, isLive: true}
}

// Read checks the answer to one request. Each check returns nil or the first violation.
type Read struct {
	model   *Model
	element *list.Element
}

// BeginRead must be called before the request is sent, and End after its answer is checked.
func (m *Model) BeginRead() Read { return Read{m, m.tickets.acquireTicket()} }

// End releases the superseded states that only this read could observe.
func (r Read) End() { r.model.tickets.releaseTicket(r.element) }

// selectStates returns the states of slot that the read may observe and that
// satisfy predicate, and the acknowledged state.
func (r Read) selectStates(slot uint32, predicate func(state) bool) (selected []state, acknowledged state) {
	if slot >= r.model.slotCount.Load() {
		if predicate(state{}) {
			selected = []state{{}}
		}
		return selected, state{}
	}
	s := r.model.lockSlot(slot)
	defer s.unlock()
	consider := func(candidate state) {
		if candidate.listing.Slot == slot && predicate(candidate) {
			selected = append(selected, candidate)
		}
	}
	acknowledged = s.getAcknowledged()
	consider(acknowledged)
	if s.flags&mayBePurged != 0 {
		consider(state{listing: acknowledged.listing})
	}
	for _, pending := range s.stripe.pending {
		consider(pending.state)
	}
	ticket := r.element.Value.(uint64)
	for _, superseded := range slices.Backward(s.stripe.superseded) {
		if superseded.lastTicket < ticket {
			break
		}
		consider(superseded.state)
	}
	return selected, acknowledged
}

// CheckKeyRead checks the result of a key read with embedding. A nil record means absent.
func (r Read) CheckKeyRead(identity workload.Identity, record *lagboundv1.Record) error {
	if record == nil {
		absentStates, acknowledged := r.selectStates(identity.Slot, func(candidate state) bool {
			return !candidate.isLive || candidate.listing.Identity != identity
		})
		if len(absentStates) == 0 {
			return fmt.Errorf("lost write: %s is absent, but version %d was acknowledged", identity.FormatID(), acknowledged.version)
		}
		return nil
	}
	if record.GetId() != identity.FormatID() {
		return fmt.Errorf("id is %q; expected %q", record.GetId(), identity.FormatID())
	}
	return r.checkRecord(record, nil,
		func(embedding []float32) bool { return slices.Equal(embedding, record.GetEmbedding()) })
}

// checkRecord checks that record is an observable version and has its contents.
// query and matchesEmbedding may be nil.
func (r Read) checkRecord(record *lagboundv1.Record, query *workload.TextQuery, matchesEmbedding func([]float32) bool) error {
	id, version := record.GetId(), record.GetVersion()
	identity, ok := workload.ParseID(id)
	if !ok {
		return fmt.Errorf("id %q was never written", id)
	}
	if identity.Partition != r.model.partition {
		return nil // Only the driver of that partition knows its versions.
	}
	candidates, acknowledged := r.selectStates(identity.Slot, func(candidate state) bool {
		matchesVersion := candidate.isPending && version > candidate.version || !candidate.isPending && version == candidate.version
		return matchesVersion && candidate.isLive && candidate.listing.Identity == identity
	})
	if len(candidates) == 0 {
		if acknowledged.isLive && acknowledged.listing.Identity == identity {
			return fmt.Errorf("stale or unwritten version: %s has version %d; the acknowledged version is %d",
				id, version, acknowledged.version)
		}
		return fmt.Errorf("deleted or unwritten record: %s was returned with version %d", id, version)
	}
	actual := workload.DecodeFields(record.GetFields())
	var mismatch error
	for _, candidate := range candidates {
		text := r.model.generator.ComputeText(candidate.listing)
		switch expected := r.model.generator.ComputeFields(candidate.listing); {
		case expected != actual:
			mismatch = fmt.Errorf("wrong fields: version %d of %s has %+v; expected %+v", version, id, actual, expected)
		case !text.IsStoredIn(record.GetFields()):
			mismatch = fmt.Errorf("wrong text: version %d of %s lacks the title %q or its description",
				version, id, workload.FormatWords(text.Title))
		case query != nil && !query.Matches(&text):
			mismatch = fmt.Errorf("text mismatch: version %d of %s does not match {%v}", version, id, query.ToProto())
		case matchesEmbedding != nil && !matchesEmbedding(r.model.generator.ComputeEmbedding(candidate.listing)):
			mismatch = fmt.Errorf("wrong embedding or distance (%g) for version %d of %s", record.GetDistance(), version, id)
		default:
			return nil
		}
	}
	return mismatch
}

// Request describes a search or a query.
type Request struct {
	Filter    workload.Filter
	Embedding []float32
	// Text, if not nil, restricts the results.
	Text           *workload.TextQuery
	IsRankedByText bool
	Ranking        workload.Ranking
	// HasFacets asks for the count and three facets, with PageSampleSize.
	HasFacets bool
	// Limit is the query's limit or the search's k.
	Limit int
	// Witness matches Filter.
	Witness Witness
}

// IsQuery reports whether the results are in the order of fields.
func (r *Request) IsQuery() bool { return r.Embedding == nil && !r.IsRankedByText }

// computeSortKey returns the position that a response claims for record.
func (r *Request) computeSortKey(record *lagboundv1.Record, fields workload.Fields) workload.SortKey {
	switch {
	case r.IsQuery():
		return r.Ranking.ComputeSortKey(fields)
	case r.IsRankedByText || r.Ranking.Boosts != nil:
		return workload.SortKey{-record.GetScore()}
	default:
		return workload.SortKey{float64(record.GetDistance())}
	}
}

// checkVectorScore applies the formula of docs/guides/boosts.md to the distance of record.
func (m *Model) checkVectorScore(request *Request, record *lagboundv1.Record, fields workload.Fields) error {
	if request.Embedding == nil || request.Ranking.Boosts == nil {
		return nil
	}
	distance := float64(record.GetDistance())
	base := 1 / (1 + distance)
	if m.metric == vector.Cosine {
		base = 1 - distance/2
	} else if m.metric == vector.Dot && distance < 0 {
		base = 1 - distance
	}
	expected := base * request.Ranking.ComputeFactor(fields.Signals)
	if math.Abs(record.GetScore()-expected) > 1e-4*expected {
		return fmt.Errorf("wrong score: %s has %g; expected %g", record.GetId(), record.GetScore(), expected)
	}
	return nil
}

// CheckResults checks the records that a search or query returned.
func (r Read) CheckResults(request *Request, records []*lagboundv1.Record) error {
	if len(records) > request.Limit {
		return fmt.Errorf("%d records exceed the limit %d", len(records), request.Limit)
	}
	seenIDs := make(map[string]bool, len(records))
	lastSortKey := workload.SortKey{math.Inf(-1)}
	for _, record := range records {
		fields := workload.DecodeFields(record.GetFields())
		sortKey := request.computeSortKey(record, fields)
		var matchesDistance func([]float32) bool
		if request.Embedding != nil {
			matchesDistance = func(embedding []float32) bool {
				return AreDistancesEqual(record.GetDistance(), vector.ComputeDistance(r.model.metric, request.Embedding, embedding))
			}
		}
		err := cmp.Or(r.checkRecord(record, request.Text, matchesDistance), r.model.checkVectorScore(request, record, fields))
		if err != nil {
			return err
		}
		switch {
		case seenIDs[record.GetId()]:
			return fmt.Errorf("duplicate result: %s", record.GetId())
		case !request.Filter.Matches(fields):
			return fmt.Errorf("filter mismatch: %s has %+v; the filter is %+v", record.GetId(), fields, request.Filter)
		case sortKey.Compare(lastSortKey) < 0:
			return fmt.Errorf("wrong order: %s with %g follows %g", record.GetId(), sortKey, lastSortKey)
		}
		seenIDs[record.GetId()], lastSortKey = true, sortKey
	}
	// A full page of a search is approximate, and may omit any listing.
	witness := request.Witness.Listing
	hasRoom := len(records) < request.Limit ||
		request.IsQuery() && request.Ranking.ComputeSortKey(r.model.generator.ComputeFields(witness)).Compare(lastSortKey) < 0
	if hasRoom && !seenIDs[witness.FormatID()] && r.model.IsRequired(request.Witness) {
		return fmt.Errorf("incomplete result: %d of %d records omit version %d of %s; the filter is %+v",
			len(records), request.Limit, request.Witness.version, witness.FormatID(), request.Filter)
	}
	return nil
}
