package transfer

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

type savedAttempt struct {
	operation *lagboundv1.Operation
	isApplied bool
}

// keyedCluster holds the version of one record, and treats idempotency keys as a shard does.
type keyedCluster struct {
	Cluster
	version, appliedCount uint64
	attempts              map[string]savedAttempt
	afterRead             func()
	// appliedCode is the result of an applied write, or 0 for success.
	appliedCode client.Code
}

func (c *keyedCluster) Read(context.Context, *lagboundv1.ReadRequest) (*lagboundv1.ReadResponse, error) {
	defer c.afterRead()
	return &lagboundv1.ReadResponse{Records: []*lagboundv1.ReadResult{{Record: &lagboundv1.Record{Version: c.version}}}}, nil
}

func (c *keyedCluster) Write(_ context.Context, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
	result, operation := &lagboundv1.OperationResult{}, proto.CloneOf(request.Operations[0])
	saved, isSaved := c.attempts[request.IdempotencyKey]
	switch isReused := isSaved && !proto.Equal(saved.operation, operation); {
	case isReused && saved.isApplied:
		result.Error = &lagboundv1.Error{Code: client.InvalidArgument, Reason: lagboundv1.ErrorReason_ERROR_REASON_KEY_REUSED}
	case isReused:
		result.Error = &lagboundv1.Error{
			Code: client.InvalidArgument, Reason: lagboundv1.ErrorReason_ERROR_REASON_KEY_REUSED_AFTER_FAILURE,
		}
	case saved.isApplied:
	case operation.GetIfVersion() != c.version:
		c.attempts[request.IdempotencyKey] = savedAttempt{operation, false}
		result.Error = &lagboundv1.Error{Code: client.VersionConflict}
	default:
		c.attempts[request.IdempotencyKey] = savedAttempt{operation, true}
		if c.version, c.appliedCount = c.version+1, c.appliedCount+1; c.appliedCode != 0 {
			result.Error = &lagboundv1.Error{Code: c.appliedCode}
		}
	}
	return &lagboundv1.WriteResponse{Results: []*lagboundv1.OperationResult{result}}, nil
}

func TestResumedMergeAppliesOnce(t *testing.T) {
	for _, isFirstRunApplied := range []bool{true, false} {
		cluster := &keyedCluster{attempts: map[string]savedAttempt{}, appliedCode: client.OutcomeUnknown}
		checkpointPath := filepath.Join(t.TempDir(), "checkpoint")
		runImport := func() error {
			options := rowformat.ReadOptions{Schema: newSchema(t), PayloadColumns: []string{"title"}}
			input, err := OpenInput(strings.NewReader("id,title\na,x\n"), rowformat.CSV, options)
			require.NoError(t, err)
			_, err = Import(t.Context(), ImportConfig{
				Cluster: cluster, Schema: options.Schema, Input: input, Concurrency: 1, OnProgress: func(int64, float64) {},
				CheckpointPath: checkpointPath, Resume: true,
			})
			return err
		}
		// Another client creates the record after the first read, and deletes it after the first run.
		cluster.afterRead = func() { cluster.version = max(cluster.version, 1) }
		require.Error(t, runImport())
		cluster.version, cluster.afterRead, cluster.appliedCode = 0, func() {}, 0
		if !isFirstRunApplied {
			cluster.attempts, cluster.appliedCount = map[string]savedAttempt{}, 0
		}
		require.NoError(t, runImport())
		require.EqualValues(t, 1, cluster.appliedCount, "isFirstRunApplied is %v", isFirstRunApplied)
	}
}

func TestImportRetriesUntilItsTimeout(t *testing.T) {
	const timeout = 30 * time.Minute
	for _, test := range []struct {
		code                         client.Code
		callDuration, outageDuration time.Duration
	}{
		{client.OutcomeUnknown, time.Second, time.Second},
		{client.Unavailable, client.MaxWriteTimeout, timeout - client.MaxWriteTimeout},
		{client.Unavailable, client.MaxWriteTimeout, 2 * timeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, start := newResumeFixture(t), time.Now()
			f.rows, f.Timeout = "id,price\na,1\n", timeout
			f.selectCode = func(*lagboundv1.Operation) client.Code {
				if time.Since(start) >= test.outageDuration {
					return 0
				}
				time.Sleep(test.callDuration)
				return test.code
			}
			_, err := f.runImport()
			require.Equal(t, test.outageDuration > timeout, err != nil, "%+v: %v", test, err)
			require.InDelta(t, min(timeout, test.outageDuration).Seconds(), time.Since(start).Seconds(), 5)
		})
	}
}

// slowCluster delays each write, and records how many were in progress at once.
type slowCluster struct {
	Cluster
	delay                 time.Duration
	mutex                 sync.Mutex
	activeCount, maxCount int
}

func (c *slowCluster) Write(ctx context.Context, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
	addActive := func(count int) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.activeCount += count
		c.maxCount = max(c.maxCount, c.activeCount)
	}
	addActive(1)
	defer addActive(-1)
	time.Sleep(c.delay)
	return c.Cluster.Write(ctx, request)
}

// H146
func TestImportSendsConcurrentBatchesOnlyAfterQuickOnes(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{quickBatchDuration / 2: 2, 2 * quickBatchDuration: 1} {
		synctest.Test(t, func(t *testing.T) {
			f := newResumeFixture(t)
			cluster := &slowCluster{Cluster: f.Cluster, delay: delay}
			f.Cluster, f.rows = cluster, "id,price\n"
			for index := range 4 * client.MaxBatchSize {
				f.rows += fmt.Sprintf("r%d,1\n", index)
			}
			_, err := f.runImport()
			require.NoError(t, err)
			require.Equal(t, expectedCount, cluster.maxCount, delay)
		})
	}
}

func TestUnreadMarkKeepsTheValueOfAnEarlierRow(t *testing.T) {
	for _, kind := range []lagboundv1.OperationKind{
		lagboundv1.OperationKind_OPERATION_KIND_PUT, lagboundv1.OperationKind_OPERATION_KIND_PATCH,
	} {
		earlier := &lagboundv1.Operation{Op: kind, Payload: "1", Embedding: []float32{1, 2}}
		marked := &lagboundv1.Operation{Op: kind, Payload: lagboundv1.UnreadPayload, Embedding: lagboundv1.NewUnreadEmbedding()}
		stored := &lagboundv1.Record{Id: "a", Payload: "1", Embedding: []float32{1, 2}}
		require.True(t, matchesRecord(newSchema(t), []*update{{operation: marked}}, stored), kind)
		updates := []*update{{operation: earlier}, {operation: marked}}
		require.True(t, matchesRecord(newSchema(t), updates, stored), kind)
		require.False(t, matchesRecord(newSchema(t), updates, &lagboundv1.Record{Id: "a", Payload: "1"}), kind)
		require.False(t, matchesRecord(newSchema(t), updates, &lagboundv1.Record{Id: "a", Embedding: []float32{1, 2}}), kind)
	}
}
