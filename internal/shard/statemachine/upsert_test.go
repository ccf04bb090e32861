package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

// Release 0.3.0 ignores unknown flags of an operation, but rejects kind 0 and entry version 3.
func TestEarlierReleasesCannotDecodePatchOptions(t *testing.T) {
	for _, test := range []struct {
		upsert, replaceFields         bool
		expectedKind, expectedVersion byte
	}{{false, false, 2, 2}, {true, false, 0, 3}, {false, true, 0, 3}, {true, true, 0, 3}} {
		operation := machinetest.NewOperation(record.Patch, "a")
		operation.Upsert, operation.ReplaceFields = test.upsert, test.replaceFields
		require.Equal(t, test.expectedKind, operation.Append(nil)[0]&3)
		commands := []statemachine.Command{machinetest.NewWrite(t, "", operation)}
		require.Equal(t, test.expectedVersion, statemachine.EncodeEntry(statemachine.Header{Version: 2}, commands)[0])
		require.Equal(t, test.expectedVersion, statemachine.EncodeEntry(statemachine.Header{}, commands)[0], "without reports")
	}
}
