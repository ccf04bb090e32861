package coordinator

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/requesttrace"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// profiler notes the calls of one request that reads an index, and adds them up only if it is asked to.
// A nil one notes nothing.
type profiler struct {
	router *routing.Router
	start  time.Time
	// needsEveryProfile is set if the nodes must report quick calls too.
	needsEveryProfile bool
	calls             []profiledCall
}

// profiledCall is a call with the node's own profile, or else a read of records.
type profiledCall struct {
	node        transport.NodeID
	profile     *lagboundv1.NodeProfile
	recordCount int
	start, end  time.Time
}

// startProfiler does nothing if the session has a profiler. isRequested is the request's profile.
func (s *session) startProfiler(ctx context.Context, isRequested bool) {
	trace := requesttrace.GetTrace(ctx)
	if s.profiler != nil || trace == nil && !isRequested {
		return
	}
	s.profiler = &profiler{router: s.router, start: time.Now(), needsEveryProfile: isRequested}
	if trace != nil {
		trace.Source, s.profiler.needsEveryProfile = s.profiler, isRequested || trace.NeedsEveryProfile
	}
}

// addCall takes the profile of a response, which is nil after a quick call, and from a node of release 0.5.0.
func (p *profiler) addCall(node transport.NodeID, profile *lagboundv1.NodeProfile) {
	if p != nil && profile != nil {
		p.calls = append(p.calls, profiledCall{node: node, profile: profile, end: time.Now()})
	}
}

// addRead records a read of recordCount records from node, in a round that began at start.
func (p *profiler) addRead(node transport.NodeID, recordCount int, start time.Time) {
	if p == nil {
		return
	}
	if end := time.Now(); p.needsEveryProfile || end.Sub(start) >= requesttrace.VolunteeredDuration {
		p.calls = append(p.calls, profiledCall{node: node, recordCount: recordCount, start: start, end: end})
	}
}

// ListCalls implements requesttrace.Source.
func (p *profiler) ListCalls() []requesttrace.Call {
	calls, state := make([]requesttrace.Call, len(p.calls)), p.router.GetTable().State
	for i, call := range p.calls {
		profile := call.profile
		if profile == nil {
			profile = &lagboundv1.NodeProfile{
				Work:    map[string]uint64{"records_read": uint64(call.recordCount)},
				StageUs: map[string]uint64{"read_records": uint64(call.end.Sub(call.start).Microseconds())},
			}
		}
		profile.Node = state.ListNamesOrIDs([]transport.NodeID{call.node})[0]
		calls[i] = requesttrace.Call{End: call.end, Profile: profile}
	}
	return calls
}

// encodeCalls returns the calls for the node that has forwarded the request.
func (p *profiler) encodeCalls() []*peerpb.TracedCall {
	encoded := make([]*peerpb.TracedCall, len(p.calls))
	for i, call := range p.ListCalls() {
		age := time.Since(call.End)
		encoded[i] = &peerpb.TracedCall{Node: uint64(p.calls[i].node), AgeUs: uint64(age.Microseconds()), Profile: call.Profile}
	}
	return encoded
}

// newForwardedProfiler returns the profiler of a request that another node has coordinated since start.
func (c *Coordinator) newForwardedProfiler(start time.Time, calls []*peerpb.TracedCall) *profiler {
	forwarded := &profiler{router: c.router, start: start}
	for _, call := range calls {
		end := time.Now().Add(-time.Duration(call.GetAgeUs()) * time.Microsecond)
		forwarded.calls = append(forwarded.calls, profiledCall{
			node: transport.NodeID(call.GetNode()), profile: call.GetProfile(), end: end,
		})
	}
	return forwarded
}

// BuildProfile implements requesttrace.Source. It adds up the calls by node.
func (p *profiler) BuildProfile() *lagboundv1.Profile {
	profile := &lagboundv1.Profile{TotalUs: uint64(time.Since(p.start).Microseconds())}
	sums := map[string]*lagboundv1.NodeProfile{}
	for _, call := range p.ListCalls() {
		sum := sums[call.Profile.Node]
		if sum == nil {
			sum = &lagboundv1.NodeProfile{Node: call.Profile.Node, Work: map[string]uint64{}, StageUs: map[string]uint64{}}
			sums[sum.Node], profile.Nodes = sum, append(profile.Nodes, sum)
		}
		addNodeProfile(sum, call.Profile)
	}
	for _, sum := range profile.Nodes {
		sum.Plan = cmp.Or(sum.Plan, "unknown")
	}
	slices.SortFunc(profile.Nodes, func(a, b *lagboundv1.NodeProfile) int { return strings.Compare(a.Node, b.Node) })
	return profile
}

func addNodeProfile(sum, call *lagboundv1.NodeProfile) {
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
