package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallsAndResponsesAnnounceTheNewestSchema(t *testing.T) {
	a, b, foreign := startNode(t, Config{NodeID: 1}), startNode(t, Config{NodeID: 2}), startNode(t, Config{NodeID: 3})
	a.SetClusterID(7)
	b.SetClusterID(7)
	a.SetAddress(2, b.config.AdvertiseAddress)
	for version := range uint64(6) {
		// The caller and the recipient take turns, on one stream.
		informed, stale := []*testNode{a, b}[version%2], []*testNode{b, a}[version%2]
		stamp := SchemaStamp{Version: version + 1, EmbeddingSerial: uint32(version / 2)}
		informed.AnnounceSchema(stamp)
		require.NoError(t, callCheck(a.GetConnection(2)))
		require.Equal(t, stamp, stale.GetNewestSchema())
	}
	confirmed := a.GetNewestSchema()

	foreign.SetClusterID(8)
	foreign.AnnounceSchema(SchemaStamp{Version: 100})
	require.NoError(t, callCheck(foreign.GetForeignConnection(a.config.AdvertiseAddress, 7)))
	require.Equal(t, confirmed, a.GetNewestSchema())

	undone := SchemaStamp{Version: 50, EmbeddingSerial: 9}
	a.AnnounceSchema(undone)
	a.RefuteSchema(undone, confirmed)
	b.AnnounceSchema(undone)
	require.NoError(t, callCheck(a.GetConnection(2)))
	require.Equal(t, confirmed, a.GetNewestSchema())

	b.SetClusterID(9)
	require.Zero(t, b.GetNewestSchema())
}
