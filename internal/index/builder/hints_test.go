package builder_test

import (
	"math"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

func TestFollowerIsConsistentWhateverHintsItGets(t *testing.T) {
	entries := machinetest.GenerateLog(t, 1, 200, 1000)
	leader := startNode(t, vfs.NewMem())
	defer leader.close()
	var (
		mutex sync.Mutex
		sent  []builder.Hints
	)
	leader.feeds[0].SetHintSink(func(hints builder.Hints) {
		mutex.Lock()
		defer mutex.Unlock()
		sent = append(sent, hints)
	})
	leader.waitUntilIndexed()
	leader.apply(entries)
	leader.requireConsistent()
	leader.feeds[0].SetHintSink(nil)
	encodedBytes := 0
	for _, hints := range sent {
		encodedBytes += len(hints.Encoded)
	}
	require.Positive(t, encodedBytes)

	for name, alter := range map[string]func(hints *builder.Hints){
		"intact":    func(*builder.Hints) {},
		"partial":   func(hints *builder.Hints) { hints.IsPartial = true },
		"truncated": func(hints *builder.Hints) { hints.Encoded = hints.Encoded[len(hints.Encoded)/3 : len(hints.Encoded)/2] },
		"stalled":   func(hints *builder.Hints) { hints.LastSequence, hints.Encoded = 1, nil },
		"ahead":     func(hints *builder.Hints) { hints.LastSequence = math.MaxUint64 },
	} {
		t.Run(name, func(t *testing.T) {
			follower := startNode(t, vfs.NewMem())
			defer follower.close()
			follower.waitUntilIndexed()
			require.Equal(t, leader.builder.GetCoverage(), follower.builder.GetCoverage())
			for _, hints := range sent {
				alter(&hints)
				follower.builder.ReceiveHints(hints)
			}
			follower.apply(entries)
			follower.requireConsistent()
			follower.feeds[0].Detach()
			require.NotEqual(t, leader.builder.GetCoverage(), follower.builder.GetCoverage())
		})
	}
}
