package textstats

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// scanTimeout bounds one node's count of its terms.
	scanTimeout = 2 * time.Minute
	// Of budgetDivisor shares of the budget, the statistics take at most one, and the parts of a build partsShare.
	budgetDivisor, partsShare = 5, 3
)

// producer builds the statistics from those of a cover of the shards.
type producer struct {
	config   Config
	schedule schedule
	// cover stays the same while its nodes answer, because each node has its own count of changes.
	cover []routing.Assignment
	// buildError is that of the last build, and is returned until the next one is due.
	buildError error
}

// forgetBuild follows the replacement of the node's statistics by any that it has not built.
func (p *producer) forgetBuild() { p.schedule.builtVersion = 0 }

// buildIfDue returns new statistics, charged to the budget, or nil if no build is due.
func (p *producer) buildIfDue(ctx context.Context, state *metadata.State) (*termstats.Statistics, error) {
	componentID := uint32(state.Schema.Text.Index.ID)
	version, err := p.pollVersion(ctx, componentID)
	if err != nil {
		return nil, err
	}
	start := time.Now()
	if !p.schedule.recordPoll(start, version) {
		return nil, p.buildError
	}
	built, isExact, err := p.buildStatistics(ctx, componentID, computeMaxBytes(state))
	p.schedule.recordBuild(start, time.Now(), isExact)
	p.buildError = err
	return built, err
}

// computeMaxBytes returns the size of statistics that every member has room for.
func computeMaxBytes(state *metadata.State) int {
	maxBytes := int64(transport.MaxMessageBytes * 3 / 4)
	for _, node := range state.Nodes {
		if plan, err := memory.NewPlan(node.MemoryLimit); err == nil {
			maxBytes = min(maxBytes, plan.Requests/budgetDivisor)
		}
	}
	return int(maxBytes)
}

func newRequest(ranges []record.Range, componentID uint32) *peerpb.GetTermStatisticsRequest {
	scope := &peerpb.Scope{}
	for _, keyRange := range ranges {
		scope.Ranges = append(scope.Ranges, &peerpb.Range{First: keyRange.First, Last: keyRange.Last})
	}
	return &peerpb.GetTermStatisticsRequest{Scope: scope, ComponentId: componentID}
}

// pollVersion sets p.cover to nodes that serve, and returns a hash of their counts of changes.
func (p *producer) pollVersion(ctx context.Context, componentID uint32) (version uint64, _ error) {
	if p.cover == nil {
		p.cover = p.config.Router.Assign([]record.Range{record.FullRange})
	}
	gather := routing.Gather[uint64]{
		Router: p.config.Router, CallTimeout: callTimeout,
		NewCall: func(ranges []record.Range) routing.Call[uint64] {
			request := newRequest(ranges, componentID)
			request.OnlyChangeCount = true
			return routing.NewCall(routing.GetTermStatisticsMethod, request,
				func(response *peerpb.GetTermStatisticsResponse) (uint64, error) { return response.ChangeCount, nil })
		},
	}
	parts, failures := gather.Run(ctx, p.cover)
	if p.cover = nil; len(failures) > 0 {
		return 0, fmt.Errorf("poll the text indexes: %w", failures[0].Error)
	}
	for _, part := range parts {
		// A failover may give a node further ranges, which one scan then serves.
		index := slices.IndexFunc(p.cover, func(other routing.Assignment) bool { return other.Node == part.Node })
		if index >= 0 {
			p.cover[index].Ranges = slices.Concat(p.cover[index].Ranges, part.Ranges)
			continue
		}
		p.cover = append(p.cover, part.Assignment)
		identity := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(part.Node)), part.Response)
		version += xxhash.Sum64(binary.BigEndian.AppendUint32(identity, componentID))
	}
	return version | 1, nil
}

// buildStatistics asks as many nodes at once as the budget allows. It merges their parts as late as it can, because
// each merge drops the rarest terms, which later parts may have too.
func (p *producer) buildStatistics(
	ctx context.Context, componentID uint32, maxBytes int,
) (_ *termstats.Statistics, isExact bool, err error) {
	var parts []*termstats.Statistics
	isExact, maxPartsBytes := true, max(2*maxBytes, int(p.config.Budget.Limit())*partsShare/budgetDivisor)
	for remaining := p.cover; len(remaining) > 0; {
		heldBytes := 0
		for _, part := range parts {
			heldBytes += len(part.GetEncoding())
		}
		group := remaining[:min(len(remaining), (maxPartsBytes-heldBytes)/maxBytes)]
		if len(group) == 0 {
			if parts[0], err = p.mergeParts(ctx, parts, maxBytes); err != nil {
				return nil, false, err
			}
			parts = slices.Delete(parts, 1, len(parts))
			continue
		}
		fetched := make([]*termstats.Statistics, len(group))
		areExact, failures := make([]bool, len(group)), make([]error, len(group))
		concurrent.RunParallel(len(group), func(i int) {
			request := newRequest(group[i].Ranges, componentID)
			request.MaxBytes = uint32(maxBytes)
			fetched[i], areExact[i], failures[i] = p.fetchPart(ctx, group[i].Node, request)
		})
		parts, remaining = append(parts, fetched...), remaining[len(group):]
		if err := errors.Join(failures...); err != nil {
			p.releaseParts(parts)
			return nil, false, fmt.Errorf("count the terms of a node: %w", err)
		}
		isExact = isExact && !slices.Contains(areExact, false)
	}
	sum, err := p.mergeParts(ctx, parts, maxBytes)
	return sum, isExact && err == nil, err
}

// fetchPart returns statistics that are charged to the budget. It is never hedged, because a scan is expected to be slow.
func (p *producer) fetchPart(
	ctx context.Context, node transport.NodeID, request *peerpb.GetTermStatisticsRequest,
) (part *termstats.Statistics, isExact bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	var response *peerpb.GetTermStatisticsResponse
	if node == p.config.Self {
		response, err = p.config.Router.GetClient(node).GetTermStatistics(ctx, request)
	} else {
		err = p.config.Router.CallPeerWhileResponsive(ctx, node, maxProbeFailures,
			func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
				response, err = peerpb.NewDataClient(connection).GetTermStatistics(ctx, request)
				return err
			})
	}
	if err != nil {
		return nil, false, err
	}
	if len(response.Refusals) > 0 {
		return nil, false, routing.GetRefusalError(response.Refusals[0])
	}
	if len(response.Statistics) > int(request.MaxBytes) {
		return nil, false, fmt.Errorf("statistics has %d bytes, above max_bytes of %d", len(response.Statistics), request.MaxBytes)
	}
	if part, err = termstats.Decode(response.Statistics); err == nil {
		part, err = p.chargeStatistics(ctx, part)
	}
	return part, response.IsExact, err
}

func (p *producer) chargeStatistics(ctx context.Context, statistics *termstats.Statistics) (*termstats.Statistics, error) {
	if err := p.config.Budget.Reserve(ctx, int64(len(statistics.GetEncoding())), callTimeout); err != nil {
		return nil, err
	}
	return statistics, nil
}

func (p *producer) releaseParts(parts []*termstats.Statistics) {
	for _, part := range parts {
		releaseStatistics(p.config.Budget, part)
	}
}

// mergeParts replaces the charge for parts by one for their sum.
func (p *producer) mergeParts(
	ctx context.Context, parts []*termstats.Statistics, maxBytes int,
) (*termstats.Statistics, error) {
	if len(parts) == 1 {
		return parts[0], nil
	}
	sum, err := termstats.Merge(parts)
	if err == nil {
		sum, err = sum.Truncate(maxBytes)
	}
	if p.releaseParts(parts); err != nil {
		return nil, err
	}
	return p.chargeStatistics(ctx, sum)
}
