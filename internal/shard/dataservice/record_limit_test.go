package dataservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

func TestOnlyCreatesBeyondTheRecordLimitWaitForReports(t *testing.T) {
	f := startWritableFixture(t)
	_, failure := f.replica.Propose(newPutCommand(t), false).Wait(t.Context())
	require.Nil(t, failure)
	for freeCount := range uint64(3) {
		report := admission.Report{
			Serving: true, Memory: capacity.ShardLimits{RecordLimit: f.replica.GetState().RecordCount + freeCount},
		}
		f.replica.SetReports(shard.Reports{VoterCount: 1, Replicas: []admission.Report{report}})
		operations := []record.Operation{
			machinetest.NewOperation(record.Put, "a"),
			machinetest.NewOperation(record.Patch, "b"),
			machinetest.NewOperation(record.Delete, "c"),
		}
		require.False(t, f.replica.MayExceedRecordLimit(machinetest.NewWrite(t, "", operations...)))

		upsert := machinetest.NewOperation(record.Patch, "d")
		upsert.Upsert = true
		operations = append(operations, upsert, machinetest.NewOperation(record.Put, "e"))
		require.Equal(t, freeCount < 2, f.replica.MayExceedRecordLimit(machinetest.NewWrite(t, "", operations...)))
	}
}

func TestEarlierDeletesOfAWriteOffsetItsCreates(t *testing.T) {
	f := startWritableFixture(t)
	_, failure := f.replica.Propose(newPutCommand(t), false).Wait(t.Context())
	require.Nil(t, failure)
	state := f.replica.GetState()
	newPut := func(id string) record.Operation { return machinetest.NewOperation(record.Put, id) }
	newDelete := func(id string) record.Operation { return machinetest.NewOperation(record.Delete, id) }
	matchingDelete, conflictingDelete := newDelete("a"), newDelete("a")
	matchingDelete.HasIfVersion, matchingDelete.IfVersion = true, state.Version
	conflictingDelete.HasIfVersion, conflictingDelete.IfVersion = true, state.Version+1
	for name, test := range map[string]struct {
		operations  []record.Operation
		excessCount uint64
		expected    bool
	}{
		"delete, then create":    {[]record.Operation{newDelete("a"), newPut("b")}, 0, false},
		"create, then delete":    {[]record.Operation{newPut("b"), newDelete("a")}, 0, true},
		"absent record":          {[]record.Operation{newDelete("c"), newPut("b")}, 0, true},
		"repeated delete":        {[]record.Operation{newDelete("a"), newDelete("a"), newPut("b"), newPut("c")}, 0, true},
		"recreated record":       {[]record.Operation{newDelete("a"), newPut("b"), newPut("a")}, 0, true},
		"matching if_version":    {[]record.Operation{matchingDelete, newPut("b")}, 0, false},
		"conflicting if_version": {[]record.Operation{conflictingDelete, newPut("b")}, 0, true},
		"overwritten version":    {[]record.Operation{newPut("a"), matchingDelete, newPut("b")}, 0, true},
		"shard above its limit":  {[]record.Operation{newDelete("a"), newPut("b")}, 1, true},
	} {
		report := admission.Report{Serving: true, Memory: capacity.ShardLimits{RecordLimit: state.RecordCount - test.excessCount}}
		f.replica.SetReports(shard.Reports{VoterCount: 1, Replicas: []admission.Report{report}})
		write := machinetest.NewWrite(t, "", test.operations...)
		require.Equal(t, test.expected, f.replica.MayExceedRecordLimit(write), name)
	}
}
