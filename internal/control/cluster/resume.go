package cluster

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const resumeTimeout = 3 * time.Second

// Resume lets the running process of every node take part without the confirmation of the nodes in request.
// It needs no metadata leader, and stores nothing, so that no copy of a data directory inherits it.
func (m *Manager) Resume(ctx context.Context, request *lagboundv1.ResumeRequest) (*lagboundv1.ResumeResponse, error) {
	state := m.GetState()
	if state == nil {
		return nil, newUninitializedError()
	}
	absent, err := state.resolveAbsentNodes(request.GetWithout())
	if err != nil {
		return nil, err
	}
	recipients := slices.DeleteFunc(listNodeIDs(state.Nodes), func(id transport.NodeID) bool { return slices.Contains(absent, id) })
	responses, _ := callInParallel(ctx, resumeTimeout, recipients, // The response names the nodes that failed.
		func(ctx context.Context, id transport.NodeID) (*peerpb.WaiveWitnessesResponse, error) {
			client := peerpb.NewConfirmationClient(m.config.Transport.GetConnection(id))
			response, err := client.WaiveWitnesses(ctx, &peerpb.WaiveWitnessesRequest{Nodes: convertIDs[uint64](absent)})
			if status.Code(err) == codes.Unimplemented { // Release 0.5.0 does not wait after a reboot.
				return &peerpb.WaiveWitnessesResponse{}, nil
			}
			return response, err
		})
	response := &lagboundv1.ResumeResponse{}
	for _, id := range recipients {
		if name := state.FindNode(id).Name; responses[id] == nil {
			response.UnreachableNodes = append(response.UnreachableNodes, name)
		} else if responses[id].WasWaiting {
			response.ResumedNodes = append(response.ResumedNodes, name)
		}
	}
	slices.Sort(response.ResumedNodes)
	slices.Sort(response.UnreachableNodes)
	return response, nil
}

// resolveAbsentNodes is the inverse of ListNamesOrIDs.
func (s *State) resolveAbsentNodes(names []string) (ids []transport.NodeID, err error) {
	if len(names) == 0 || len(names) > maxNodeCount {
		return nil, apierror.New(apierror.InvalidArgument, "without has %d names, expected 1 to %d", len(names), maxNodeCount)
	}
	for _, name := range names {
		if node := s.FindNodeByName(name); node != nil {
			ids = append(ids, node.ID)
		} else if id, err := strconv.ParseUint(name, 16, 64); err == nil && transport.NodeID(id).String() == name {
			ids = append(ids, transport.NodeID(id))
		} else {
			return nil, apierror.New(apierror.NotFound, "the cluster has no node called %.200q", name)
		}
	}
	return ids, nil
}

// listWaitWarnings describes each node that waits for a confirmation. All name one command, which ends every wait.
func (s *State) listWaitWarnings(reports map[transport.NodeID]*peerpb.NodeReport) (warnings []string) {
	var allAwaited []transport.NodeID
	for _, report := range reports {
		allAwaited = append(allAwaited, convertIDs[transport.NodeID](report.GetAwaitedVoters())...)
	}
	for _, node := range s.Nodes {
		if report := reports[node.ID]; report.GetRequiresRecovery() {
			warnings = append(warnings, "node "+node.Name+" "+RecoveryAdvice)
		} else if awaited := convertIDs[transport.NodeID](report.GetAwaitedVoters()); len(awaited) > 0 {
			warnings = append(warnings, "node "+node.Name+" "+s.DescribeWait(awaited, allAwaited))
		}
	}
	return warnings
}

// RecoveryAdvice completes a sentence about a node whose unconfirmed replica is a sole voter.
const RecoveryAdvice = "is the only voter that a recovery has left, so no peer can confirm that its data directory is current; " +
	"run `lagbound recover --accept-data-loss`"

// DescribeWait completes a sentence about a node that waits for awaited, with the command that waives absent.
func (s *State) DescribeWait(awaited, absent []transport.NodeID) string {
	listNames := func(ids []transport.NodeID) []string {
		return slices.Compact(slices.Sorted(slices.Values(s.ListNamesOrIDs(ids))))
	}
	return fmt.Sprintf("waits for %[1]s to confirm that its data directory is current; "+
		"bring back %[1]s intact, or run `lagbound resume --without %s`",
		strings.Join(listNames(awaited), ", "), strings.Join(listNames(absent), ","))
}
