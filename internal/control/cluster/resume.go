package cluster

import (
	"context"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/discovery"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// resumeTimeout covers a recipient's two rounds of calls to the nodes that may refuse the waiver.
const resumeTimeout = 2*discovery.GuardTimeout + time.Second

// Resume lets the running process of every node take part without the confirmation of the nodes in request.
// It needs no metadata leader, and stores nothing, so that no copy of a data directory inherits it.
func (m *Manager) Resume(ctx context.Context, request *lagboundv1.ResumeRequest) (*lagboundv1.ResumeResponse, error) {
	state := m.GetState()
	if state == nil {
		return nil, metadata.NewUninitializedError()
	}
	absent, err := state.ResolveAbsentNodes(request.GetWithout())
	if err != nil {
		return nil, err
	}
	recipients := slices.DeleteFunc(metadata.ListNodeIDs(state.Nodes), func(id transport.NodeID) bool {
		return slices.Contains(absent, id)
	})
	responses, _ := concurrent.CallInParallel(ctx, resumeTimeout, recipients, // The response names the nodes that failed.
		func(ctx context.Context, id transport.NodeID) (*peerpb.WaiveWitnessesResponse, error) {
			client := peerpb.NewConfirmationClient(m.config.Transport.GetConnection(id))
			return client.WaiveWitnesses(ctx, &peerpb.WaiveWitnessesRequest{Nodes: transport.ConvertIDs[uint64](absent)})
		})
	response := &lagboundv1.ResumeResponse{}
	var refusals []string
	for _, id := range recipients {
		switch name := state.FindNode(id).Name; {
		case responses[id] == nil:
			response.UnreachableNodes = append(response.UnreachableNodes, name)
		case responses[id].Refusal != "":
			refusals = append(refusals, "node "+name+" "+responses[id].Refusal)
		case responses[id].WasWaiting:
			response.ResumedNodes = append(response.ResumedNodes, name)
		}
	}
	slices.Sort(response.ResumedNodes)
	slices.Sort(response.UnreachableNodes)
	if len(refusals) > 0 {
		return nil, apierror.New(apierror.InvalidArgument, "%d of the waiting nodes refused to resume, and %d resumed: %s",
			len(refusals), len(response.ResumedNodes), slices.Min(refusals))
	}
	return response, nil
}
