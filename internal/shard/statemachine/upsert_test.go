package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

func TestPatchOptionsKeepTheirLoggedEncoding(t *testing.T) {
	for _, test := range []struct {
		upsert, replaceFields bool
		expectedKind          byte
	}{{false, false, 2}, {true, false, 0}, {false, true, 0}, {true, true, 0}} {
		operation := machinetest.NewOperation(record.Patch, "a")
		operation.Upsert, operation.ReplaceFields = test.upsert, test.replaceFields
		require.Equal(t, test.expectedKind, operation.Append(nil)[0]&3)
	}
}
