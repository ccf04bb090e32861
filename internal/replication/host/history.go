package host

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// peerHistory describes the committed entries of another replica.
type peerHistory struct {
	wal.History
	voters []transport.NodeID
}

type historyService struct {
	peerpb.UnimplementedHistoryServer
	host *Host
}

func (s historyService) GetHistory(_ context.Context, request *peerpb.GetHistoryRequest) (*peerpb.GetHistoryResponse, error) {
	response := &peerpb.GetHistoryResponse{LastIndexByTerm: map[uint64]uint64{}}
	if g := s.host.GetGroup(membership.GroupID(request.GetGroup())); g != nil {
		for _, end := range g.getHistory() {
			response.LastIndexByTerm[end.Term] = end.Index
		}
		response.Voters = transport.ConvertIDs[uint64](membership.ListVoterNodes(g.GetStatus().Members))
	}
	if len(response.LastIndexByTerm) == 0 {
		return nil, status.Errorf(codes.NotFound, "the node has no running replica of group %d", request.GetGroup())
	}
	return response, nil
}

func (g *Group) getHistory() wal.History {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.replica.GetHistory()
}

func (h *Host) fetchHistory(ctx context.Context, node transport.NodeID, id membership.GroupID) (peerHistory, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	client := peerpb.NewHistoryClient(h.config.Transport.GetConnection(node))
	response, err := client.GetHistory(ctx, &peerpb.GetHistoryRequest{Group: uint64(id)})
	var fetched peerHistory
	if err != nil {
		return fetched, fmt.Errorf("fetch the history of group %d from node %s: %w", id, node, err)
	}
	for _, term := range slices.Sorted(maps.Keys(response.GetLastIndexByTerm())) {
		fetched.History = append(fetched.History, wal.EntryID{Index: response.GetLastIndexByTerm()[term], Term: term})
	}
	fetched.voters = transport.ConvertIDs[transport.NodeID](response.GetVoters())
	return fetched, nil
}

// ListConflictingNodes returns the nodes whose committed entries of a group contradict those of another node.
// One of each such pair is about to be fenced. It omits what has not arrived when ctx ends.
func (h *Host) ListConflictingNodes(
	ctx context.Context, groupsByNode map[transport.NodeID][]membership.GroupID,
) (conflicting []transport.NodeID) {
	nodes := slices.Sorted(maps.Keys(groupsByNode))
	histories := make([]map[membership.GroupID]wal.History, len(nodes))
	concurrent.RunParallel(len(nodes), func(i int) {
		histories[i] = map[membership.GroupID]wal.History{}
		for _, id := range groupsByNode[nodes[i]] {
			if !h.isSelf(nodes[i]) {
				fetched, _ := h.fetchHistory(ctx, nodes[i], id) // An empty history conflicts with none.
				histories[i][id] = fetched.History
			} else if g := h.GetGroup(id); g != nil {
				histories[i][id] = g.getHistory()
			}
		}
	})
	for i, node := range nodes {
		if slices.ContainsFunc(groupsByNode[node], func(id membership.GroupID) bool {
			return slices.ContainsFunc(histories, func(other map[membership.GroupID]wal.History) bool {
				return histories[i][id].ConflictsWith(other[id])
			})
		}) {
			conflicting = append(conflicting, node)
		}
	}
	return conflicting
}

// listGroupsWithoutEarlierTerms includes each group whose node has crashed between a snapshot's install and ExtendHistory.
func (h *Host) listGroupsWithoutEarlierTerms() []*Group {
	return slices.DeleteFunc(h.listGroups(), func(g *Group) bool {
		base, _ := g.log.GetBounds()
		return base.Term <= membership.InitialTerm || len(g.log.GetHistory(base.Index)) > 1
	})
}

// restoreHistories asks the members of groups for the terms before their logs, until one has answered for each.
func (h *Host) restoreHistories(ctx context.Context, groups []*Group) {
	for len(groups) > 0 && concurrent.Sleep(ctx, replica.ElectionTicks*h.config.TickInterval) {
		groups = slices.DeleteFunc(groups, func(g *Group) bool {
			return h.GetGroup(g.id) != g || g.GetStatus().IsFenced || g.restoreHistory(ctx)
		})
	}
}

// restoreHistory asks every other member, and reports whether one of them has the group's history.
func (g *Group) restoreHistory(ctx context.Context) (isDone bool) {
	members := g.GetStatus().Members
	for _, member := range members {
		if g.host.isSelf(member.Node) {
			continue
		}
		fetched, _ := g.host.fetchHistory(ctx, member.Node, g.id) // The caller repeats the attempt.
		own := g.getHistory()
		if len(own) == 0 || len(fetched.History) == 0 || fetched.GetLast().Term < own[0].Term || own.ConflictsWith(fetched.History) {
			continue
		}
		if isDone = true; fetched.History[0].Term < own[0].Term {
			return g.log.ExtendHistory(fetched.History) == nil
		}
	}
	return isDone || len(members) == 1
}
