package host

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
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
