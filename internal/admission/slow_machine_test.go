package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowMachineLimitsNothing(t *testing.T) {
	reports := []Report{
		{Node: 1, Serving: true, IndexedWeight: 1000, Window: 1000},
		{Node: 2, Serving: true, IndexedWeight: 1000, Window: 1000},
		{Node: 3, Serving: true, IndexedWeight: 100, Window: 100},
	}
	for isSlowMachine, expected := range map[bool]uint64{false: 200, true: 2000} {
		var laggards laggardSet
		reports[2].IsSlowMachine = isSlowMachine
		laggards.update(time.Unix(1, 0), 1000, reports, 1000)
		require.Equal(t, expected, laggards.limit)
	}
}

func TestServingReplicaOfARecoveringNodeLimitsNothing(t *testing.T) {
	healthy := Report{Serving: true, IndexedWeight: 1000, Window: 1000}
	recovering := Report{Node: 3, Serving: true, Window: 100, ApplyDelay: time.Second, IsNodeRecovering: true}
	controller := newController(healthy, healthy, recovering)
	require.EqualValues(t, 2000, controller.laggards.limit)
	require.Zero(t, controller.GetPolicy().ApplyDelay)
}
