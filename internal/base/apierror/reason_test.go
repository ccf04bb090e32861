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
