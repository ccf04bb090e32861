package purge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

func TestUpdateWaitsOnlyIfItsOrderMatters(t *testing.T) {
	newUpdate := func(filtered, set record.FieldID, value int64) metadata.Purge {
		patch := record.Operation{Kind: record.Patch, ID: []byte("a")}
		patch.Fields = patch.Fields.Append(set, record.Value{Type: record.Int64, Int64: value})
		filter := record.Filter{{Field: filtered, HasExists: true, Exists: true}}
		return metadata.Purge{IsUpdate: true, State: metadata.PurgeRunning, Filter: filter.Encode(), Patch: patch.Append(nil)}
	}
	canceled, purge := newUpdate(1, 2, 8), newUpdate(2, 3, 7)
	canceled.State, purge.IsUpdate = metadata.PurgeCanceling, false
	for name, test := range map[string]struct {
		later metadata.Purge
		waits bool
	}{
		"another value":              {newUpdate(1, 2, 8), true},
		"filters by the set field":   {newUpdate(2, 3, 7), true},
		"sets the filtered field":    {newUpdate(3, 1, 7), true},
		"the same value":             {newUpdate(1, 2, 7), false},
		"another field":              {newUpdate(1, 3, 8), false},
		"a cancellation is not held": {canceled, false},
		"a purge":                    {purge, false},
	} {
		state := &metadata.State{Purges: []metadata.Purge{newUpdate(1, 2, 7), test.later}}
		state.Purges[0].ID, state.Purges[1].ID = 1, 2
		require.Equal(t, test.waits, len(listPredecessorIDs(state, &state.Purges[1])) > 0, name)
		require.Empty(t, listPredecessorIDs(state, &state.Purges[0]), name)
	}
}
