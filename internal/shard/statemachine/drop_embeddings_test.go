package statemachine_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

func newEmbeddingUpsert(id string, parts ...record.PartID) record.Operation {
	operation := machinetest.NewOperation(record.Patch, id)
	operation.Upsert = true
	for _, part := range parts {
		if part == record.EmbeddingPart {
			operation.Embedding = record.Embedding{}.AppendValues([]float32{1})
		} else {
			operation.Parts = operation.Parts.AppendEmbedding(part, []float32{2})
		}
	}
	return operation
}

func TestDropRefusesValuesAndRemovesThemWithoutAChange(t *testing.T) {
	droppedPart, keptPart := record.NewPartID(1, record.Float16Embedding), record.NewPartID(2, record.Float32Embedding)
	dropped := record.DroppedEmbeddings{Count: 2, LastSerial: 2, Kept: []record.PartID{keptPart}}
	s, keys := newTestShard(t), []record.Key{}
	for i := range 10 {
		require.Empty(t, s.write("", newEmbeddingUpsert(fmt.Sprint(i), record.EmbeddingPart, droppedPart, keptPart)).Errors)
		keys = append(keys, record.NewKey(fmt.Sprint(i)))
	}
	slices.SortFunc(keys, record.Key.Compare)
	before := s.state

	// These keys were not listed under the new set, and an outdated set changes nothing.
	s.apply(&statemachine.DropEmbeddings{Dropped: dropped, Keys: keys, IsLastBatch: true})
	s.apply(&statemachine.DropEmbeddings{Dropped: record.DroppedEmbeddings{Count: 1}, Keys: keys, IsLastBatch: true})
	require.Zero(t, s.state.EmbeddingDrop.Cursor)
	require.False(t, s.state.EmbeddingDrop.IsDone)
	s.apply(&statemachine.DropEmbeddings{Dropped: dropped, Keys: keys[:4]})
	require.Equal(t, keys[3], machinetest.LoadState(t, s.store).EmbeddingDrop.Cursor)
	s.apply(&statemachine.DropEmbeddings{Dropped: dropped, Keys: keys[2:], IsLastBatch: true})
	require.Equal(t, s.state.EmbeddingDrop, machinetest.LoadState(t, s.store).EmbeddingDrop)
	require.True(t, s.state.EmbeddingDrop.IsDone)
	require.Equal(t, []uint64{before.Version, before.Sequence}, []uint64{s.state.Version, s.state.Sequence})

	expected := newTestShard(t)
	for i := range 10 {
		expected.write("", newEmbeddingUpsert(fmt.Sprint(i), keptPart))
		expectedRecord, _ := expected.read(fmt.Sprint(i))
		stored, embedding := s.read(fmt.Sprint(i))
		require.Equal(t, expectedRecord, stored)
		require.Empty(t, embedding)
	}

	laterPart := record.NewPartID(3, record.Float32Embedding)
	result := s.write("", newEmbeddingUpsert("a", record.EmbeddingPart), newEmbeddingUpsert("b", droppedPart),
		newEmbeddingUpsert("c", keptPart, laterPart))
	require.Equal(t, map[int]apierror.Code{0: apierror.InvalidArgument, 1: apierror.InvalidArgument}, listErrorCodes(result))

	// A refused operation and its successors may be encoded again under their idempotency key.
	require.Len(t, s.write("key", newEmbeddingUpsert("d", droppedPart), newEmbeddingUpsert("d", droppedPart)).Errors, 2)
	require.Empty(t, s.write("key", newEmbeddingUpsert("d", laterPart), newEmbeddingUpsert("d", laterPart)).Errors)
}

func TestDroppedValuesDoNotCountTowardThePartLimit(t *testing.T) {
	s := newTestShard(t)
	for serial := range uint32(2 * record.MaxPartCount) {
		require.Empty(t, s.write("", newEmbeddingUpsert("a", record.NewPartID(serial+1, record.Float32Embedding))).Errors)
		s.apply(&statemachine.DropEmbeddings{Dropped: record.DroppedEmbeddings{Count: uint64(serial + 1), LastSerial: serial + 1}})
	}
}
