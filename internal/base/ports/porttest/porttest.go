// Package porttest provides listeners for tests that stop a server and then dial its address.
package porttest

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/ports"
)

// Listen returns a loopback listener. Even after it is closed, no other test gets its port until t ends.
func Listen(t testing.TB) net.Listener {
	t.Helper()
	addresses, reservation, err := ports.AllocateAddresses(0, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reservation.Close()) })
	listener, err := net.Listen("tcp", addresses[0])
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() }) // Its server may have closed it.
	return listener
}
