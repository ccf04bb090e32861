package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFinalizedNodeRefusesOnlyThePreviousRelease(t *testing.T) {
	caller, recipient := startNode(t, Config{NodeID: 1}), startNode(t, Config{NodeID: 2})
	caller.SetClusterID(7)
	recipient.SetClusterID(7)
	address := recipient.config.AdvertiseAddress
	dial := func(version rune, header string) error {
		stream, err := caller.dialWithHeader(t.Context(), address, string(version)+header[1:], callStreamName)
		if err == nil {
			stream.Close()
		}
		return err
	}
	header := caller.encodeIdentity(2)
	require.NoError(t, dial(previousHandshakeVersion, header))
	require.ErrorContains(t, dial(protocolVersion, header), "allows no earlier one")

	recipient.AllowPreviousRelease(false)
	recipient.RemoveNode(1)
	require.ErrorContains(t, dial(previousHandshakeVersion, header), "allows no earlier one")
	require.Empty(t, recipient.GetAddress(1), "a refused caller must not change its node's address")
	require.NoError(t, dial(previousHandshakeVersion, identity{sender: 1}.encode()), "a lost node must learn of a recovery")

	// A new node, or one on a restored disk, has yet to learn of the finalization.
	require.NoError(t, callCheck(caller.GetConnectionByAddress(address)))
	require.NoError(t, callCheck(recipient.GetConnection(1)))
}
