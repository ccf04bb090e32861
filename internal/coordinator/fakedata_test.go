package coordinator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

type fakeRow struct {
	base      record.Record
	embedding record.Embedding
}

type fakePurge struct {
	done         bool
	deletedCount uint64
}

type fakeShard struct {
	id       uint64
	keyRange record.Range
	leader   transport.NodeID
	term     uint64
	members  []transport.NodeID
	purges   map[uint64]fakePurge
}

type fakeCall struct {
	node    transport.NodeID
	message any
}

// fakeData is the content of a cluster whose replicas are always identical, with
// the faults that a test has injected.
type fakeData struct {
	// load is what every node reports.
	load *peerpb.NodeLoad
	// stepError, if not nil, refuses each step of a job.
	stepError *apierror.Error
	// countFacet, if not nil, answers a request for one facet in place of realIndex.
	countFacet func(*fakeServer, *peerpb.Facet) *peerpb.FacetCounts

	// callDelay is the duration of each call.
	callDelay time.Duration
	// getDelay, if not nil, adds to that, unless the call is canceled.
	getDelay func(fakeCall) time.Duration
	// searchDelay is how long a search waits for its index.
	searchDelay time.Duration
	// omitsCopies makes an approximate search take candidates at one distance for copies.
	omitsCopies bool
	// distanceNoise is the largest error of a graph search's distances.
	distanceNoise float32
	// errorMargin is that of each approximate scan.
	errorMargin float32
	mutex       sync.Mutex
	shards      []*fakeShard
	rows        map[record.Key]fakeRow
	version     uint64
	// results holds the version for each idempotency key, id and ordinal.
	results map[string]uint64
	calls   []fakeCall
	// purgeStepDelay is the duration of a purge's step. purgeStepCount counts those in progress.
	purgeStepDelay, purgeStepCount atomic.Int64
	peakPurgeStepCount             int

	// frozenIndex, if set, is what index queries see instead of rows.
	frozenIndex map[record.Key]fakeRow
	// realIndex, if set, answers facets and grouped searches.
	realIndex *index.Index
	// attachesNothing holds the nodes that ignore a peerpb.Attachment.
	attachesNothing map[transport.NodeID]bool
	// paused nodes answer no call.
	paused map[transport.NodeID]bool
	// beforeCall runs when a call arrives, and may pause its node.
	beforeCall func(fakeCall)
	// refuse may return an error with which a node refuses a shard.
	refuse func(transport.NodeID, *fakeShard) *apierror.Error
	// afterCall may return an error that replaces a call's response.
	afterCall func(fakeCall) error
	// diverged nodes report another checksum and a stale row.
	diverged map[transport.NodeID]bool
}

func newFakeData() *fakeData {
	return &fakeData{
		rows: map[record.Key]fakeRow{}, results: map[string]uint64{},
		paused: map[transport.NodeID]bool{}, diverged: map[transport.NodeID]bool{},
	}
}

func (d *fakeData) freezeIndex() { d.frozenIndex = maps.Clone(d.rows) }

// splitShard leaves the metadata unchanged, so only hints reveal the split.
func (d *fakeData) splitShard(index int) {
	lower := d.shards[index]
	upper, halves := *lower, lower.keyRange.Divide(2)
	lower.keyRange, upper.keyRange, upper.id = halves[0], halves[1], uint64(len(d.shards)+1)
	upper.purges = map[uint64]fakePurge{}
	for id, progress := range lower.purges {
		upper.purges[id] = fakePurge{done: progress.done}
	}
	d.shards = append(d.shards, &upper)
}

func (s *fakeShard) electLeader(node transport.NodeID) { s.leader, s.term = node, s.term+1 }

func (s *fakeShard) describe() *peerpb.ShardInfo {
	info := &peerpb.ShardInfo{
		Id: s.id, Range: peerpb.NewRange(s.keyRange), Leader: uint64(s.leader), Term: s.term, AppliedIndex: s.term,
	}
	for _, node := range s.members {
		info.Members = append(info.Members, &peerpb.Member{Node: uint64(node)})
	}
	return info
}

func (d *fakeData) findShard(hash uint64) *fakeShard {
	return d.shards[slices.IndexFunc(d.shards, func(shard *fakeShard) bool { return shard.keyRange.Contains(hash) })]
}

func (d *fakeData) countRows(keyRange record.Range) (count uint64) {
	for key := range d.rows {
		if keyRange.Contains(key.Hash()) {
			count++
		}
	}
	return count
}

func (d *fakeData) newReport(node transport.NodeID) *peerpb.NodeReport {
	report := &peerpb.NodeReport{Node: uint64(node), TombstoneCount: 2, Load: d.load}
	for _, shard := range d.shards {
		if slices.Contains(shard.members, node) {
			report.Replicas = append(report.Replicas, &peerpb.ReplicaReport{
				Shard: shard.describe(), Serving: true, IndexLagMs: uint64(node), RecordCount: d.countRows(shard.keyRange),
			})
		}
	}
	return report
}

// fakeServer is one node's data service.
type fakeServer struct {
	peerpb.UnimplementedDataServer
	data *fakeData
	node transport.NodeID
}

// serveCall runs handle under the lock, with the injected faults.
func serveCall[T any](ctx context.Context, s *fakeServer, message any, handle func(*T)) (*T, error) {
	s.data.mutex.Lock()
	if delay := s.data.callDelay; delay > 0 {
		s.data.mutex.Unlock()
		time.Sleep(delay)
		s.data.mutex.Lock()
	}
	call := fakeCall{s.node, message}
	if s.data.getDelay != nil {
		delay := s.data.getDelay(call)
		s.data.mutex.Unlock()
		if !concurrent.Sleep(ctx, delay) {
			return nil, ctx.Err()
		}
		s.data.mutex.Lock()
	}
	s.data.calls = append(s.data.calls, call)
	if s.data.beforeCall != nil {
		s.data.beforeCall(call)
	}
	if s.data.paused[s.node] {
		s.data.mutex.Unlock()
		<-ctx.Done()
		return nil, ctx.Err()
	}
	defer s.data.mutex.Unlock()
	response := new(T)
	handle(response)
	if s.data.afterCall != nil {
		if err := s.data.afterCall(call); err != nil {
			return nil, err
		}
	}
	return response, nil
}

// checkRange returns nil if the node serves keyRange. A leader's range must be
// within one shard.
func (s *fakeServer) checkRange(keyRange record.Range, needsLeader bool) *peerpb.Refusal {
	refusal := &peerpb.Refusal{Range: peerpb.NewRange(keyRange)}
	for _, shard := range s.data.shards {
		if !shard.keyRange.Overlaps(keyRange) {
			continue
		}
		isMember := slices.Contains(shard.members, s.node)
		if isMember {
			refusal.Shards = append(refusal.Shards, shard.describe())
		}
		if !isMember || needsLeader && (shard.leader != s.node || !shard.keyRange.Covers(keyRange)) {
			refusal.Error = apierror.New(apierror.Unavailable, "wrong node").ToProto()
		} else if s.data.refuse != nil {
			if err := s.data.refuse(s.node, shard); err != nil {
				refusal.Error = err.ToProto()
			}
		}
	}
	if refusal.Error == nil {
		return nil
	}
	return refusal
}

func (s *fakeServer) GetReport(ctx context.Context, message *peerpb.GetReportRequest) (*peerpb.NodeReport, error) {
	return serveCall(ctx, s, message, func(response *peerpb.NodeReport) {
		response.Replicas = s.data.newReport(s.node).Replicas
	})
}

func (s *fakeServer) Write(ctx context.Context, message *peerpb.WriteRequest) (*peerpb.WriteResponse, error) {
	return serveCall(ctx, s, message, func(response *peerpb.WriteResponse) {
		for _, write := range message.Writes {
			response.Results = append(response.Results, s.applyWrite(write))
		}
	})
}

func (s *fakeServer) applyWrite(write *peerpb.ShardWrite) *peerpb.ShardWriteResult {
	var operations []record.Operation
	span := record.Range{First: record.FullRange.Last}
	for decoder := wire.NewDecoder(write.Operations); decoder.HasMore(); {
		decoded := record.ReadOperation(&decoder)
		operations = append(operations, decoded)
		span = record.Range{First: min(span.First, decoded.Key.Hash()), Last: max(span.Last, decoded.Key.Hash())}
	}
	result := &peerpb.ShardWriteResult{Refusal: s.checkRange(span, true)}
	if result.Refusal != nil {
		return result
	}
	hasFailed := map[record.Key]bool{}
	for i, decoded := range operations {
		ordinal := uint32(0)
		if len(write.Ordinals) > 0 {
			ordinal = write.Ordinals[i]
		}
		resultKey := fmt.Sprintf("%x/%x/%d", write.IdempotencyKey, decoded.Key, ordinal)
		row, found := s.data.rows[decoded.Key]
		version, isRepeated := s.data.results[resultKey]
		switch {
		case hasFailed[decoded.Key] || decoded.HasIfVersion && decoded.IfVersion != row.base.Version && !isRepeated:
			hasFailed[decoded.Key] = true
			result.Errors = append(result.Errors, &peerpb.OperationError{
				Index: uint32(i), Error: apierror.New(apierror.VersionConflict, "conflict").ToProto(),
			})
		case decoded.ProtectEmbedding && row.base.HasEmbedding && !isRepeated:
			hasFailed[decoded.Key] = true
			result.Errors = append(result.Errors,
				&peerpb.OperationError{Index: uint32(i), Error: statemachine.ErrOmittedEmbedding.ToProto()})
		case !isRepeated:
			version = s.data.applyOperation(decoded)
			if len(write.IdempotencyKey) > 0 {
				s.data.results[resultKey] = version
			}
		}
		result.Versions, result.Found = append(result.Versions, version), append(result.Found, found)
	}
	return result
}

// applyOperation treats a patch as a put.
func (d *fakeData) applyOperation(decoded record.Operation) uint64 {
	d.version++
	if decoded.Kind == record.Delete {
		delete(d.rows, decoded.Key)
		return d.version
	}
	d.rows[decoded.Key] = fakeRow{embedding: decoded.Embedding, base: record.Record{
		Version: d.version, HasEmbedding: len(decoded.Embedding) > 0, ID: decoded.ID, Fields: decoded.Fields,
		Payload: decoded.Payload,
	}}
	return d.version
}

// checkShardRange returns the shard that has exactly keyRange, if the node leads it.
func (s *fakeServer) checkShardRange(keyRange *peerpb.Range) (*fakeShard, *peerpb.Refusal) {
	return s.data.findShard(keyRange.First), s.checkRange(keyRange.ToRange(), true)
}

// StepPurge deletes up to 5 records.
func (s *fakeServer) StepPurge(ctx context.Context, message *peerpb.StepPurgeRequest) (*peerpb.StepPurgeResponse, error) {
	filter, err := record.DecodeFilter(message.Filter)
	if err != nil {
		return nil, err
	}
	activeCount := int(s.data.purgeStepCount.Add(1))
	defer s.data.purgeStepCount.Add(-1)
	time.Sleep(time.Duration(s.data.purgeStepDelay.Load()))
	return serveCall(ctx, s, message, func(response *peerpb.StepPurgeResponse) {
		s.data.peakPurgeStepCount = max(s.data.peakPurgeStepCount, activeCount)
		var shard *fakeShard
		if shard, response.Refusal = s.checkShardRange(message.Range); response.Refusal != nil {
			return
		}
		if s.data.stepError != nil {
			response.Refusal = &peerpb.Refusal{Range: message.Range, Error: s.data.stepError.ToProto()}
			return
		}
		progress, stepCount := shard.purges[message.PurgeId], 0
		progress.done = progress.done || message.Cancel
		for key, row := range s.data.rows {
			if !progress.done && stepCount < 5 && shard.keyRange.Contains(key.Hash()) && filter.MatchesFields(key, row.base.Fields) {
				delete(s.data.rows, key)
				stepCount++
			}
		}
		progress = fakePurge{done: stepCount == 0, deletedCount: progress.deletedCount + uint64(stepCount)}
		if shard.purges == nil {
			shard.purges = map[uint64]fakePurge{}
		}
		shard.purges[message.PurgeId] = progress
		response.Done, response.DeletedCount = progress.done, progress.deletedCount
	})
}

func (s *fakeServer) StartChecksum(
	ctx context.Context, message *peerpb.StartChecksumRequest,
) (*peerpb.StartChecksumResponse, error) {
	return serveCall(ctx, s, message, func(response *peerpb.StartChecksumResponse) {
		shard, refusal := s.checkShardRange(message.Range)
		response.Shard, response.Refusal = shard.describe(), refusal
	})
}

func (s *fakeServer) Verify(ctx context.Context, message *peerpb.VerifyRequest) (*peerpb.VerifyResponse, error) {
	return serveCall(ctx, s, message, func(response *peerpb.VerifyResponse) {
		for _, id := range message.ShardIds {
			checksum := fmt.Append(nil, id, s.data.diverged[s.node])
			response.Checksums = append(response.Checksums, &peerpb.ShardChecksum{
				ShardId: id, Checksum: checksum, RecordCount: s.data.countRows(s.data.shards[id-1].keyRange),
			})
		}
		if s.data.diverged[s.node] {
			response.StaleCount = 1
		}
	})
}
