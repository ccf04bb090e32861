package cluster

import (
	"context"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// leaderCheckTimeout leaves a request that waits for a schema the time to get it from another node.
const leaderCheckTimeout = 300 * time.Millisecond

func getSchemaStamp(state *metadata.State) transport.SchemaStamp {
	return transport.SchemaStamp{Version: state.Schema.Version, EmbeddingSerial: state.Schema.LastEmbeddingSerial}
}

// runAnnouncedSchemaLoop fetches a schema of which the node has only heard, or learns that it does not exist.
func (m *Manager) runAnnouncedSchemaLoop() {
	peers := m.config.Transport
	for concurrent.WaitForTick(m.lifetime, m.config.PollInterval) {
		announced := peers.GetNewestSchema()
		if state := m.GetState(); state == nil || state.Schema.Version >= announced.Version {
			continue
		}
		ctx, cancel := context.WithTimeout(m.lifetime, RefreshTimeout)
		if state, err := m.Refresh(ctx); err == nil && state.Schema.Version < announced.Version {
			peers.RefuteSchema(announced, getSchemaStamp(state))
			peers.AnnounceSchema(getSchemaStamp(m.GetState())) // It may have been stored after the refresh.
		}
		cancel()
	}
}

func (m *Manager) lacksAnnouncedSchema() bool {
	return m.GetState().Schema.Version < m.config.Transport.GetNewestSchema().Version
}

// runSchemaDiscoveryLoop asks other members for the schema that a Refresh awaits, if no voter knows a metadata leader.
// Only a leader can tell that schema from one which a rollback has undone, so it has precedence.
func (m *Manager) runSchemaDiscoveryLoop() {
	for {
		select {
		case <-m.lifetime.Done():
			return
		case <-m.schemaAwaited:
		}
		responses, _ := concurrent.CallInParallel(m.lifetime, leaderCheckTimeout, m.listLeaderCandidates(), // An error names no leader.
			func(ctx context.Context, node transport.NodeID) (*peerpb.ExchangeResponse, error) {
				response, _, err := m.callExchange(ctx, node, &peerpb.ExchangeRequest{StateVersion: m.getStateVersion()})
				return response, err
			})
		hasLeader := false
		for _, response := range responses {
			hasLeader = hasLeader || response.GetLeader() != 0
		}
		if !hasLeader && m.lacksAnnouncedSchema() {
			m.discoverer.DiscoverSomeMembers(m.lifetime)
		}
		concurrent.Sleep(m.lifetime, exchangeRetryInterval)
		if m.lacksAnnouncedSchema() { // A voter may have named a failed leader, or the sample may have lacked the schema.
			concurrent.Signal(m.schemaAwaited)
		}
	}
}
