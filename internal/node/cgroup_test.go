package node

import (
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/require"
)

func TestMemoryLimitAboveTheCgroupsIsRefused(t *testing.T) {
	require.ErrorContains(t, checkCgroupLimit(8<<30, memlimit.Limit(4<<30)), "is 8.0 GiB, expected at most the 4.0 GiB")
	require.NoError(t, checkCgroupLimit(4<<30, memlimit.Limit(4<<30)))
	require.NoError(t, checkCgroupLimit(8<<30, func() (uint64, error) { return 0, memlimit.ErrNoLimit }))
}
