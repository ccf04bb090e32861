package cluster

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// voteTimeout allows for a node that syncs files and opens its index.
const voteTimeout = 5 * time.Second

// proposer chooses a cluster's first state with single-decree Paxos. There is no
// agreed set of acceptors yet, so the quorum is every node that the proposer can
// reach: two proposers agree if they have any node in common.
type proposer struct {
	manager       *Manager
	highestRound  uint64
	conflictCount int
}

func compareBallots(a, b *peerpb.Ballot) int {
	return cmp.Or(cmp.Compare(a.GetRound(), b.GetRound()), cmp.Compare(a.GetProposer(), b.GetProposer()))
}

// chooseState runs one ballot among nodes, and delivers the chosen state, which
// is proposal unless an earlier ballot may have chosen another.
func (p *proposer) chooseState(ctx context.Context, nodes []metadata.Node, proposal *metadata.EncodedState) error {
	m := p.manager
	for _, node := range nodes {
		m.config.Transport.SetAddress(node.ID, node.PeerAddress)
	}
	ids := metadata.ListNodeIDs(nodes)
	p.highestRound++
	request := &peerpb.VoteRequest{Ballot: &peerpb.Ballot{Round: p.highestRound, Proposer: rand.Uint64()}}
	newest, err := p.collectVotes(ctx, ids, request)
	if err != nil {
		return err
	}
	if len(newest.GetAcceptedState()) > 0 {
		if proposal, err = metadata.DecodeState(newest.AcceptedState); err != nil {
			return err
		}
	}
	failpoint.Reach("cluster/init-prepared")
	if _, err := p.collectVotes(ctx, ids, &peerpb.VoteRequest{Ballot: request.Ballot, State: proposal.Data}); err != nil {
		return err
	}
	failpoint.Reach("cluster/init-accepted")
	// A node that misses the state, or is not in it, gets it through discovery.
	_, err = concurrent.CallInParallel(ctx, voteTimeout, ids,
		func(ctx context.Context, id transport.NodeID) (*peerpb.PublishResponse, error) {
			return m.getClient(id).Publish(ctx, newPublishRequest(proposal))
		})
	return err
}

// collectVotes succeeds if every node grants request. It returns the acceptor
// with the newest accepted ballot.
func (p *proposer) collectVotes(
	ctx context.Context, ids []transport.NodeID, request *peerpb.VoteRequest,
) (newest *peerpb.Acceptor, err error) {
	responses, err := concurrent.CallInParallel(ctx, voteTimeout, ids,
		func(ctx context.Context, id transport.NodeID) (*peerpb.VoteResponse, error) {
			return p.manager.getClient(id).Vote(ctx, request)
		})
	for _, response := range responses {
		acceptor := response.GetAcceptor()
		p.highestRound = max(p.highestRound, acceptor.GetPromisedBallot().GetRound())
		if compareBallots(acceptor.GetPromisedBallot(), request.Ballot) != 0 {
			err = errors.New("another init is in progress")
		}
		if compareBallots(acceptor.GetAcceptedBallot(), newest.GetAcceptedBallot()) > 0 {
			newest = acceptor
		}
	}
	if err != nil {
		p.conflictCount++
	}
	return newest, err
}

func (m *Manager) serveVote(_ context.Context, request *peerpb.VoteRequest) (*peerpb.VoteResponse, error) {
	if len(request.State) > 0 {
		if _, err := metadata.DecodeState(request.State); err != nil {
			return nil, err
		}
	}
	local := &m.localCopy
	local.mutex.Lock()
	defer local.mutex.Unlock()
	if local.isClosed {
		return nil, errClosed
	}
	if len(local.file.State) > 0 {
		return nil, errors.New("the node is in a cluster already")
	}
	previous := local.file.Acceptor
	if compareBallots(request.Ballot, previous.GetPromisedBallot()) < 0 {
		return &peerpb.VoteResponse{Acceptor: previous}, nil
	}
	next := &peerpb.Acceptor{
		PromisedBallot: request.Ballot, AcceptedBallot: previous.GetAcceptedBallot(), AcceptedState: previous.GetAcceptedState(),
	}
	if len(request.State) > 0 {
		next.AcceptedBallot, next.AcceptedState = request.Ballot, request.State
	}
	if err := m.writeLocalCopyLocked(&peerpb.LocalCopy{Acceptor: next}); err != nil {
		return nil, m.fail(err)
	}
	return &peerpb.VoteResponse{Acceptor: next}, nil
}

// GetAcceptedState returns the first state that this node has voted for, or nil.
func (m *Manager) GetAcceptedState() *metadata.State {
	m.localCopy.mutex.Lock()
	defer m.localCopy.mutex.Unlock()
	accepted, err := metadata.DecodeState(m.localCopy.file.GetAcceptor().GetAcceptedState())
	if err != nil {
		return nil // serveVote stores only a state that decodes, so there is none.
	}
	return accepted.State
}
