package dataservice

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/test/testtier"
)

func startWritableFixture(t *testing.T) *splitFixture { return allowWrites(startSplitFixture(t)) }

func allowWrites(f *splitFixture) *splitFixture {
	const unlimited = 1 << 30
	f.replica.SetReports(shard.Reports{VoterCount: 1, Replicas: []admission.Report{
		{
			Serving: true, Window: unlimited, Memory: capacity.ShardLimits{KeywordWindow: unlimited, RecordLimit: unlimited},
			DiskWindow: unlimited,
		},
	}})
	return f
}

func newPutCommand(t *testing.T) *statemachine.Write {
	return machinetest.NewWrite(t, "", machinetest.NewOperation(record.Put, "a"))
}

func (f *splitFixture) putWithIdempotencyKey(ids ...string) *peerpb.ShardWriteResult {
	message := &peerpb.ShardWrite{IdempotencyKey: make([]byte, record.KeySize)}
	for _, id := range ids {
		message.Operations = new(machinetest.NewOperation(record.Put, id)).Append(message.Operations)
	}
	response, err := f.service.Write(f.t.Context(), &peerpb.WriteRequest{Writes: []*peerpb.ShardWrite{message}})
	require.NoError(f.t, err)
	return response.Results[0]
}

// R537
func TestFullShardAnswersARepeatWithItsSavedResults(t *testing.T) {
	const unlimited = 1 << 30
	f := startWritableFixture(t)
	write := f.putWithIdempotencyKey
	first := write("a")
	require.Positive(t, first.Versions[0])
	f.replica.SetReports(shard.Reports{VoterCount: 1, Replicas: []admission.Report{{Serving: true, Window: unlimited}}})
	require.Equal(t, apierror.CapacityExceeded, write("b").GetRefusal().GetError().GetCode())
	repeated := write("a", "b")
	require.Equal(t, []uint64{first.Versions[0], 0}, repeated.Versions)
	require.Len(t, repeated.Errors, 1)
	require.Equal(t, apierror.CapacityExceeded, repeated.Errors[0].Error.Code)
}

func TestOverloadedShardAnswersARepeatWithItsSavedResults(t *testing.T) {
	f := startWritableFixture(t)
	first := f.putWithIdempotencyKey("a", "c")
	require.Empty(t, first.Errors)
	f.replica.SetReports(shard.Reports{VoterCount: 1, Replicas: []admission.Report{
		{Serving: true, DiskWindow: 1 << 30, Memory: capacity.UnlimitedShard},
	}})
	require.Equal(t, apierror.Overloaded, f.putWithIdempotencyKey("b").GetRefusal().GetError().GetCode())
	repeated := f.putWithIdempotencyKey("b", "a", "c", "d")
	require.Equal(t, []uint64{0, first.Versions[0], first.Versions[1], 0}, repeated.Versions)
	require.Len(t, repeated.Errors, 2)
	require.Equal(t, apierror.Unavailable, repeated.Errors[0].Error.Code)
	require.Equal(t, apierror.Overloaded, repeated.Errors[1].Error.Code)
}

// completeUpgrade applies the first write of version 4, which skips versions because the fixture's records are older.
func (f *splitFixture) completeUpgrade() {
	header := statemachine.Header{Version: statemachine.Version4, ResultSeed: 1}
	write := machinetest.NewWrite(f.t, "", machinetest.NewOperation(record.Delete, "absent"))
	f.executeEntry(statemachine.EncodeEntry(header, []statemachine.Command{write}))
}

func TestFirstEntryGivesTheShardASeedForItsResults(t *testing.T) {
	f := startWritableFixture(t)
	require.NotZero(t, statemachine.NewResultSeed(f.replica.GetState()))
	_, failure := f.replica.Propose(newPutCommand(t), false).Wait(t.Context())
	require.Nil(t, failure)
	require.Zero(t, statemachine.NewResultSeed(f.replica.GetState()))
}

func TestPeerCallAfterItsDeadlineIsNotApplied(t *testing.T) {
	f, put := startWritableFixture(t), machinetest.NewOperation(record.Put, "a")
	sendPut := func(deadline *peerpb.Deadline) *peerpb.WriteResponse {
		response, err := f.service.Write(t.Context(),
			&peerpb.WriteRequest{Writes: []*peerpb.ShardWrite{{Operations: put.Append(nil)}}, Deadline: deadline})
		require.NoError(t, err)
		return response
	}
	f.completeUpgrade()
	version := f.replica.GetState().Version
	first := sendPut(&peerpb.Deadline{StartToken: make([]byte, len(f.startToken)), OffsetMs: time.Hour.Milliseconds()})
	require.Equal(t, apierror.Unavailable, first.Results[0].GetRefusal().GetError().GetCode(), "another process's clock")
	time.Sleep(2 * time.Millisecond)
	late := sendPut(&peerpb.Deadline{StartToken: first.StartToken, OffsetMs: 1})
	require.Equal(t, apierror.Unavailable, late.Results[0].GetRefusal().GetError().GetCode())
	timely := sendPut(&peerpb.Deadline{StartToken: first.StartToken, OffsetMs: time.Hour.Milliseconds()})
	require.Equal(t, []uint64{version + 1}, timely.Results[0].Versions)
}

func TestAdmittedWriteAfterItsDeadlineIsNotLogged(t *testing.T) {
	f, write := startWritableFixture(t), newPutCommand(t)
	f.completeUpgrade()
	version := f.replica.GetState().Version
	write.Deadline = time.Now().Add(-time.Millisecond)
	_, failure := f.replica.Propose(write, false).Wait(t.Context())
	require.NotNil(t, failure)
	require.Equal(t, apierror.Unavailable, failure.Code)
	result, failure := f.replica.Propose(newPutCommand(t), false).Wait(t.Context())
	require.Nil(t, failure)
	require.Equal(t, []uint64{version + 1}, result.Versions)
}

func TestShardClockOmitsASlowCommit(t *testing.T) {
	testtier.RequireIntegration(t)
	const commitDelay = 2 * time.Second
	f := startWritableFixture(t)
	applyPut := func() time.Duration {
		_, failure := f.replica.Propose(newPutCommand(t), false).Wait(t.Context())
		require.Nil(t, failure)
		return time.Duration(f.replica.GetState().ClockMillis) * time.Millisecond
	}
	delayOnce := sync.OnceFunc(func() { time.Sleep(commitDelay) })
	defer failpoint.SetHook(func(name string) {
		if name == "apply/before-commit" {
			delayOnce()
		}
	})()
	start := time.Now()
	savedAt := applyPut()
	age := applyPut() - savedAt
	require.Less(t, age, time.Since(start)-commitDelay/4)
}
