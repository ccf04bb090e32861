package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

func TestChangedKeysCoverEveryCommandOrFail(t *testing.T) {
	deleted, purged := newDelete("deleted"), newDelete("purged").Key
	write, err := statemachine.NewWrite(deleted.Append(nil), nil, nil)
	require.NoError(t, err)
	appendKeys := func(commands ...statemachine.Command) ([]record.Key, error) {
		return statemachine.AppendChangedKeys(nil, statemachine.EncodeEntry(statemachine.Header{}, commands))
	}
	keys, err := appendKeys(write, &statemachine.Purge{
		ID: 1, Filter: newPurgeFilter(t, record.Filter{}), Keys: []record.Key{purged},
	})
	require.NoError(t, err)
	require.Equal(t, []record.Key{deleted.Key, purged}, keys)

	_, err = appendKeys(&statemachine.Recovery{})
	require.ErrorContains(t, err, "may change any record")
}
