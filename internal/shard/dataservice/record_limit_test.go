package dataservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

func TestOnlyCreatesBeyondTheRecordLimitWaitForReports(t *testing.T) {
	f := startWritableFixture(t)
	_, failure := f.replica.Propose(newPutCommand(t), false).Wait(t.Context())
	require.Nil(t, failure)
	for freeCount := range uint64(3) {
		report := admission.Report{Serving: true, RecordLimit: f.replica.GetState().RecordCount + freeCount}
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
