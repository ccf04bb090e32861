package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// R629
func TestDeferredCreatesAreSentFirst(t *testing.T) {
	const isFull = lagboundv1.ErrorReason_ERROR_REASON_INDEX_FULL
	refused := &lagboundv1.Error{Code: apierror.CapacityExceeded, Reason: isFull}
	stored, absent := &lagboundv1.Error{Code: apierror.Overloaded}, &lagboundv1.Error{Code: apierror.Overloaded, Reason: isFull}
	failures := []*lagboundv1.Error{refused, stored, absent, stored, absent}
	batch := shardBatch{chunkSize: len(failures)}
	result := &peerpb.ShardWriteResult{Versions: make([]uint64, len(failures)), Found: make([]bool, len(failures))}
	for i, failure := range failures {
		batch.operations = append(batch.operations, &operation{hash: uint64(i)})
		result.Errors = append(result.Errors, &peerpb.OperationError{Index: uint32(i), Error: failure})
	}
	batch.operations = append(batch.operations, &operation{hash: 5}) // It is in the next chunk.

	require.Nil(t, new(dispatcher).applyResult(&batch, result))
	var remaining []uint64
	for _, pending := range batch.operations[batch.chunkSize:] {
		remaining = append(remaining, pending.hash)
	}
	require.Equal(t, []uint64{2, 4, 1, 3, 5}, remaining)
	require.Equal(t, apierror.CapacityExceeded, batch.operations[0].err.Code)
}
