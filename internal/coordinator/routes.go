package coordinator

import (
	"context"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/control/routing"
)

// routeRefreshInterval is the least time between two GetRoutes calls that ask every node.
const routeRefreshInterval = time.Second

// getTableWithLeaders is getTable with leaders that were recently reported. It also keeps the planned turns current.
func (c *Coordinator) getTableWithLeaders(ctx context.Context) (*routing.Table, error) {
	table, err := c.getTable()
	if err != nil {
		return nil, err
	}
	last := c.lastRouteRefresh.Load()
	if (last == nil || time.Since(*last) > routeRefreshInterval) && c.lastRouteRefresh.CompareAndSwap(last, new(time.Now())) {
		var reports nodeReports
		reports, table = c.collectReports(ctx)
		c.planTurns(table, reports)
	}
	return table, nil
}

// GetRoutes returns the address of each shard's leader.
func (c *Coordinator) GetRoutes(ctx context.Context, _ *lagboundv1.GetRoutesRequest) (*lagboundv1.GetRoutesResponse, error) {
	table, err := c.getTableWithLeaders(ctx)
	if err != nil {
		return nil, err
	}
	response := &lagboundv1.GetRoutesResponse{
		QueryTurnUs: uint32(c.getClientTurnDuration(table.State).Microseconds()), UnixUs: time.Now().UnixMicro(),
	}
	for _, shard := range table.Shards {
		route := &lagboundv1.Route{FirstHash: shard.Range.First}
		// Until a moved node has recorded its addresses, the old ones may lead to the original of a copied cluster.
		leader := table.State.FindNode(shard.Leader)
		if leader != nil && c.router.IsAtRecordedAddress(leader) {
			route.GrpcAddress = leader.GRPCAddress
		}
		response.Routes = append(response.Routes, route)
	}
	return response, nil
}
