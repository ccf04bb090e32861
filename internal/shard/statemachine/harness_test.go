package statemachine_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// testShard applies one command per entry to a store in memory.
type testShard struct {
	t       *testing.T
	store   *store.Store
	machine *statemachine.Machine
	header  statemachine.Header
	state   *store.ShardState
	child   *store.ShardState
}

func newEmptyStore(t *testing.T) *store.Store {
	opened := machinetest.OpenStore(t, vfs.NewMem())
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

func newTestShard(t *testing.T) *testShard {
	return openTestShard(t, newEmptyStore(t), store.NewShardState(1, record.FullRange))
}

func openTestShard(t *testing.T, opened *store.Store, state *store.ShardState) *testShard {
	s := &testShard{t: t, store: opened, header: machinetest.Unlimited, state: state}
	s.machine = machinetest.NewMachine(opened, state, func(commit statemachine.Commit) {
		if s.state = commit.State; commit.Child != nil {
			s.child = commit.Child
		}
	})
	return s
}

func (s *testShard) apply(command statemachine.Command) statemachine.Result {
	entry := statemachine.Entry{
		Index: s.state.AppliedIndex + 1, Data: statemachine.EncodeEntry(s.header, []statemachine.Command{command}),
	}
	results, err := s.machine.Apply([]statemachine.Entry{entry}, nil)
	require.NoError(s.t, err)
	return results[0][0]
}

func (s *testShard) write(idempotencyKey string, operations ...record.Operation) statemachine.Result {
	return s.apply(machinetest.NewWrite(s.t, idempotencyKey, operations...))
}

// read returns nil if id is absent.
func (s *testShard) read(id string) (stored *record.Record, embedding []float32) {
	require.NoError(s.t, s.store.WithView(func(view *store.View) error {
		encoded, err := view.ReadRecord(record.NewKey(id))
		require.NoError(s.t, err)
		if encoded != nil {
			decoded, err := record.DecodeRecord(encoded)
			require.NoError(s.t, err)
			stored = &decoded
		}
		values, err := view.GetEmbedding(record.NewKey(id))
		embedding = values.Decode(nil)
		return err
	}))
	return stored, embedding
}

func listErrorCodes(result statemachine.Result) map[int]apierror.Code {
	codes := map[int]apierror.Code{}
	for _, failure := range result.Errors {
		codes[failure.Index] = failure.Error.Code
	}
	return codes
}

func newPriceOperation(kind record.OperationKind, id string, price int64) record.Operation {
	operation := machinetest.NewOperation(kind, id)
	operation.Fields = operation.Fields.Append(0, record.NewInt64(price))
	return operation
}

func newDelete(id string) record.Operation { return machinetest.NewOperation(record.Delete, id) }

func withIfVersion(operation record.Operation, version uint64) record.Operation {
	operation.HasIfVersion, operation.IfVersion = true, version
	return operation
}

func newPurgeFilter(t *testing.T, filter record.Filter) statemachine.PurgeFilter {
	encoded, err := statemachine.NewPurgeFilter(filter.Encode())
	require.NoError(t, err)
	return encoded
}
