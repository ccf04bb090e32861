package statemachine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

func TestCollectFieldTypesOmitsClearedFields(t *testing.T) {
	patch := newPriceOperation(record.Patch, "a", 1)
	patch.Fields = patch.Fields.Append(5, record.NewKeyword("acme")).Append(6, record.Value{})
	entry := statemachine.EncodeEntry(machinetest.Unlimited, []statemachine.Command{
		&statemachine.Restore{}, machinetest.NewWrite(t, "", patch),
	})
	types := map[uint32]uint32{}
	require.NoError(t, statemachine.CollectFieldTypes(entry, types))
	require.Equal(t, map[uint32]uint32{0: uint32(record.Int64), 5: uint32(record.Keyword)}, types)
}

func TestShardKeepsTheLongestTableOfLogicalTypes(t *testing.T) {
	random, s, schema := rand.New(rand.NewPCG(1, 2)), newTestShard(t), &record.Schema{}
	var tables []record.LogicalTypeTable
	for id := range record.MaxFieldCount {
		require.NoError(t, schema.AddField(fmt.Sprint("f", id), record.ListTypeNames()[random.IntN(len(record.ListTypeNames()))]))
		tables = append(tables, schema.GetLogicalTypeTable())
		require.NoError(t, tables[id].Validate())
		// The next leader may have an earlier schema.
		for _, s.header.LogicalTypes = range []record.LogicalTypeTable{tables[id], tables[random.IntN(id+1)]} {
			s.header.Version = statemachine.Version6
			s.write("", newDelete("a"))
		}
		require.Equal(t, tables[id], s.state.LogicalTypes)
	}

	s.header.LogicalTypes = s.state.LogicalTypes
	types := map[uint32]uint32{}
	require.NoError(t, statemachine.CollectFieldTypes(statemachine.EncodeEntry(s.header, nil), types))
	for _, field := range schema.Fields {
		if field.Type == record.Int64 {
			record.Fields{}.Append(field.ID, record.NewInt64(1)).CollectTypes(types)
			require.Equal(t, field.GetTypeName(), record.GetCollectedTypeName(types[uint32(field.ID)]))
		}
	}

	s.header.Version = statemachine.Version5
	clear(types)
	require.NoError(t, statemachine.CollectFieldTypes(statemachine.EncodeEntry(s.header, nil), types))
	require.Empty(t, types, "the previous release could not read the entry")
}

// The gaps of the missed leaderships add up to more than that of the recovery.
func TestRecoveryAfterManyMissedLeadershipsRepeatsNoVersion(t *testing.T) {
	const leadershipCount, writeCount = 1500, 20
	random := rand.New(rand.NewPCG(1, 2))
	lost, lostVersions := newTestShard(t), map[uint64]bool{}
	for epochID := range uint64(leadershipCount) {
		lost.beginLeadership(epochID+1, random.Uint64N(1<<32))
		lostVersions[lost.putRecord()] = true
	}
	survivor := newTestShard(t)
	survivor.beginLeadership(leadershipCount+1, random.Uint64N(1<<32))
	survivor.apply(&statemachine.Recovery{})
	for range writeCount {
		version := survivor.putRecord()
		require.Less(t, version, lost.state.Version)
		require.False(t, lostVersions[version], "version %d", version)
	}
}
