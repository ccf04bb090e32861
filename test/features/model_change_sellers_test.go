package features_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"google.golang.org/grpc/status"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

// embeddingModel computes clustered embeddings from a record's number.
type embeddingModel struct {
	seed       uint64
	dimensions int
}

// computeEmbedding returns multiples of 1/64, which float16 holds exactly.
func (m embeddingModel) computeEmbedding(number int) []float32 {
	const clusterCount = 200
	center, noise := rand.New(rand.NewPCG(m.seed, uint64(number%clusterCount))), rand.New(rand.NewPCG(uint64(number), m.seed))
	values := make([]float32, m.dimensions)
	for i := range values {
		values[i] = float32(int(64*center.NormFloat64()+40*noise.NormFloat64())) / 64
	}
	return values
}

// sellers write at a fixed rate through the calls of release 0.5.0, and know only the default embedding.
type sellers struct {
	cluster     *testCluster
	model       embeddingModel
	recordCount int
	// sendsEmbeddings is held for reading by each write that has the default embedding.
	sendsEmbeddings sync.RWMutex
	hasStopped      bool
	phase           atomic.Pointer[sellerPhase]
}

// sellerPhase holds the results of the writes that were scheduled in one step of a test.
type sellerPhase struct {
	name      string
	mutex     sync.Mutex
	latencies []time.Duration
	// refusedCount writes got OVERLOADED at least once.
	refusedCount int
}

func (p *sellerPhase) computeP99() time.Duration {
	return slices.Sorted(slices.Values(p.latencies))[len(p.latencies)*99/100]
}

func (s *sellers) beginPhase(name string) *sellerPhase {
	phase := &sellerPhase{name: name}
	s.phase.Store(phase)
	return phase
}

func (s *sellers) stopSendingEmbeddings() {
	s.sendsEmbeddings.Lock()
	defer s.sendsEmbeddings.Unlock()
	s.hasStopped = true
}

// run sends writesPerSecond to the first node until ctx ends, whether or not earlier ones have returned.
func (s *sellers) run(ctx context.Context, stub lagboundv1.LagboundClient, writesPerSecond int) {
	var writes sync.WaitGroup
	defer writes.Wait()
	random, start := rand.New(rand.NewPCG(1, 1)), time.Now()
	popular := rand.NewZipf(random, 1.1, 100, uint64(s.recordCount-1))
	for i := 0; ctx.Err() == nil; i++ {
		scheduledAt, phase, number :=
			start.Add(time.Duration(i)*time.Second/time.Duration(writesPerSecond)), s.phase.Load(), int(popular.Uint64())
		time.Sleep(time.Until(scheduledAt))
		writes.Go(func() {
			wasRefused := s.write(stub, i, number)
			phase.mutex.Lock()
			defer phase.mutex.Unlock()
			if phase.latencies = append(phase.latencies, time.Since(scheduledAt)); wasRefused {
				phase.refusedCount++
			}
		})
	}
}

// write sends 80% price edits. The others are puts, of a whole record or of one that was read without its embedding.
func (s *sellers) write(stub lagboundv1.LagboundClient, index, number int) (wasRefused bool) {
	operation := &lagboundv1.Operation{
		Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: fmt.Sprint("m", number),
		Fields: client.Fields{"price": client.Int64(int64(index))},
	}
	if index%5 == 0 {
		operation.Op, operation.Embedding = lagboundv1.OperationKind_OPERATION_KIND_PUT, lagboundv1.NewUnreadEmbedding()
	}
	if index%10 == 0 {
		s.sendsEmbeddings.RLock()
		defer s.sendsEmbeddings.RUnlock()
		if !s.hasStopped {
			operation.Embedding = s.model.computeEmbedding(number)
		}
	}
	request := &lagboundv1.WriteRequest{
		Operations: []*lagboundv1.Operation{operation}, IdempotencyKey: fmt.Sprint("seller", index),
	}
	for ctx := s.cluster.t.Context(); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		response, err := stub.Write(ctx, request)
		if err != nil {
			wasRefused = wasRefused || getStubErrorCode(err) == client.Overloaded
			continue
		}
		switch failure := response.Results[0].Error; failure.GetCode() {
		case client.Overloaded:
			wasRefused = true
		case client.Unavailable, client.OutcomeUnknown:
		default:
			assert.Nil(s.cluster.t, failure)
			return wasRefused
		}
	}
	return wasRefused
}

func getStubErrorCode(err error) lagboundv1.ErrorCode {
	for _, detail := range status.Convert(err).Details() {
		if failure, isFailure := detail.(*lagboundv1.Error); isFailure {
			return failure.Code
		}
	}
	return client.Unavailable
}
