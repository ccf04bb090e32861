package dataservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestCursorOfALostSplitHasExpired(t *testing.T) {
	f := startSplitFixture(t)
	response, err := NewChangeLogServer(f.service).ScanChanges(t.Context(), &peerpb.ScanChangesRequest{
		Range: peerpb.NewRange(upperHalf), AfterSequence: new(uint64(1)), Limit: 10, MaxBytes: 1 << 10,
	})
	require.NoError(t, err)
	require.Equal(t, apierror.CursorExpired, response.GetRefusal().GetError().GetCode(), "%v", response)
}
