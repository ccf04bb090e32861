package statemachine_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const minuteMillis = 60_000

func TestPatchChangesOnlyWhatItNames(t *testing.T) {
	shard := newTestShard(t)
	put := newPriceOperation(record.Put, "a", 10)
	put.Fields = put.Fields.Append(1, record.NewKeyword("s1"))
	put.Embedding = put.Embedding.AppendValues([]float32{1, 2})
	put.Payload = []byte(`"` + strings.Repeat("x", 2*store.MaxInlinePayloadBytes) + `"`)
	shard.write("", put)

	shard.write("", newPriceOperation(record.Patch, "a", 20))
	stored, embedding := shard.read("a")
	require.Equal(t, record.Fields{}.Append(0, record.NewInt64(20)).Append(1, record.NewKeyword("s1")), stored.Fields)
	require.Equal(t, put.Payload, stored.Payload)
	require.Equal(t, []float32{1, 2}, embedding)

	clearing := machinetest.NewOperation(record.Patch, "a")
	clearing.Fields, clearing.ClearEmbedding, clearing.ClearPayload = clearing.Fields.Append(0, record.Value{}), true, true
	shard.write("", clearing)
	stored, embedding = shard.read("a")
	require.Equal(t, record.Fields{}.Append(1, record.NewKeyword("s1")), stored.Fields)
	require.Empty(t, stored.Payload)
	require.Empty(t, embedding)
}

func TestPutReplacesEverything(t *testing.T) {
	shard := newTestShard(t)
	put := newPriceOperation(record.Put, "a", 10)
	put.Embedding, put.Payload = put.Embedding.AppendValues([]float32{1}), []byte("1")
	shard.write("", put)
	shard.write("", machinetest.NewOperation(record.Put, "a"))
	stored, embedding := shard.read("a")
	require.Empty(t, stored.Fields)
	require.Empty(t, stored.Payload)
	require.Empty(t, embedding)
}

func TestVersionsRiseAcrossDeletes(t *testing.T) {
	result := newTestShard(t).write("", newPriceOperation(record.Put, "a", 1), newDelete("a"), newDelete("a"),
		newPriceOperation(record.Put, "a", 2))
	require.IsIncreasing(t, result.Versions)
	require.Equal(t, []bool{false, true, false, false}, result.Found)
}

func TestFailureRefusesLaterOperationsOnTheSameID(t *testing.T) {
	shard := newTestShard(t)
	version := shard.write("", newPriceOperation(record.Put, "a", 1)).Versions[0]
	result := shard.write("",
		withIfVersion(newPriceOperation(record.Put, "a", 2), 0), newDelete("a"),
		newPriceOperation(record.Patch, "b", 1), newPriceOperation(record.Put, "b", 1),
		withIfVersion(newPriceOperation(record.Put, "c", 1), 0), withIfVersion(newDelete("d"), version))
	require.Equal(t, map[int]apierror.Code{
		0: apierror.VersionConflict, 1: apierror.VersionConflict, 2: apierror.NotFound, 3: apierror.NotFound,
		5: apierror.VersionConflict,
	}, listErrorCodes(result))
	require.Empty(t, shard.write("", withIfVersion(newDelete("a"), version)).Errors)
}

func TestRetryDoesNotRecreateADeletedRecord(t *testing.T) {
	shard := newTestShard(t)
	first := shard.write("key", newPriceOperation(record.Put, "a", 1), newPriceOperation(record.Patch, "a", 2))
	shard.write("", newDelete("a"))
	// A retry just inside the window finds its results across a generation change.
	shard.header.ElapsedMillis = 5 * minuteMillis
	shard.write("", newDelete("other"))
	require.Equal(t, first, shard.write("key", newPriceOperation(record.Put, "a", 1), newPriceOperation(record.Patch, "a", 2)))
	stored, _ := shard.read("a")
	require.Nil(t, stored)
}

func TestSavedResultsLastTenMinutesFromAnyStart(t *testing.T) {
	for _, test := range []struct {
		name          string
		entryVersions []uint8
		expiryMinutes int
	}{{"version 1", []uint8{1}, 22}, {"version 2", []uint8{2}, 14}, {"alternating versions", []uint8{1, 2}, 15}} {
		t.Run(test.name, func(t *testing.T) {
			shard := newTestShard(t)
			write := func(minute int) uint64 {
				return shard.write(fmt.Sprint("key", minute), newPriceOperation(record.Put, "a", 1)).Versions[0]
			}
			var versions []uint64
			for minute := range 60 {
				shard.header.Version, shard.header.ElapsedMillis = test.entryVersions[minute%len(test.entryVersions)], minuteMillis
				versions = append(versions, write(minute))
				shard.header.ElapsedMillis = 0
				earlier := max(minute-10, 0)
				require.Equal(t, versions[earlier], write(earlier))
				require.NoError(t, shard.store.DeleteGarbage(store.KeepAllChanges))
				if expired := minute - test.expiryMinutes; expired >= 0 {
					require.Greater(t, write(expired), versions[minute], "the result of minute %d is still saved", expired)
				}
			}
			require.LessOrEqual(t, len(shard.state.Generations), 6)
			require.NoError(t, shard.store.WithView(func(view *store.View) error {
				expired, err := view.GetResults(store.Generation{ShardID: 1}, record.NewKey("key0"))
				require.Nil(t, expired)
				return err
			}))
		})
	}
}

func TestElapsedTimeOfANewLeaderIsIgnored(t *testing.T) {
	shard := newTestShard(t)
	shard.write("", newDelete("a"))
	shard.header.Term, shard.header.ElapsedMillis = 2, 60*minuteMillis
	shard.write("", newDelete("a"))
	require.Zero(t, shard.state.ClockMillis)
}

func TestRetryAppliesOnlyTheRemainingOperations(t *testing.T) {
	shard := newTestShard(t)
	operations := []record.Operation{newPriceOperation(record.Put, "a", 1), newPriceOperation(record.Patch, "b", 5)}
	first := shard.write("key", operations...)
	shard.write("", newPriceOperation(record.Put, "b", 1))
	second := shard.write("key", operations...)
	require.Empty(t, second.Errors)
	require.Equal(t, first.Versions[0], second.Versions[0])
	require.Equal(t, second, shard.write("key", operations...))
	require.Equal(t, map[int]apierror.Code{0: apierror.InvalidArgument},
		listErrorCodes(shard.write("key", newPriceOperation(record.Put, "a", 2))))
}

func TestCapacityRefusesOnlyGrowth(t *testing.T) {
	shard := newTestShard(t)
	shard.header.RecordLimit = 2
	result := shard.write("", newPriceOperation(record.Put, "a", 1), newPriceOperation(record.Put, "b", 1),
		newPriceOperation(record.Put, "c", 1),
		newPriceOperation(record.Put, "a", 2), newPriceOperation(record.Patch, "b", 2), newDelete("a"),
		newPriceOperation(record.Put, "d", 1))
	require.Equal(t, map[int]apierror.Code{2: apierror.CapacityExceeded}, listErrorCodes(result))

	shard.header.KeywordsFull = true
	keywordEdit := machinetest.NewOperation(record.Patch, "b")
	keywordEdit.Fields = keywordEdit.Fields.Append(1, record.NewKeyword("new"))
	require.Equal(t, map[int]apierror.Code{1: apierror.CapacityExceeded},
		listErrorCodes(shard.write("", newPriceOperation(record.Patch, "d", 3), keywordEdit)))

	shard.header.DiskFull = true
	require.Equal(t, map[int]apierror.Code{0: apierror.CapacityExceeded},
		listErrorCodes(shard.write("", newPriceOperation(record.Patch, "d", 4), newDelete("b"))))
}

func TestPurgeSparesARenewedRecord(t *testing.T) {
	shard := newTestShard(t)
	shard.write("", newPriceOperation(record.Put, "expired", 1), newPriceOperation(record.Put, "renewed", 1),
		newPriceOperation(record.Put, "late", 1))
	shard.write("", newPriceOperation(record.Patch, "renewed", 900))
	filter := record.Filter{{Field: 0, Upper: record.Bound{Value: record.NewInt64(50)}}}
	shard.apply(&statemachine.Purge{
		ID: 7, Filter: newPurgeFilter(t, filter),
		Keys: []record.Key{record.NewKey("expired"), record.NewKey("renewed")}, Done: true,
	})
	shard.apply(&statemachine.Purge{ID: 7, Filter: newPurgeFilter(t, filter), Keys: []record.Key{record.NewKey("late")}})
	for id, isExpected := range map[string]bool{"expired": false, "renewed": true, "late": true} {
		stored, _ := shard.read(id)
		require.Equal(t, isExpected, stored != nil, id)
	}
	require.EqualValues(t, 1, shard.state.GetPurge(7).DeletedCount)
}

func TestSplitCarriesVersionsResultsAndChanges(t *testing.T) {
	parent := newTestShard(t)
	var all, upper []record.Operation
	for i := range 40 {
		operation := newPriceOperation(record.Put, fmt.Sprint("m", i), 1)
		if all = append(all, operation); operation.Key.Hash() >= 1<<63 {
			upper = append(upper, operation)
		}
	}
	parent.write("key", all...)
	split := &statemachine.Split{Range: record.FullRange, NewShardID: 2}
	require.False(t, parent.apply(split).OutOfRange)
	require.True(t, parent.apply(split).OutOfRange)
	require.True(t, parent.write("", upper[0]).OutOfRange)
	require.EqualValues(t, len(upper), parent.child.RecordCount)
	require.EqualValues(t, len(all)-len(upper), parent.state.RecordCount)

	child := openTestShard(t, parent.store, parent.child)
	require.EqualValues(t, len(all)+1, child.write("", newDelete(string(upper[0].ID))).Versions[0])
	child.write("key", upper...)
	require.EqualValues(t, len(upper)-1, child.state.RecordCount)

	changeCount := 0
	require.NoError(t, child.store.WithView(func(view *store.View) error {
		_, err := view.ScanChanges(child.state, 0, func(*store.Change) bool { changeCount++; return true })
		return err
	}))
	require.Equal(t, len(upper)+1, changeCount)
}

// A client sends all requests of one large write under one idempotency key.
func TestResultsOfOneKeyAreStoredInBoundedValues(t *testing.T) {
	const batchCount = 20
	s := newTestShard(t)
	generatePuts := func(batchIndex int, price int64) []record.Operation {
		operations := make([]record.Operation, record.MaxBatchSize)
		for i := range operations {
			operations[i] = newPriceOperation(record.Put, fmt.Sprint(batchIndex, "-", i/2), price)
		}
		return operations
	}
	var results []statemachine.Result
	for batchIndex := range batchCount {
		if batchIndex == batchCount/2 {
			s.header.ElapsedMillis = 11 * 60 * 1000
		}
		results = append(results, s.write("key", generatePuts(batchIndex, 1)...))
		s.header.ElapsedMillis = 0
	}
	require.Len(t, s.state.Generations, 2)
	require.NoError(t, s.store.WithView(func(view *store.View) error {
		value, err := view.GetResults(s.state.Generations[1], record.NewKey("key"))
		require.Less(t, len(value), 64<<10)
		return err
	}))

	version := s.state.Version
	for batchIndex, expected := range results {
		require.Empty(t, expected.Errors)
		require.Equal(t, expected, s.write("key", generatePuts(batchIndex, 1)...))
		require.Len(t, s.write("key", generatePuts(batchIndex, 2)...).Errors, record.MaxBatchSize)
	}
	require.Equal(t, version, s.state.Version)
}
