package coordinator

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// verifyQueue runs one verification at a time, because each holds a snapshot of every replica in the cluster.
type verifyQueue struct {
	processID    uint32
	attemptCount atomic.Uint32
	startedCount atomic.Uint64

	// running is held during a verification, and guards the fields below.
	running *semaphore.Weighted
	// completedNumber is the startedCount of the verification that gave response and err.
	completedNumber uint64
	response        *lagboundv1.VerifyResponse
	err             error
}

func newVerifyQueue() *verifyQueue {
	return &verifyQueue{processID: rand.Uint32(), running: semaphore.NewWeighted(1)}
}

func (q *verifyQueue) newChecksumID() uint64 {
	return peerpb.NewChecksumID(q.processID, q.attemptCount.Add(1))
}

// waitForResult returns the result of a verification that began after the call did. The calls that wait together share
// one, unless the context of the call that runs it ends.
func (q *verifyQueue) waitForResult(
	ctx context.Context, verify func(context.Context) (*lagboundv1.VerifyResponse, error),
) (*lagboundv1.VerifyResponse, error) {
	earlierCount := q.startedCount.Load()
	if err := q.running.Acquire(ctx, 1); err != nil {
		return nil, apierror.New(apierror.Unavailable, "wait for an earlier call of verify: %v", err)
	}
	defer q.running.Release(1)
	if q.completedNumber <= earlierCount {
		number := q.startedCount.Add(1)
		response, err := verify(ctx)
		if ctx.Err() != nil {
			return response, err
		}
		q.completedNumber, q.response, q.err = number, response, err
	}
	return proto.CloneOf(q.response), q.err
}
