package coordinator

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func TestPurgeWithALargeFilterStepsFewShardsAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 8)
		f.loadListings(40)
		f.data.purgeStepDelay.Store(int64(100 * time.Millisecond))
		keywords := &lagboundv1.ValueList{}
		for i := range 1000 {
			keywords.Values = append(keywords.Values, &lagboundv1.Value{
				Kind: &lagboundv1.Value_Keyword{Keyword: fmt.Sprintf("%200d", i)},
			})
		}
		created, err := f.CreatePurge(t.Context(), &lagboundv1.CreatePurgeRequest{
			Filter: map[string]*lagboundv1.Condition{"seller": {NotIn: keywords}, "category": {NotIn: keywords}},
		})
		require.NoError(t, err)
		response := f.waitForPurge(created.PurgeId, func(response *lagboundv1.GetPurgeResponse) bool {
			return response.State == lagboundv1.PurgeState_PURGE_STATE_DONE
		})
		require.EqualValues(t, 40, response.DeletedCount)
		f.change(func(data *fakeData) { require.LessOrEqual(t, data.peakPurgeStepCount, 2) })
	})
}
