package dataservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestPurgeStepEndsOnceItsDeletesAreIndexed(t *testing.T) {
	f := startWritableFixture(t)
	_, failure := f.replica.Propose(newPutCommand(t), false).Wait(t.Context())
	require.Nil(t, failure)
	require.Eventually(t, func() bool {
		_, err := f.replica.WaitForIndex(t.Context(), true, 0)
		return err == nil
	}, waitTimeout, time.Millisecond)
	defer failpoint.SetHook(func(name string) {
		if name == "builder/before-apply" {
			time.Sleep(100 * time.Millisecond)
		}
	})()
	request := &peerpb.StepPurgeRequest{Range: peerpb.NewRange(record.FullRange), PurgeId: 1, Filter: record.Filter{}.Encode()}
	var response *peerpb.StepPurgeResponse
	for !response.GetDone() {
		var err error
		response, err = f.service.StepPurge(t.Context(), request)
		require.NoError(t, err)
		if refusal := response.GetRefusal(); refusal != nil {
			require.Equal(t, apierror.Overloaded, refusal.GetError().GetCode())
		}
	}
	require.Positive(t, response.GetDeletedCount())
	require.Equal(t, f.replica.GetState().Sequence, f.replica.GetIndexStatus().Watermark)
}
