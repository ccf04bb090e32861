package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnidentifiedSenderEndsTheSilenceOnlyIfNoPeerIsIgnored(t *testing.T) {
	const unidentified, zonePeer, otherPeer NodeID = 0, 1, 2
	isRecorded := func(isIgnored map[NodeID]bool, sender NodeID) bool {
		clock := frameClock{origin: time.Now().Add(-time.Second)}
		clock.isIgnored.Store(&isIgnored)
		clock.recordFrame(sender)
		return clock.lastFrame.Load() != 0
	}
	zone := map[NodeID]bool{zonePeer: true}
	require.True(t, isRecorded(nil, unidentified))
	require.True(t, isRecorded(zone, otherPeer))
	require.False(t, isRecorded(zone, zonePeer))
	require.False(t, isRecorded(zone, unidentified))
}
