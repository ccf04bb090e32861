package apierror

import (
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func TestReasonSurvivesGRPC(t *testing.T) {
	expected := New(Unavailable, "any text").WithReason(lagboundv1.ErrorReason_ERROR_REASON_INDEX_FULL)
	require.Equal(t, expected, From(expected.GRPCStatus().Err(), OutcomeUnknown))
}

// The messages are literals, so that this test also fails if one of the constants changes.
func TestMessagesOfThePreviousReleaseGetTheirReasons(t *testing.T) {
	for message, expectedName := range map[string]string{
		"the request timed out after 10 bytes in 1s":                                       "TRANSFER_TIMEOUT",
		`the idempotency key was already used for a different operation on id "a"`:         "KEY_REUSED",
		`the idempotency key was already used for a different, failed operation on id "a"`: "KEY_REUSED_AFTER_FAILURE",
		"shard 1: the records exceed the index memory that --memory-limit allows; " +
			"delete records, or raise the limit": "INDEX_FULL",
		`an earlier operation on id "a" in this batch failed: ` + ReusedKeyMessage: "UNSPECIFIED",
	} {
		decoded := FromProto(&lagboundv1.Error{Code: Unavailable, Message: message})
		require.Equal(t, expectedName, GetReasonName(decoded.Reason), message)
	}
}
