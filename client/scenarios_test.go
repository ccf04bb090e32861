package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/ports/porttest"
	"github.com/lagbound/lagbound/internal/base/retry"
)

type retryScenario struct {
	Name, Policy  string
	IsRouted      bool   `json:"is_routed"`
	EndpointCount int    `json:"endpoint_count"`
	ExpectedCode  string `json:"expected_code"`
	Steps         []retryStep
}

type retryStep struct {
	Code, Reason, Action string
	Jitter               float64
	RetryAfter           milliseconds `json:"retry_after_ms"`
	Duration             milliseconds `json:"duration_ms"`
	Elapsed              milliseconds `json:"elapsed_ms"`
	IsUnreachable        bool         `json:"is_unreachable"`
	CallCount            int          `json:"call_count"`
	Delay                milliseconds `json:"delay_ms"`
	AttemptTimeout       milliseconds `json:"attempt_timeout_ms"`
	IsUploadSerial       bool         `json:"is_upload_serial"`
}

type milliseconds int64

func (m milliseconds) toDuration() time.Duration { return time.Duration(m) * time.Millisecond }

func parseCode(name string) Code { return Code(lagboundv1.ErrorCode_value["ERROR_CODE_"+name]) }

func (s retryStep) buildFailure() *apierror.Error {
	return &apierror.Error{
		Code: parseCode(s.Code), Reason: Reason(lagboundv1.ErrorReason_value["ERROR_REASON_"+s.Reason]),
		Message: "injected failure", RetryAfter: s.RetryAfter.toDuration(),
	}
}

func readScenarios(t *testing.T) []retryScenario {
	data, err := os.ReadFile("../api/retry_scenarios.json")
	require.NoError(t, err)
	var file struct {
		Description     []string
		MaxWriteTimeout milliseconds `json:"max_write_timeout_ms"`
		Scenarios       []retryScenario
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	require.NoError(t, decoder.Decode(&file))
	require.Equal(t, MaxWriteTimeout, file.MaxWriteTimeout.toDuration())
	require.NotEmpty(t, file.Scenarios)
	return file.Scenarios
}

func TestStateMachinePassesTheSharedScenarios(t *testing.T) {
	policies := map[string]callPolicy{
		"read": readPolicy, "mutation": {kind: mutationCall}, "bulk": repeatablePolicy,
		"at_most_once": {kind: mutationCall, isAtMostOnce: true},
	}
	for _, scenario := range readScenarios(t) {
		t.Run(scenario.Name, func(t *testing.T) {
			endpoints := slices.Repeat([]string{porttest.Listen(t).Addr().String()}, max(scenario.EndpointCount, 1))
			client := newTestClient(t, Config{ConnectTimeout: time.Second}, endpoints...)
			state := client.newRetryState(t.Context(), policies[scenario.Policy])
			state.IsRouted = scenario.IsRouted
			for index, step := range scenario.Steps {
				var action retry.Action
				failure := step.buildFailure()
				state, action = retry.NextAction(state, retry.Outcome{
					Code: failure.Code, Reason: failure.Reason, RetryAfter: failure.RetryAfter, Jitter: step.Jitter,
					CallCount: step.CallCount, Duration: step.Duration.toDuration(), Elapsed: step.Elapsed.toDuration(),
					IsUnreachable: step.IsUnreachable,
				})
				expected := retry.Action{
					ShouldRetry: step.Action != "fail", KeepsEndpoint: step.Action == "retry_same_endpoint",
					Delay: step.Delay.toDuration(),
				}
				require.Equal(t, expected, action, "step %d", index)
				require.Equal(t, cmp.Or(step.AttemptTimeout, 1000).toDuration(), state.AttemptTimeout, "step %d", index)
				require.Equal(t, step.IsUploadSerial, state.IsUploadSerial, "step %d", index)
			}
			if scenario.ExpectedCode != "" {
				require.Equal(t, parseCode(scenario.ExpectedCode) == OutcomeUnknown, state.MayBeApplied)
			}
		})
	}
}

// startScenarioServer fails one attempt for each step, and accepts the others. It puts
// the failure of a delete into the operation's result, and fails any other request as a whole.
func startScenarioServer(t *testing.T, scenario retryScenario, attemptCount *atomic.Int64) (address string) {
	steps := scenario.Steps
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		name, _ := grpc.Method(stream.Context())
		if name == lagboundv1.Lagbound_GetRoutes_FullMethodName || name == "/grpc.health.v1.Health/Check" {
			if scenario.Policy != "at_most_once" {
				stream.SetTrailer(metadata.Pairs(lagboundv1.IdempotentJobsHeader, "true"))
			}
			return stream.SendMsg(&emptypb.Empty{})
		}
		var request lagboundv1.WriteRequest
		var response lagboundv1.WriteResponse
		if name == lagboundv1.Lagbound_Write_FullMethodName {
			if err := stream.RecvMsg(&request); err != nil {
				return err
			}
			response.Results = []*lagboundv1.OperationResult{{Version: 1}}
		}
		if index := int(attemptCount.Add(1)) - 1; index < len(steps) {
			if request.Operations == nil || request.Operations[0].Op != lagboundv1.OperationKind_OPERATION_KIND_DELETE {
				return steps[index].buildFailure()
			}
			response.Results[0] = &lagboundv1.OperationResult{Error: steps[index].buildFailure().ToProto()}
		}
		return stream.SendMsg(&response)
	}))
	listener := porttest.Listen(t)
	go server.Serve(listener) //nolint:errcheck // A failure fails the client's call.
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestCallsPassTheSharedScenarios(t *testing.T) {
	ctx := t.Context()
	getError := func(_ any, err error) error { return err }
	callsByPolicy := map[string]map[string]func(*Client) error{
		"read": {
			"Get":    func(c *Client) error { return getError(c.Get(ctx, &lagboundv1.GetRequest{})) },
			"Verify": func(c *Client) error { return getError(c.Verify(ctx, &lagboundv1.VerifyRequest{})) },
		},
		"mutation": {
			"Put":         func(c *Client) error { return getError(c.Put(ctx, &lagboundv1.PutRequest{Id: "a"})) },
			"Delete":      func(c *Client) error { return getError(c.Delete(ctx, &lagboundv1.DeleteRequest{Id: "a"})) },
			"CancelPurge": func(c *Client) error { return getError(c.CancelPurge(ctx, &lagboundv1.CancelPurgeRequest{})) },
			"CreatePurge": func(c *Client) error { return getError(c.CreatePurge(ctx, &lagboundv1.CreatePurgeRequest{})) },
		},
		"at_most_once": {
			"CreatePurge":  func(c *Client) error { return getError(c.CreatePurge(ctx, &lagboundv1.CreatePurgeRequest{})) },
			"CreateUpdate": func(c *Client) error { return getError(c.CreateUpdate(ctx, &lagboundv1.CreateUpdateRequest{})) },
		},
	}
	for _, scenario := range readScenarios(t) {
		if slices.ContainsFunc(scenario.Steps, func(step retryStep) bool { return step.Elapsed > 0 }) {
			continue // A server cannot advance the client's clock.
		}
		require.Contains(t, callsByPolicy, scenario.Policy)
		for name, makeCall := range callsByPolicy[scenario.Policy] {
			t.Run(scenario.Name+"/"+name, func(t *testing.T) {
				t.Parallel()
				var attemptCount atomic.Int64
				err := makeCall(newTestClient(t, Config{}, startScenarioServer(t, scenario, &attemptCount)))
				require.Equal(t, parseCode(scenario.ExpectedCode), GetCode(err), "%v", err)
				expectedCount := len(scenario.Steps)
				if scenario.ExpectedCode == "" {
					expectedCount++
				}
				require.EqualValues(t, expectedCount, attemptCount.Load())
			})
		}
	}
}
