package purge

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

// overtakenCluster applies laterUpdate before the caller of Update sees its result.
type overtakenCluster struct {
	*clockCluster
	laterUpdate func(*metadata.State)
}

func (c overtakenCluster) Update(ctx context.Context, mutate func(*metadata.State) error) (*metadata.State, error) {
	state, err := c.clockCluster.Update(ctx, mutate)
	c.laterUpdate(state)
	return state, err
}

func TestCallThatStartedAJobIsNeverRefused(t *testing.T) {
	createJob := func(laterUpdate func(*metadata.State)) (uint64, error) {
		manager, fake := newClockCluster(0, 0, 0)
		fake.state.NextPurgeID, manager.cluster = 4, overtakenCluster{fake, laterUpdate}
		return manager.CreateJob(metadata.WithRequestID(t.Context(), 7, fake.state), JobRequest{FilterJSON: "{}"})
	}

	id, err := createJob(func(state *metadata.State) { state.Purges[0].RequestID = 0 })
	require.NoError(t, err, "after an update by release 0.6.0")
	require.EqualValues(t, 4, id)

	_, err = createJob(func(state *metadata.State) { state.Purges[0] = metadata.Purge{ID: 4, FilterJSON: `{"price":1}`} })
	require.Equal(t, apierror.OutcomeUnknown, apierror.From(err, apierror.Unavailable).Code, "another job has the ID")
}
