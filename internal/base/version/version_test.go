package version

import (
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

var testFeature = Feature{"a test format", Current}

func TestGateStartsAtPreviousAndOnlyRises(t *testing.T) {
	var gate Gate
	gate.Raise(Previous)
	require.Equal(t, Previous, gate.GetVersion())
	require.False(t, gate.IsActive(testFeature))
	gate.Raise(Current)
	gate.Raise(Previous)
	require.Equal(t, Current, gate.GetVersion())
	require.True(t, gate.IsActive(testFeature))
}

func TestInactiveFeatureIsRefusedWithItsReason(t *testing.T) {
	require.NoError(t, Current.CheckActive(testFeature))
	refusal := apierror.From(Previous.CheckActive(testFeature), apierror.Unavailable)
	require.Equal(t, apierror.InvalidArgument, refusal.Code)
	require.Equal(t, lagboundv1.ErrorReason_ERROR_REASON_UPGRADE_NOT_FINALIZED, refusal.Reason)
	require.Contains(t, refusal.Message, "a test format until its upgrade to release 0.7.0")
}
