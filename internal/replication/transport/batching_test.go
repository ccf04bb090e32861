package transport

import (
	"context"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/ports/porttest"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// batchFixture is a caller, and a node whose one method maps a string to a string.
type batchFixture struct {
	t                 *testing.T
	caller, recipient *Transport
}

type stringHandler func(ctx context.Context, request string) (string, error)

func newBatchFixture(t *testing.T, budget *memory.Budget, handle stringHandler) *batchFixture {
	f := &batchFixture{t: t, caller: startNode(t, Config{NodeID: 1}).Transport}
	f.recipient = New(Config{NodeID: 2, Listener: porttest.Listen(t), Budget: budget})
	f.recipient.RegisterService(&grpc.ServiceDesc{ServiceName: "Test", HandlerType: new(any), Methods: []grpc.MethodDesc{{
		MethodName: "Map",
		Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			var request wrapperspb.StringValue
			if err := decode(&request); err != nil {
				return nil, err
			}
			response, err := handle(ctx, request.Value)
			return wrapperspb.String(response), err
		},
	}}}, f)
	var serving sync.WaitGroup
	serving.Go(func() { _ = f.recipient.Serve() })
	t.Cleanup(func() {
		f.recipient.Close()
		serving.Wait()
		require.Zero(t, f.recipient.inboundCount.Load())
		require.Zero(t, f.recipient.config.Budget.Used())
	})
	f.caller.SetAddress(2, f.recipient.config.AdvertiseAddress)
	require.Eventually(t, func() bool {
		return status.Code(f.caller.GetConnection(2).Invoke(t.Context(), "", wrapperspb.String(""), nil)) == codes.Unimplemented
	}, time.Minute, time.Millisecond)
	return f
}

type startedMap struct {
	Call
	ctx   context.Context
	leave func()
	reply wrapperspb.StringValue
}

func (f *batchFixture) startCall(ctx context.Context, request string) *startedMap {
	started, isStarted := &startedMap{ctx: ctx}, false
	started.Call, isStarted = f.caller.TryStartCall(ctx, 2, "/Test/Map", wrapperspb.String(request),
		&started.reply, Completion{})
	require.True(f.t, isStarted)
	return started
}

// queueCalls returns a batch whose first step is unsent, with a member for each request.
func (f *batchFixture) queueCalls(requests ...string) (batch *Batch, calls []*startedMap) {
	batch = NewBatch(time.Now().Add(time.Hour), math.MaxInt32)
	for _, request := range requests {
		ctx, leave := batch.Join(f.t.Context())
		calls = append(calls, f.startCall(ctx, request))
		calls[len(calls)-1].leave = leave
		EndBatchStep(ctx)
	}
	return batch, calls
}

func (f *batchFixture) requireReply(call *startedMap, expected string) {
	f.t.Helper()
	require.NoError(f.t, call.Wait(f.t.Context()))
	require.Equal(f.t, expected, call.reply.Value)
}

func (f *batchFixture) requireCounts(expectedMessageCount, expectedCallCount uint64) {
	f.t.Helper()
	messageCount, callCount := f.recipient.CountBatches()
	require.Equal(f.t, []uint64{expectedMessageCount, expectedCallCount}, []uint64{messageCount, callCount})
}

func echoRequest(_ context.Context, request string) (string, error) { return request, nil }

func TestCallsOfABatchShareMessagesAndKeepTheirResults(t *testing.T) {
	f := newBatchFixture(t, nil, func(_ context.Context, request string) (string, error) {
		if request == "fail" {
			return "", status.Error(codes.NotFound, "injected")
		}
		return strings.Repeat(request, 50), nil
	})
	// The responses take several frames, and the largest request is sent alone.
	requests := []string{"fail", strings.Repeat("x", maxBatchedRequestBytes), strings.Repeat("y", 2000)}
	for i := range maxCallsPerMessage {
		requests = append(requests, strings.Repeat("z", i))
	}
	batch, calls := f.queueCalls(requests...)
	batch.sendMessages()
	require.Equal(t, codes.NotFound, status.Code(calls[0].Wait(t.Context())))
	for i := 1; i < len(calls); i++ {
		f.requireReply(calls[i], strings.Repeat(requests[i], 50))
	}
	f.requireCounts(2, uint64(len(requests)-1))
	client := f.caller.callClients[2]
	client.mutex.Lock()
	defer client.mutex.Unlock()
	require.Empty(t, client.pending)
}

// A start time before the call would let its handler reuse a read barrier that is too old.
func TestStartTimeOfBatchedCallFollowsTheStartOfEveryMember(t *testing.T) {
	origin := time.Now()
	f := newBatchFixture(t, nil, func(ctx context.Context, _ string) (string, error) {
		start, isRecorded := peerpb.GetStartTime(ctx)
		if !isRecorded {
			return "", status.Error(codes.Internal, "the call has no start time")
		}
		return start.Sub(origin).String(), nil
	})
	for range 3 {
		batch, calls := f.queueCalls("", "", "")
		lastJoin := time.Since(origin)
		batch.sendMessages()
		for _, call := range calls {
			require.NoError(t, call.Wait(t.Context()))
			start, err := time.ParseDuration(call.reply.Value)
			require.NoError(t, err)
			require.Greater(t, start, lastJoin)
		}
	}
}

func TestSlowCallsDelayNoOtherAndAreCanceledSingly(t *testing.T) {
	const slowCount = 40 // More than the message has workers.
	started, canceled := make(chan struct{}, slowCount), make(chan string, slowCount)
	f := newBatchFixture(t, nil, func(ctx context.Context, request string) (string, error) {
		if request != "quick" {
			started <- struct{}{}
			<-ctx.Done()
			canceled <- request
		}
		return request, ctx.Err()
	})
	requests := []string{"quick"}
	for i := range slowCount {
		requests = append(requests, strings.Repeat("s", i+1))
	}
	batch, calls := f.queueCalls(append(requests, "quick")...)
	batch.sendMessages()
	f.requireReply(calls[0], "quick")
	f.requireReply(calls[slowCount+1], "quick")
	for range slowCount {
		<-started
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for i := slowCount; i > 0; i-- {
		require.Equal(t, codes.Canceled, status.Code(calls[i].Wait(ended)))
		require.Equal(t, requests[i], <-canceled)
	}
}

func TestCancellationSparesTheLaterCallsOfItsWorker(t *testing.T) {
	isRunning := make(chan struct{})
	f := newBatchFixture(t, nil, func(ctx context.Context, request string) (string, error) {
		switch request {
		case "unsent":
			t.Error("a call ran that was canceled before its message was sent")
		case "slow":
			close(isRunning)
			<-ctx.Done()
		}
		return request, ctx.Err()
	})
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	batch, calls := f.queueCalls("unsent", "slow", "later")
	require.Error(t, calls[0].Wait(ended))
	batch.sendMessages()
	<-isRunning
	require.Error(t, calls[1].Wait(ended))
	f.requireReply(calls[2], "later")
}

func TestLaterStepWaitsOnlyForRunnableMembers(t *testing.T) {
	f := newBatchFixture(t, nil, func(ctx context.Context, request string) (string, error) {
		if request == "slow" {
			<-ctx.Done()
		}
		return request, nil
	})
	batch, calls := f.queueCalls("a", "b", "c", "slow")
	batch.sendMessages()
	for _, call := range calls[:3] {
		require.NoError(t, call.Wait(t.Context()))
	}
	second := f.startCall(calls[0].ctx, "a2") // Its timer is that of the first step, an hour.
	batch.mutex.Lock()
	batch.end = time.Now()
	batch.mutex.Unlock()
	EndBatchStep(calls[0].ctx)
	other := f.startCall(calls[1].ctx, "b2")
	EndBatchStep(calls[1].ctx)
	f.requireCounts(1, 4)
	calls[2].leave()
	f.requireReply(second, "a2")
	f.requireReply(other, "b2")
	f.requireCounts(2, 6)
}

func TestFullBatchIsSentWithTheCallsOfItsLastMember(t *testing.T) {
	f := newBatchFixture(t, nil, echoRequest)
	batch, calls := f.queueCalls("a", "b")
	batch.freeCount.Store(1)
	ctx, leave := batch.Join(t.Context())
	defer leave()
	last := f.startCall(ctx, "c")
	f.requireCounts(0, 0)
	EndBatchStep(ctx)
	f.requireReply(calls[0], "a")
	f.requireReply(last, "c")
	f.requireCounts(1, 3)
}

func TestBatchMessageIsChargedToTheBudget(t *testing.T) {
	budget := memory.NewBudget("test", 1<<20)
	f := newBatchFixture(t, budget, echoRequest)
	request := strings.Repeat("x", smallRequestBytes)
	require.NoError(t, budget.TryReserve(budget.Limit()))
	batch, calls := f.queueCalls(request, request)
	batch.sendMessages()
	for _, call := range calls {
		err := call.Wait(t.Context())
		require.Equal(t, apierror.Overloaded, apierror.From(err, apierror.Unavailable).Code)
		require.True(t, WasNotSent(err))
	}
	budget.Release(budget.Limit())
	batch, calls = f.queueCalls(request)
	batch.sendMessages()
	f.requireReply(calls[0], request)
}
