// Package dataservice implements peerpb.DataServer on a node's replicas and
// index, and exchanges the reports that admission control needs.
package dataservice

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const overloadRetryDelay = 50 * time.Millisecond

var errNoReplicas = apierror.New(apierror.Unavailable, "this node holds no replica yet")

// Config configures New.
type Config struct {
	Transport   *transport.Transport
	Store       *store.Store
	MemoryLimit int64
	// Requests is charged for large responses while they are assembled.
	Requests *memory.Budget
	// UnindexedBytes bounds the changes that sorted queries merge instead of waiting for the index.
	UnindexedBytes int64
	// GetDiskWindow returns the size of the commands that the disk can take outside its
	// reserves. It is 0 or less if the disk is full.
	GetDiskWindow func() int64
	// GetProcessorUse, if set, returns peerpb.NodeLoad.ProcessorUse.
	GetProcessorUse func() float32
	// CompleteReport, if set, adds to the result of GetReport.
	CompleteReport func(*peerpb.NodeReport)
}

// Data is what a node has once it is in an initialized cluster.
type Data struct {
	Replicas *shard.Set
	Builder  *builder.Builder
	LagBound time.Duration
	// GetAssignment returns a node's memory limit, and its replicas' part of the key space and number, by the metadata.
	GetAssignment func(transport.NodeID) (memoryLimit int64, keyFraction float64, replicaCount int)
}

// Service is safe for concurrent use.
type Service struct {
	peerpb.UnimplementedDataServer
	config         Config
	data           atomic.Pointer[Data]
	scans          *scanQueue
	sample         atomic.Pointer[nodeSample]
	exchange       *reportExchange
	unindexed      *builder.UnindexedCache
	tasks          *concurrent.Group
	schedulerDelay concurrent.SchedulerDelay
	// filters holds large filters while they are decoded.
	filters *memory.Budget
	// verification admits one Verify at a time.
	verification *semaphore.Weighted
	descriptions descriptionLimit
	listingSizes listingSizes
	audits       auditBudget
	cacheMisses  cacheMissTracker
}

// New returns a service that refuses all data requests until Start.
func New(config Config) *Service {
	s := &Service{config: config, scans: newScanQueue(runtime.GOMAXPROCS(0)), tasks: concurrent.NewGroup()}
	s.unindexed = builder.NewUnindexedCache(int(config.UnindexedBytes))
	s.filters = memory.NewBudget("filter memory", max(config.MemoryLimit/filterBudgetDivisor, record.MaxDecodedFilterBytes))
	s.verification = semaphore.NewWeighted(1)
	s.descriptions = newDescriptionLimit(config.MemoryLimit)
	s.exchange = newReportExchange(s)
	return s
}

// Start begins to serve data and to exchange reports.
func (s *Service) Start(data *Data) {
	s.data.Store(data)
	s.tasks.Start(s.exchange.run)
	s.tasks.Start(s.exchange.runRefreshLoop)
	s.tasks.Start(s.removeDroppedEmbeddings)
	s.tasks.Start(s.exchange.runDemandLoop)
}

// Close stops the exchange of reports.
func (s *Service) Close() { s.tasks.Stop() }

func (s *Service) findReplicas(keyRange record.Range) []*shard.Replica {
	if data := s.data.Load(); data != nil {
		return data.Replicas.Find(keyRange)
	}
	return nil
}

// findReplica returns the one replica that covers keyRange, or a refusal.
func (s *Service) findReplica(keyRange record.Range) (*shard.Replica, *peerpb.Refusal) {
	if replicas := s.findReplicas(keyRange); len(replicas) == 1 && replicas[0].GetState().Range.Covers(keyRange) {
		return replicas[0], nil
	}
	return nil, s.refuseRange(keyRange)
}

// findExactReplica returns the replica whose range is keyRange, or a refusal.
func (s *Service) findExactReplica(keyRange record.Range) (*shard.Replica, *peerpb.Refusal) {
	replica, refusal := s.findReplica(keyRange)
	if refusal == nil && replica.GetState().Range != keyRange {
		return nil, s.refuseRange(keyRange)
	}
	return replica, refusal
}

func (s *Service) refuseRange(keyRange record.Range) *peerpb.Refusal {
	return s.refuse(keyRange, apierror.New(apierror.Unavailable, "no replica on this node matches the key range %s", keyRange))
}

func (s *Service) refuse(keyRange record.Range, err error) *peerpb.Refusal {
	refusal := &peerpb.Refusal{Range: peerpb.NewRange(keyRange), Error: apierror.From(err, apierror.Unavailable).ToProto()}
	// A response may refuse every shard, so the size of a refusal must not depend on their number.
	if data := s.data.Load(); data != nil {
		for _, replica := range data.Replicas.FindWithPredecessor(keyRange) {
			refusal.Shards = append(refusal.Shards, describeShard(replica))
		}
	}
	return refusal
}

func describeShard(replica *shard.Replica) *peerpb.ShardInfo {
	state, status := replica.GetState(), replica.GetRaftStatus()
	return status.ToShardInfo(state.ID, peerpb.NewRange(state.Range))
}

func newMalformedError(name string, err error) error {
	return apierror.New(apierror.InvalidArgument, "%s of a peer request: %v", name, err)
}
