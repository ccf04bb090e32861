package node

import (
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/shipping"
)

func (n *node) newShippingServer() *shipping.Server {
	return &shipping.Server{
		GetLimiter: n.host.GetSnapshotLimiter,
		GetData: func() (*shard.Set, *builder.Builder) {
			if data := n.data.Load(); data != nil {
				return data.Replicas, data.Builder
			}
			return nil, nil
		},
	}
}

// newShippingSource leaves Replicas to the caller, because those need the builder.
func (n *node) newShippingSource() *shipping.Source {
	return &shipping.Source{
		Transport: n.transport, Disk: n.disk, Logger: n.config.Logger,
		GetPlacement: func() ([]record.Range, []transport.NodeID) {
			return n.appliedState.Load().FindNodesWithSameShards(n.transport.NodeID())
		},
	}
}
