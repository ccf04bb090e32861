package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"
)

// lossyConnection discards what is written while isSilent is set.
type lossyConnection struct {
	net.Conn
	isSilent atomic.Bool
}

func (c *lossyConnection) Write(data []byte) (int, error) {
	if c.isSilent.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, server := bufconn.Listen(1<<16), grpc.NewServer()
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		var latest atomic.Pointer[lossyConnection]
		dialer := grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			connection, err := listener.DialContext(ctx)
			latest.Store(&lossyConnection{Conn: connection})
			return latest.Load(), err
		})
		pool := endpointPool{dialOptions: append(buildDialOptions(Config{}), dialer)}
		target, err := pool.dial(DefaultEndpoint)
		require.NoError(t, err)
		defer target.close()
		target.startProbe()
		synctest.Wait()

		latest.Load().isSilent.Store(true)
		target.startProbe()
		time.Sleep(2 * probeTimeout)
		require.False(t, target.checkHealth())
		require.Eventually(t, target.checkHealth, time.Minute, time.Second)
	})
}
