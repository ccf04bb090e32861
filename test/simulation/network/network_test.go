package network

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runWithConnection calls test after client has written "a" to server.
func runWithConnection(t *testing.T, test func(client, server *Host, accepted net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		n := &Network{Latency: time.Millisecond}
		client, server := n.AddHost(), n.AddHost()
		listener, err := server.Listen(&net.TCPAddr{Port: 1})
		require.NoError(t, err)
		_, err = client.Dial(t.Context(), server.FormatAddress(2))
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		dialed, err := client.Dial(t.Context(), server.FormatAddress(1))
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		_, err = io.WriteString(dialed, "a")
		require.NoError(t, err)
		test(client, server, accepted)
	})
}

func requireRead(t *testing.T, connection net.Conn, expected string, expectedError error) {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Second)))
	content, err := io.ReadAll(connection)
	require.ErrorIs(t, err, expectedError)
	require.Equal(t, expected, string(content))
}

func TestBlockedLinkDeliversDataAndCloseAfterwards(t *testing.T) {
	runWithConnection(t, func(client, server *Host, accepted net.Conn) {
		unblock := client.Block(server)
		client.CloseSockets()
		requireRead(t, accepted, "", os.ErrDeadlineExceeded)
		unblock()
		requireRead(t, accepted, "a", nil)
	})
}

func TestPowerLossIsSilentUntilThePeerWrites(t *testing.T) {
	runWithConnection(t, func(client, _ *Host, accepted net.Conn) {
		requireRead(t, accepted, "a", os.ErrDeadlineExceeded)
		client.PowerOff()
		client.PowerOn()
		requireRead(t, accepted, "", os.ErrDeadlineExceeded)
		_, err := io.WriteString(accepted, "b")
		require.NoError(t, err)
		requireRead(t, accepted, "", syscall.ECONNRESET)
	})
}
