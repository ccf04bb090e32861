package cluster

import (
	"context"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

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
