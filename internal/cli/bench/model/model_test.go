package model

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// fixture plays the cluster: it assigns versions and builds correct records.
type fixture struct {
	*Model
	t           *testing.T
	lastVersion uint64
}

func newFixture(t *testing.T, listingCount int) *fixture {
	generator := workload.NewGenerator(workload.Config{
		Dataset: workload.NewClusteredDataset(1, 20), PartitionCount: 2, PurgeFraction: 0.5,
	})
	f := &fixture{Model: New(generator, vector.Cosine, 0), t: t}
	f.acknowledgeBatch(f.PlanCreates(listingCount))
	return f
}

func (f *fixture) acknowledgeBatch(batch *Batch) {
	var results []*lagboundv1.OperationResult
	for _, change := range batch.Changes {
		f.lastVersion++
		results = append(results, &lagboundv1.OperationResult{Version: f.lastVersion, Found: change.Kind != workload.Create})
	}
	require.NoError(f.t, f.CompleteBatch(batch, results))
}

func (f *fixture) failBatch(batch *Batch, code apierror.Code) error {
	result := &lagboundv1.OperationResult{Error: &lagboundv1.Error{Code: code}}
	return f.CompleteBatch(batch, slices.Repeat([]*lagboundv1.OperationResult{result}, len(batch.Changes)))
}

func (f *fixture) planChange(slot uint32, kind workload.ChangeKind) *Batch {
	batch, s := &Batch{}, f.lockSlot(slot)
	defer s.unlock()
	s.addPending(batch, kind, s.getAcknowledged())
	return batch
}

func (f *fixture) buildRecord(listing workload.Listing, version uint64) *lagboundv1.Record {
	return &lagboundv1.Record{
		Id: listing.FormatID(), Version: version,
		Fields: f.generator.ComputeFields(listing).ToProto(), Embedding: f.generator.ComputeEmbedding(listing),
	}
}

func (f *fixture) getRecord(slot uint32) *lagboundv1.Record {
	witness, _ := f.GetWitness(slot, 0)
	return f.buildRecord(witness.Listing, witness.version)
}

// answerRequest returns every listing in the order that request requires.
func (f *fixture) answerRequest(request *Request) []*lagboundv1.Record {
	var records []*lagboundv1.Record
	for slot := range f.GetSlotCount() {
		record := f.getRecord(slot)
		if request.Embedding != nil {
			record.Distance = new(vector.ComputeDistance(vector.Cosine, request.Embedding, record.Embedding))
		}
		if request.Filter.Matches(workload.DecodeFields(record.Fields)) {
			records = append(records, record)
		}
	}
	slices.SortFunc(records, func(a, b *lagboundv1.Record) int {
		return cmp.Or(cmp.Compare(a.GetDistance(), b.GetDistance()),
			cmp.Compare(a.Fields["price"].GetInt64(), b.Fields["price"].GetInt64()))
	})
	return records
}

func TestReadMayObserveOnlyConcurrentVersions(t *testing.T) {
	f, identity := newFixture(t, 1), workload.Identity{}
	oldRecord := f.getRecord(0)
	earlyRead := f.BeginRead()
	edit := f.planChange(0, workload.PriceEdit)
	newRecord := f.buildRecord(edit.Changes[0].Listing, 2)
	require.NoError(t, earlyRead.CheckKeyRead(identity, newRecord), "a pending version")
	require.ErrorContains(t, earlyRead.CheckKeyRead(identity, f.buildRecord(edit.Changes[0].Listing, 1)), "wrong fields")
	require.ErrorContains(t, earlyRead.CheckKeyRead(identity, nil), "lost write")

	f.acknowledgeBatch(edit)
	middleRead := f.BeginRead()
	require.ErrorContains(t, middleRead.CheckKeyRead(identity, oldRecord), "stale")
	require.ErrorContains(t, middleRead.CheckKeyRead(identity, f.buildRecord(edit.Changes[0].Listing, 3)), "unwritten version")

	f.acknowledgeBatch(f.planChange(0, workload.Delete))
	f.acknowledgeBatch(f.PlanCreates(1))
	for _, record := range []*lagboundv1.Record{oldRecord, newRecord, nil} {
		require.NoError(t, earlyRead.CheckKeyRead(identity, record))
	}
	require.NoError(t, middleRead.CheckKeyRead(identity, newRecord))
	lateRead := f.BeginRead()
	require.ErrorContains(t, lateRead.CheckKeyRead(identity, newRecord), "deleted")
	require.NoError(t, lateRead.CheckKeyRead(identity, nil))

	corrupted := f.getRecord(0)
	corrupted.Embedding[3] *= 1.0001
	require.ErrorContains(t, lateRead.CheckKeyRead(workload.Identity{Generation: 1}, corrupted), "wrong embedding")

	earlyRead.End()
	middleRead.End()
	lateRead.End()
	f.acknowledgeBatch(f.planChange(0, workload.PriceEdit))
	require.Empty(t, f.stripes[0].superseded)
}

func TestRefusedWriteMustNotAppearAndUnknownWriteMay(t *testing.T) {
	f := newFixture(t, 2)
	refused, unknown := f.planChange(0, workload.PriceEdit), f.planChange(1, workload.Delete)
	require.NoError(t, f.failBatch(refused, apierror.Overloaded))
	require.NoError(t, f.failBatch(unknown, apierror.OutcomeUnknown))
	read := f.BeginRead()
	require.Error(t, read.CheckKeyRead(workload.Identity{}, f.buildRecord(refused.Changes[0].Listing, 3)))
	require.NoError(t, read.CheckKeyRead(workload.Identity{Slot: 1}, nil))
	require.NoError(t, read.CheckKeyRead(workload.Identity{Slot: 1}, f.getRecord(1)))
	require.EqualValues(t, 1, f.GetUnresolvedCount())
}

func TestWrongWriteResultsAreViolations(t *testing.T) {
	f := newFixture(t, 3)
	require.ErrorContains(t, f.failBatch(f.planChange(0, workload.PriceEdit), apierror.NotFound), "NOT_FOUND")
	require.ErrorContains(t, f.CompleteBatch(f.planChange(1, workload.Delete), []*lagboundv1.OperationResult{{Version: 9}}),
		"found is false")
	require.ErrorContains(t,
		f.CompleteBatch(f.planChange(2, workload.PriceEdit), []*lagboundv1.OperationResult{{Version: 3, Found: true}}),
		"expected above")
}

func TestPlantedWrongResultsAreViolations(t *testing.T) {
	type records = []*lagboundv1.Record
	for expectedMessage, plantError := range map[string]func(*fixture, *Request, records) records{
		"duplicate result": func(_ *fixture, _ *Request, r records) records { r[1] = r[0]; return r },
		"wrong order":      func(_ *fixture, _ *Request, r records) records { r[0], r[1] = r[1], r[0]; return r },
		"wrong fields":     func(_ *fixture, _ *Request, r records) records { delete(r[2].Fields, "seller"); return r },
		"never written":    func(_ *fixture, _ *Request, r records) records { r[2].Id = "other"; return r },
		"unwritten record": func(_ *fixture, _ *Request, r records) records { r[2].Id = "b0-999999-0"; return r },
		"exceed the limit": func(_ *fixture, q *Request, r records) records { q.Limit--; return r },
		"filter mismatch":  func(_ *fixture, q *Request, r records) records { q.Filter.Seller = "other"; return r },
		"incomplete":       func(_ *fixture, _ *Request, _ records) records { return nil },
		"stale": func(f *fixture, _ *Request, r records) records {
			f.acknowledgeBatch(f.planChange(3, workload.EmbeddingEdit))
			return r
		},
		"deleted": func(f *fixture, _ *Request, r records) records {
			f.acknowledgeBatch(f.planChange(3, workload.Delete))
			return r
		},
	} {
		for _, isSearch := range []bool{false, true} {
			f := newFixture(t, 5)
			request := &Request{Limit: 5, Witness: f.DrawWitness(rand.New(rand.NewPCG(1, 1)), 0)}
			if isSearch {
				request.Embedding = f.generator.ComputeQuery(1)
			}
			answer := f.answerRequest(request)
			require.NoError(t, f.BeginRead().CheckResults(request, answer))
			answer = plantError(f, request, answer)
			require.ErrorContains(t, f.BeginRead().CheckResults(request, answer), expectedMessage)
		}
	}
}

func TestWrongDistanceIsViolation(t *testing.T) {
	f := newFixture(t, 1)
	request := &Request{Limit: 1, Embedding: f.generator.ComputeQuery(1)}
	answer := f.answerRequest(request)
	*answer[0].Distance *= 1.001
	require.ErrorContains(t, f.BeginRead().CheckResults(request, answer), "distance")
}

func TestWitnessIsRequiredOnlyIfOldAndUnchanged(t *testing.T) {
	f := newFixture(t, 5)
	request := &Request{Limit: 4}
	answer := f.answerRequest(request)
	cheapest, _ := workload.ParseID(answer[0].Id)
	request.Witness, _ = f.GetWitness(cheapest.Slot, time.Hour)
	require.NoError(t, f.BeginRead().CheckResults(request, answer[1:]))
	request.Witness, _ = f.GetWitness(cheapest.Slot, 0)
	require.ErrorContains(t, f.BeginRead().CheckResults(request, answer[1:]), "incomplete")
	f.planChange(cheapest.Slot, workload.PriceEdit)
	require.NoError(t, f.BeginRead().CheckResults(request, answer[1:]))
}

func TestPurgeJob(t *testing.T) {
	f := newFixture(t, 1000)
	purge, err := f.BeginPurge(t.Context())
	require.NoError(t, err)
	require.InDelta(t, 500, len(purge.Slots), 60)
	identity, record := workload.Identity{Slot: purge.Slots[0]}, f.getRecord(purge.Slots[0])
	require.Error(t, f.BeginRead().CheckKeyRead(identity, nil))

	mix, err := workload.FindMix("churn")
	require.NoError(t, err)
	for _, change := range f.PlanBatch(rand.New(rand.NewPCG(1, 1)), mix, 300).Changes {
		require.False(t, purge.Filter.Matches(f.generator.ComputeFields(change.Listing)))
	}
	purge.BeginJob()
	concurrentRead := f.BeginRead()
	require.NoError(t, concurrentRead.CheckKeyRead(identity, nil))
	purge.CompleteJob()
	require.NoError(t, concurrentRead.CheckKeyRead(identity, record))
	require.ErrorContains(t, f.BeginRead().CheckKeyRead(identity, record), "deleted")
	require.EqualValues(t, 1000-len(purge.Slots), f.GetLiveCount())
}

func TestGroundTruthEqualsFullSort(t *testing.T) {
	f, random := newFixture(t, 2000), rand.New(rand.NewPCG(1, 1))
	var searches []Search
	for _, class := range f.generator.ListSearchClasses() {
		shifted := class.Draw(random)
		f.generator.ShiftQuery(random, shifted.Embedding)
		searches = append(searches, Search{Search: class.Draw(random)}, Search{Search: shifted})
	}
	neighbors, err := f.FindNearest(t.Context(), searches, 10)
	require.NoError(t, err)
	for i, search := range searches {
		expected := f.answerRequest(&Request{Filter: search.Filter, Embedding: search.Embedding})
		_, matchCount := f.FindLowestPrices(search.Filter, 10)
		require.EqualValues(t, len(expected), matchCount)
		require.Len(t, neighbors[i], min(10, len(expected)))
		for rank, neighbor := range neighbors[i] {
			require.True(t, AreDistancesEqual(expected[rank].GetDistance(), neighbor.Distance))
		}
	}
}

func TestQuantizedDistanceIsATightLowerBound(t *testing.T) {
	f := newFixture(t, 1)
	stride := vector.GetPaddedLength(f.generator.GetDimensions())
	for index := range uint64(1000) {
		a, b := f.generator.ComputeQuery(index), f.generator.ComputeQuery(index+1)
		componentsA, componentsB, product := make([]byte, stride), make([]byte, stride), make([]int32, 1)
		quantizedA, quantizedB := quantizeVector(a, componentsA), quantizeVector(b, componentsB)
		vector.MultiplyComponents(componentsA, componentsB, []uint32{0}, product)
		bound, distance := computeMinSquaredDistance(&quantizedA,
			&quantizedB, product[0]), vector.ComputeDistance(vector.L2, a, b)
		require.LessOrEqual(t, bound, distance*distance)
		require.InDelta(t, distance*distance, bound, 0.05)
	}
}
