package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lagbound/lagbound/internal/base/ports/porttest"
)

func TestFramesOfAOneWayStreamShareAcknowledgments(t *testing.T) {
	const frameCount = 1000
	sender, received := startNode(t, Config{NodeID: 1}), make(chan struct{})
	recipient := New(Config{NodeID: 2, Listener: porttest.Listen(t)})
	recipient.RegisterStream("test", func(_ context.Context, _ NodeID, stream *Stream) (err error) {
		for err == nil {
			err = stream.Receive(func([]byte) error {
				received <- struct{}{}
				return nil
			})
		}
		return err
	})
	recipient.isServing.Store(true)
	go func() { _ = recipient.Serve() }()
	defer recipient.Close()
	sender.SetAddress(2, recipient.config.AdvertiseAddress)
	stream, err := sender.OpenStream(t.Context(), 2, "test")
	require.NoError(t, err)
	defer stream.Close()
	for i := range frameCount {
		require.NoError(t, stream.Send(nil, []byte("frame")))
		if <-received; i == 0 {
			time.Sleep(300 * time.Millisecond) // The kernel stops expecting replies like that of the handshake.
		}
	}
	var info *unix.TCPInfo
	require.NoError(t, stream.socket.raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	}))
	require.NoError(t, err)
	require.Less(t, int(info.Segs_in), frameCount*3/4)
}
