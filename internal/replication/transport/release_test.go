package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFinalizedNodeRefusesOnlyThePreviousRelease(t *testing.T) {
	caller, recipient := startNode(t, Config{NodeID: 1}), startNode(t, Config{NodeID: 2})
	address := recipient.config.AdvertiseAddress
	dialAsPreviousRelease := func() error {
		stream, err := caller.dialWithHeader(t.Context(), address, caller.encodeIdentity(2), callStreamName)
		if err == nil {
			stream.Close()
		}
		return err
	}
	require.NoError(t, dialAsPreviousRelease())

	recipient.AllowPreviousRelease(false)
	recipient.RemoveNode(1)
	require.ErrorContains(t, dialAsPreviousRelease(), "allows no earlier one")
	require.Empty(t, recipient.GetAddress(1), "a refused caller must not change its node's address")

	// A new node, or one on a restored disk, has yet to learn of the finalization.
	require.NoError(t, callCheck(caller.GetConnectionByAddress(address)))
	require.NoError(t, callCheck(recipient.GetConnection(1)))
}
