package transport

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	maxRelayProbeCount = 3
	// relayProbeDelay is how long a direct probe runs before relays are probed too.
	relayProbeDelay    = 50 * time.Millisecond
	relaySearchTimeout = 300 * time.Millisecond
)

// FindRelay returns one of members through which node answers a probe. It returns 0
// if node answers directly first, or does not answer within relaySearchTimeout.
func (t *Transport) FindRelay(ctx context.Context, node NodeID, members []NodeID) NodeID {
	relays := slices.DeleteFunc(slices.Clone(members), func(id NodeID) bool { return id == node || id == t.config.NodeID })
	if len(relays) == 0 {
		return 0
	}
	rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	relays = relays[:min(len(relays), maxRelayProbeCount)]
	ctx, cancel := context.WithTimeout(ctx, relaySearchTimeout)
	defer cancel()
	type result struct {
		relay      NodeID
		isAnswered bool
	}
	results := make(chan result, len(relays)+1)
	go func() { results <- result{0, sendProbe(ctx, t.GetConnection(node))} }()
	pendingCount := len(relays)
	select {
	case direct := <-results:
		if direct.isAnswered {
			return 0
		}
	case <-time.After(relayProbeDelay):
		pendingCount++
	}
	for _, relay := range relays {
		go func() { results <- result{relay, sendProbe(ctx, t.GetRelayedConnection(relay, node))} }()
	}
	for range pendingCount {
		if probe := <-results; probe.isAnswered {
			return probe.relay
		}
	}
	return 0
}

// sendProbe reports whether the recipient of connection has accepted this node's identity and answered.
func sendProbe(ctx context.Context, connection grpc.ClientConnInterface) bool {
	return status.Code(connection.Invoke(ctx, probeMethod, new(encodedMessage), new(encodedMessage))) == codes.Unimplemented
}
