package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/ports/porttest"
)

func TestEitherSideEndsAStreamWithItsIncarnation(t *testing.T) {
	for changedIndex := range 2 {
		caller, recipient := startNode(t, Config{NodeID: 1}).Transport, New(Config{NodeID: 2, Listener: porttest.Listen(t)})
		recipient.RegisterStream("echo", func(_ context.Context, _ NodeID, stream *Stream) (err error) {
			for err == nil {
				err = stream.Receive(func(frame []byte) error { return stream.Send(nil, frame) })
			}
			return err
		})
		go recipient.Serve() //nolint:errcheck // OpenStream fails if Serve does.
		t.Cleanup(recipient.Close)
		caller.SetAddress(2, recipient.config.AdvertiseAddress)
		recipient.SetClusterID(7)
		_, err := caller.OpenStream(t.Context(), 2, "echo")
		require.ErrorContains(t, err, "belongs to cluster incarnation 0000000000000000")
		caller.SetClusterID(7)
		stream, err := caller.OpenStream(t.Context(), 2, "echo")
		require.NoError(t, err)
		t.Cleanup(stream.Close)

		changed, discardFrame := []*Transport{caller, recipient}[changedIndex], func([]byte) error { return nil }
		changed.SetClusterID(7)
		require.NoError(t, stream.Send(nil, []byte("frame")))
		require.NoError(t, stream.Receive(discardFrame))
		changed.SetClusterID(8)
		require.Eventually(t, func() bool {
			return stream.Send(nil, []byte("frame")) != nil || stream.Receive(discardFrame) != nil
		}, 20*time.Second, time.Millisecond)
	}
}
