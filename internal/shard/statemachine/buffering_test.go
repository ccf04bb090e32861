package statemachine_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

func measureLiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestTransactionHoldsFewCopiesOfItsPayloads(t *testing.T) {
	const putCount, payloadBytes = 64, 15 << 10
	var puts []record.Operation
	for i := range putCount {
		put := machinetest.NewOperation(record.Put, fmt.Sprint(i))
		put.Payload = []byte(`"` + strings.Repeat("x", payloadBytes) + `"`)
		puts = append(puts, put)
	}
	commands := []statemachine.Command{machinetest.NewWrite(t, "", puts...)}
	entries := []statemachine.Entry{{Index: 1, Data: statemachine.EncodeEntry(machinetest.Unlimited, commands)}}
	replica := newEmptyStore(t)
	runtime.GC() // The second collection empties the pools of buffers.
	initialBytes, commitBytes := measureLiveHeap(), int64(0)
	defer failpoint.SetHook(func(name string) {
		if name == "apply/before-commit" {
			commitBytes = measureLiveHeap()
		}
	})()
	applyLog(t, replica, entries, 1)
	runtime.KeepAlive(entries)
	require.Positive(t, commitBytes)
	require.Less(t, commitBytes-initialBytes, int64(3*putCount*payloadBytes))
}
