package coordinator

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const noError = lagboundv1.ErrorCode_ERROR_CODE_UNSPECIFIED

// loseWriteResponses makes the next count writes fail after they are applied.
func loseWriteResponses(count int, then func()) func(fakeCall) error {
	return func(call fakeCall) error {
		if _, isWrite := call.message.(*peerpb.WriteRequest); !isWrite || count == 0 {
			return nil
		}
		count--
		then()
		return errors.New("connection reset")
	}
}

func refuseAll(code apierror.Code) func(transport.NodeID, *fakeShard) *apierror.Error {
	return func(transport.NodeID, *fakeShard) *apierror.Error {
		return &apierror.Error{Code: code, Message: "injected", RetryAfter: 120 * time.Millisecond}
	}
}

func TestWriteSendsOneCallPerLeader(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.change(func(data *fakeData) { data.splitShard(1); data.shards[2].electLeader(1) })
		// This batch updates the routes. Without a key, a slow call to the deposed leader has an unknown outcome.
		var puts []*lagboundv1.Operation
		for _, id := range listIDs(0, 200) {
			puts = append(puts, newPut(id, 0))
		}
		require.Equal(t, []apierror.Code{noError}, slices.Compact(listCodes(f.writeBatch("key", puts...))))
		takeCalls[*peerpb.WriteRequest](f)
		f.loadListings(200)
		calls := takeCalls[*peerpb.WriteRequest](f)
		require.Len(t, calls, 2)
		for _, node := range []transport.NodeID{1, 2} {
			require.Len(t, calls[node], 1)
			require.Len(t, calls[node][0].Writes, 2)
		}
		f.change(func(data *fakeData) { require.EqualValues(t, 400, data.version) })
		require.Zero(t, f.budget.Used(), "a write's reservation outlived it")
	})
}

func TestRefusedWriteIsRetriedWithoutAKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, attemptCount := newFixture(t, 1), 0
		f.change(func(data *fakeData) {
			data.refuse = func(transport.NodeID, *fakeShard) *apierror.Error {
				if attemptCount++; attemptCount > 1 {
					return nil
				}
				return apierror.New(apierror.Unavailable, "injected")
			}
		})
		f.mustWrite(newPut("a", 1))
		require.Len(t, takeCalls[*peerpb.WriteRequest](f)[1], 2)
	})
}

func TestWriteKeepsOrderAndOrdinalsAcrossChunks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		var operations []*lagboundv1.Operation
		for i := range 40 {
			operations = append(operations, newPut("a", int64(i)))
			operations[i].Payload = strconv.Quote(strings.Repeat("x", 60<<10))
		}
		for i, result := range f.writeBatch("key", operations...) {
			require.EqualValues(t, i+1, result.Version)
		}
		calls := takeCalls[*peerpb.WriteRequest](f)[1]
		require.Len(t, calls, 3)
		for _, call := range calls {
			require.LessOrEqual(t, len(call.Writes[0].Operations), peerpb.MaxShardWriteBytes)
		}
		require.EqualValues(t, 40, f.writeBatch("key", operations...)[39].Version)

		operations[0].IfVersion = new(uint64(999))
		operations[39].Id = "b"
		codes := listCodes(f.writeBatch("", operations...))
		require.Equal(t, []apierror.Code{apierror.VersionConflict, noError}, codes[38:])
	})
}

func TestElasticWriteHasSmallChunksOnlyBesideOtherWrites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		request := &lagboundv1.WriteRequest{Elastic: true}
		for i := range 30 {
			request.Operations = append(request.Operations, newPut("a", int64(i)))
			request.Operations[i].Payload = strconv.Quote(strings.Repeat("x", 10<<10))
		}
		countCalls := func() int {
			takeCalls[*peerpb.WriteRequest](f)
			response, err := f.Write(t.Context(), request)
			require.NoError(t, err)
			require.Equal(t, slices.Repeat([]apierror.Code{noError}, 30), listCodes(response.Results))
			return len(takeCalls[*peerpb.WriteRequest](f)[1])
		}
		require.Equal(t, 1, countCalls())
		f.writeBatch("", newPut("b", 1))
		require.Equal(t, 10, countCalls())
		time.Sleep(admission.IdleInterval)
		require.Equal(t, 1, countCalls())
	})
}

// K35
func TestWriteCommitsOverLinksThatItsWholeBatchWouldBlock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const slowBytesPerSecond = 250_000
		var limit callSizeLimit
		// sendBatch returns the number of calls, each of which fails if it outlasts the election timeout.
		sendBatch := func(remainingBytes, bytesPerSecond int) (callCount, failureCount int) {
			for ; remainingBytes > 0; callCount++ {
				require.Less(t, failureCount, 3)
				byteCount := min(remainingBytes, limit.getBytes())
				duration := time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
				time.Sleep(duration)
				var cause *apierror.Error
				if duration >= slowCallDuration {
					cause = apierror.New(apierror.OutcomeUnknown, "the leader resigned")
					failureCount++
				} else {
					remainingBytes -= byteCount
				}
				limit.recordCall(byteCount, remainingBytes > 0, duration, cause)
			}
			return callCount, failureCount
		}
		_, failureCount := sendBatch(900_000, slowBytesPerSecond)
		require.Equal(t, 1, failureCount)
		_, failureCount = sendBatch(900_000, slowBytesPerSecond)
		require.Zero(t, failureCount)
		sendBatch(3<<20, 100<<20)
		callCount, _ := sendBatch(1<<20, 100<<20)
		require.Equal(t, 1, callCount, "calls once the links are fast again")
	})
}

func TestRetryAfterASlowUnknownOutcomeHasSmallerChunks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 5)
		f.change(func(data *fakeData) {
			data.beforeCall = func(call fakeCall) {
				if _, isWrite := call.message.(*peerpb.WriteRequest); isWrite && call.node == 2 {
					data.paused[2] = true
					time.AfterFunc(slowCallDuration, func() {
						f.change(func(data *fakeData) { data.shards[1].electLeader(3) })
					})
				}
			}
		})
		var puts []*lagboundv1.Operation
		for i, id := range f.findIDs(2, 30) {
			puts = append(puts, newPut(id, 1))
			puts[i].Payload = strconv.Quote(strings.Repeat("x", 10<<10))
		}
		require.Equal(t, slices.Repeat([]apierror.Code{noError}, 30), listCodes(f.writeBatch("key", puts...)))
		require.Greater(t, len(takeCalls[*peerpb.WriteRequest](f)[3]), 2)
	})
}

// K35
func TestLimitedCallOmitsTheShardsWhoseRecordsDoNotFit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.change(func(data *fakeData) {
			for _, shard := range data.shards {
				shard.electLeader(3)
			}
		})
		var puts []*lagboundv1.Operation
		for i := range 30 {
			puts = append(puts, newPut(strconv.Itoa(i), 1))
			puts[i].Payload = strconv.Quote(strings.Repeat("x", smallChunkBytes))
		}
		expected := slices.Repeat([]apierror.Code{noError}, len(puts))
		require.Equal(t, expected, listCodes(f.writeBatch("first", puts...)))
		takeCalls[*peerpb.WriteRequest](f)
		require.Equal(t, expected, listCodes(f.writeBatch("unlimited", puts...)))
		require.Greater(t, len(takeCalls[*peerpb.WriteRequest](f)[3][0].Writes), 1)

		// Each fast call doubles the limit, which then still has room for only one record.
		limitCalls := func() { f.callSize.current.Store(&timedLimit{smallChunkBytes, time.Now()}) }
		f.change(func(data *fakeData) { data.beforeCall = func(fakeCall) { limitCalls() } })
		limitCalls()
		require.Equal(t, expected, listCodes(f.writeBatch("limited", puts...)))
		for _, call := range takeCalls[*peerpb.WriteRequest](f)[3] {
			require.Len(t, call.Writes, 1)
		}
	})
}

func TestUnavailableShardDelaysNoOtherInALimitedCall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		var puts []*lagboundv1.Operation
		for i := range 30 {
			puts = append(puts, newPut(strconv.Itoa(i), 1))
			puts[i].Payload = strconv.Quote(strings.Repeat("x", smallChunkBytes))
		}
		limitCalls := func() { f.callSize.current.Store(&timedLimit{smallChunkBytes, time.Now()}) }
		f.change(func(data *fakeData) {
			for _, shard := range data.shards {
				shard.electLeader(3)
			}
		})
		f.writeBatch("routes", puts...)
		start, timelyCount := time.Now(), 0
		f.change(func(data *fakeData) {
			clear(data.rows)
			data.refuse = func(_ transport.NodeID, shard *fakeShard) *apierror.Error {
				if shard == data.shards[0] {
					return apierror.New(apierror.Unavailable, "no majority")
				}
				return nil
			}
			data.beforeCall = func(fakeCall) { limitCalls() }
			data.afterCall = func(fakeCall) error {
				if time.Since(start) < retryTimeout/2 {
					timelyCount = len(data.rows)
				}
				return nil
			}
		})
		limitCalls()
		appliedCodes := slices.DeleteFunc(listCodes(f.writeBatch("key", puts...)), func(code apierror.Code) bool { return code != noError })
		require.NotEmpty(t, appliedCodes)
		require.Len(t, appliedCodes, timelyCount)
	})
}

func TestInvalidOperationFailsOnlyItsID(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		results := f.writeBatch("", newPut("a", 1), newPut("a", 2, 1), newPut("b", 1), newPut("a", 3), nil)
		invalid := apierror.InvalidArgument
		require.Equal(t, []apierror.Code{noError, invalid, noError, invalid, invalid}, listCodes(results))
		f.change(func(data *fakeData) { require.EqualValues(t, 2, data.version) })
	})
}

func TestLostResponseIsUnknownWithoutKeyAndRetriedWithOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		id := f.findIDs(2, 1)[0]
		f.change(func(data *fakeData) { data.afterCall = loseWriteResponses(2, func() {}) })
		require.Equal(t, apierror.OutcomeUnknown, f.writeBatch("", newPut(id, 1))[0].Error.GetCode())
		require.EqualValues(t, 2, f.writeBatch("key", newPut(id, 2))[0].Version)
		require.Len(t, takeCalls[*peerpb.WriteRequest](f)[2], 3)
		f.change(func(data *fakeData) { require.EqualValues(t, 2, data.version) })
	})
}

func TestRefusedRetryKeepsOutcomeUnknown(t *testing.T) {
	for _, code := range []apierror.Code{apierror.Unavailable, apierror.Overloaded} {
		t.Run(code.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 3)
				f.retryTimeout = 200 * time.Millisecond
				f.change(func(data *fakeData) { data.afterCall = loseWriteResponses(1, func() { data.refuse = refuseAll(code) }) })
				require.Equal(t, apierror.OutcomeUnknown, f.writeBatch("key", newPut("a", 1))[0].Error.GetCode())
				require.Equal(t, code, f.writeBatch("other", newPut("a", 1))[0].Error.GetCode())
			})
		})
	}
}

func TestOverloadedWriteIsNotRetried(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.change(func(data *fakeData) { data.refuse = refuseAll(apierror.Overloaded) })
		_, err := f.Delete(t.Context(), &lagboundv1.DeleteRequest{Id: "a", IdempotencyKey: "key"})
		require.Equal(t, 120*time.Millisecond, requireCode(t, apierror.Overloaded, err).RetryAfter)
		require.Len(t, takeCalls[*peerpb.WriteRequest](f)[1], 1)
	})
}

func TestWriteFindsLeaderAfterKill(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 5)
		f.transports[2].Close()
		f.change(func(data *fakeData) { data.shards[1].electLeader(4) })
		f.mustWrite(newPut(f.findIDs(2, 1)[0], 1))
	})
}

func TestWriteThatWasNeverSentIsUnavailable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.retryTimeout = 100 * time.Millisecond
		f.transports[2].Close()
		for _, key := range []string{"", "key"} {
			results := f.writeBatch(key, newPut(f.findIDs(2, 1)[0], 1), newPut(f.findIDs(1, 1)[0], 1))
			require.Equal(t, []apierror.Code{apierror.Unavailable, noError}, listCodes(results))
		}
	})
}

// The coordinator's node holds no replica of shard 2, so it must ask the other members.
func TestWriteAbandonsLeaderThatPausesDuringCall(t *testing.T) {
	for key, expected := range map[string]apierror.Code{"key": noError, "": apierror.OutcomeUnknown} {
		t.Run("key="+key, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 5)
				f.change(func(data *fakeData) {
					data.beforeCall = func(call fakeCall) {
						if _, isWrite := call.message.(*peerpb.WriteRequest); isWrite && call.node == 2 {
							data.paused[2] = true
							data.shards[1].electLeader(3)
						}
					}
				})
				put := newPut(f.findIDs(2, 1)[0], 1)
				require.Equal(t, expected, f.writeBatch(key, put)[0].Error.GetCode())
				f.mustWrite(put)
			})
		})
	}
}

func TestWriteWithoutKeyIsNotSentToIdleLeaderThatPaused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 5)
		f.change(func(data *fakeData) { data.paused[2] = true; data.shards[1].electLeader(3) })
		f.mustWrite(newPut(f.findIDs(2, 1)[0], 1))
		require.Empty(t, takeCalls[*peerpb.WriteRequest](f)[2])
	})
}

func TestRequestsBeforeInitAreUnavailable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.metadata.state.Store(nil)
		for _, method := range lagboundv1.Lagbound_ServiceDesc.Methods {
			_, err := method.Handler(f.Coordinator, t.Context(), func(any) error { return nil }, nil)
			if method.MethodName == "Init" {
				require.NoError(t, err)
			} else {
				require.Contains(t, requireCode(t, apierror.Unavailable, err).Message, "lagbound init", method.MethodName)
			}
		}
	})
}

func TestWriteIsRelayedAroundAPartialPartition(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.transports[1].RemoveNode(2)
		ids := f.findIDs(2, 2)
		for i, key := range []string{"", "key"} {
			require.Nil(t, f.writeBatch(key, newPut(ids[i], 1))[0].GetError())
		}
	})
}

func TestWriteBuffersAreCharged(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		require.NoError(t, f.budget.TryReserve(f.budget.Limit()))
		_, err := f.applyOperation(t.Context(), newPut("a", 1), "")
		f.budget.Release(f.budget.Limit())
		requireCode(t, apierror.Overloaded, err)
	})
}
