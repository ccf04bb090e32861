package dataservice

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

func TestAWriteBehindAFullEntryStillMakesProgress(t *testing.T) {
	f := startWritableFixture(t)
	keyword := record.NewKeyword(strings.Repeat("k", record.MaxKeywordBytes))
	patch := record.Operation{Kind: record.Patch, Key: record.NewKey("a"), ID: []byte("a")}
	put := patch
	put.Kind, put.Fields = record.Put, record.Fields{}.Append(0, keyword).Append(3, keyword)
	write, err := statemachine.NewWrite(append(put.Append(nil), bytes.Repeat(patch.Append(nil), 700)...), nil, nil)
	require.NoError(t, err)

	initialWeight := f.replica.GetState().Weight
	proposals := make([]*shard.Proposal, 10)
	for i := range proposals {
		proposals[i] = f.replica.Propose(write, false)
	}
	expectedWeight := initialWeight
	for i, proposal := range proposals {
		result, failure := proposal.Wait(t.Context())
		if failure != nil && i > 0 {
			require.ErrorContains(t, failure, string(admission.ApplyBacklog))
			continue
		}
		require.Nil(t, failure)
		require.NotEmpty(t, result.Errors, "each write fills an entry")
		require.Positive(t, result.Errors[0].Index, "write %d", i)
		expectedWeight += write.GetWeight()
	}
	require.Equal(t, expectedWeight, f.replica.GetState().Weight)
}
