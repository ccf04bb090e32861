package transport

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
)

// sendSlowFrame sends a frame of partCount parts, each after delay, unless the stream fails.
func sendSlowFrame(sender *Stream, partCount, partBytes int, delay time.Duration) {
	_, err := sender.socket.Write(binary.LittleEndian.AppendUint32(nil, uint32(partCount*partBytes)))
	for ; partCount > 0 && err == nil; partCount-- {
		time.Sleep(delay)
		_, err = sender.socket.Write(make([]byte, partBytes))
	}
}

func TestFrameTimesOutOnlyBelowTheMinimumRate(t *testing.T) {
	for partBytes, isReceived := range map[int]bool{drainChunkBytes: true, drainChunkBytes / 4: false} {
		synctest.Test(t, func(t *testing.T) {
			sender, receiver := newStreamPair(t)
			result := make(chan error, 1)
			go func() {
				result <- receiver.ReceiveOrSkip(memory.NewBudget("frames", 1<<20), func([]byte) error { return nil })
			}()
			sendSlowFrame(sender, 10, partBytes, stallTimeout/2)
			require.Equal(t, isReceived, <-result == nil)
		})
	}
}

// The caller's probe must go unanswered too, so that a leader that receives slowly hands its leadership over.
func TestSlowRequestGetsNoResponseBeforeItsEnd(t *testing.T) {
	server := startNode(t, Config{NodeID: 2})
	caller, receiver := newStreamPair(t)
	go func() { _ = server.serveCalls(t.Context(), 1, receiver) }()
	go sendSlowFrame(caller, 1<<20, callIDBytes, progressInterval)
	time.AfterFunc(10*progressInterval, caller.Close)
	_, _, err := caller.readCallID()
	require.Error(t, err)
}
