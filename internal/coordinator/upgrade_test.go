package coordinator

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

func TestRefusedUpsertFailsAloneWhileANodeIsOutdated(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		writeAfterOneRefusal := func() []*lagboundv1.OperationResult {
			f.change(func(data *fakeData) {
				data.refuse = func(transport.NodeID, *fakeShard) *apierror.Error {
					data.refuse = nil
					return apierror.New(apierror.Unavailable, "injected")
				}
			})
			upsert := &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: "a", Upsert: true}
			return f.writeBatch("", newPut("a", 1), upsert, newPut("b", 1), newPut("a", 2))
		}
		results, invalid := writeAfterOneRefusal(), apierror.InvalidArgument
		require.Equal(t, []apierror.Code{noError, invalid, noError, invalid}, listCodes(results))
		require.Contains(t, results[1].Error.Message, "n1")

		state := f.metadata.state.Load().Clone()
		state.Version++
		for i := range state.Nodes {
			state.Nodes[i].EntryVersion = statemachine.EntryVersion
		}
		f.metadata.state.Store(state)
		require.Equal(t, []apierror.Code{noError}, slices.Compact(listCodes(writeAfterOneRefusal())))
	})
}
