package dataservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestCursorOfALostSplitHasExpired(t *testing.T) {
	f := startSplitFixture(t)
	// A coordinator first asks for the end of the log, without a sequence.
	for _, afterSequence := range []*uint64{nil, new(uint64(1))} {
		response, err := NewChangeLogServer(f.service).ScanChanges(t.Context(), &peerpb.ScanChangesRequest{
			Range: peerpb.NewRange(upperHalf), AfterSequence: afterSequence, Limit: 10, MaxBytes: 1 << 10,
		})
		require.NoError(t, err)
		require.Equal(t, apierror.CursorExpired, response.GetRefusal().GetError().GetCode(), "%v", response)
	}
}
