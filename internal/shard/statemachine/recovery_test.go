package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

func TestCollectFieldTypesOmitsClearedFields(t *testing.T) {
	patch := newPriceOperation(record.Patch, "a", 1)
	patch.Fields = patch.Fields.Append(5, record.NewKeyword("acme")).Append(6, record.Value{})
	entry := statemachine.EncodeEntry(machinetest.Unlimited, []statemachine.Command{
		&statemachine.Restore{}, machinetest.NewWrite(t, "", patch),
	})
	types := map[uint32]uint32{}
	require.NoError(t, statemachine.CollectFieldTypes(entry, types))
	require.Equal(t, map[uint32]uint32{0: uint32(record.Int64), 5: uint32(record.Keyword)}, types)
}
