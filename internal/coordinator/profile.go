package coordinator

import (
	"cmp"
	"slices"
	"strings"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// profiler adds up the profiles of one request's calls by node. It is nil unless the request has profile.
type profiler struct {
	start time.Time
	nodes map[transport.NodeID]*lagboundv1.NodeProfile
}

func newProfiler(isEnabled bool) *profiler {
	if !isEnabled {
		return nil
	}
	return &profiler{start: time.Now(), nodes: map[transport.NodeID]*lagboundv1.NodeProfile{}}
}

// addCall takes the profile of a response, which is nil from a node of release 0.5.0.
func (p *profiler) addCall(node transport.NodeID, call *lagboundv1.NodeProfile) {
	if p == nil {
		return
	}
	sum := p.nodes[node]
	if sum == nil {
		sum = &lagboundv1.NodeProfile{Work: map[string]uint64{}, StageUs: map[string]uint64{}}
		p.nodes[node] = sum
	}
	if plan := call.GetPlan(); plan != "" && !slices.Contains(strings.Split(sum.Plan, ", "), plan) {
		sum.Plan = strings.TrimPrefix(sum.Plan+", "+plan, ", ")
	}
	for name, amount := range call.GetWork() {
		sum.Work[name] += amount
	}
	for name, duration := range call.GetStageUs() {
		sum.StageUs[name] += duration
	}
}

// addRead records a read of recordCount records from node, in a round that began at start.
func (p *profiler) addRead(node transport.NodeID, recordCount int, start time.Time) {
	if p != nil {
		p.addCall(node, &lagboundv1.NodeProfile{
			Work:    map[string]uint64{"records_read": uint64(recordCount)},
			StageUs: map[string]uint64{"read_records": uint64(time.Since(start).Microseconds())},
		})
	}
}

// finishProfile returns nil if p is nil.
func (p *profiler) finishProfile(state *metadata.State) *lagboundv1.Profile {
	if p == nil {
		return nil
	}
	profile := &lagboundv1.Profile{TotalUs: uint64(time.Since(p.start).Microseconds())}
	for id, node := range p.nodes {
		node.Node, node.Plan = state.ListNamesOrIDs([]transport.NodeID{id})[0], cmp.Or(node.Plan, "unknown")
		profile.Nodes = append(profile.Nodes, node)
	}
	slices.SortFunc(profile.Nodes, func(a, b *lagboundv1.NodeProfile) int { return strings.Compare(a.Node, b.Node) })
	return profile
}
