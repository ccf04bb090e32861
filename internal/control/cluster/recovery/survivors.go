package recovery

import (
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// locateSurvivors sets r.identities. It needs every survivor: a silent node may have a
// more recent log, and could later form a majority with the lost nodes.
func (r *recovery) locateSurvivors(ctx context.Context) error {
	c := r.recoverer
	self := c.member.GetIdentity()
	r.identities = map[transport.NodeID]identity.Identity{self.NodeID: self}
	var known []string
	for _, id := range r.listUnlocated() {
		if address := c.config.Transport.GetAddress(id); address != "" {
			known = append(known, address)
		}
	}
	c.config.Discoverer.ResolveSeeds()
	var cause error
	for _, addresses := range [][]string{known, c.config.Discoverer.ListSeeds()} {
		if len(r.listUnlocated()) == 0 {
			break
		}
		peers, err := c.config.Discoverer.IdentifyNodes(ctx, addresses)
		if cause == nil || transport.IsUnanswered(err) {
			cause = err
		}
		for _, peer := range peers {
			if !slices.Contains(r.survivors, peer.NodeID) || !r.command.Includes(self, peer) {
				continue
			}
			if other, exists := r.identities[peer.NodeID]; exists && other.PeerAddress != peer.PeerAddress {
				return apierror.New(apierror.InvalidArgument, "node %s runs at both %s and %s; stop one of them",
					r.formatNames(peer.NodeID), other.PeerAddress, peer.PeerAddress)
			}
			r.identities[peer.NodeID] = peer
		}
	}
	if unlocated := r.listUnlocated(); len(unlocated) > 0 {
		return r.newAbsenceError(unlocated, cause)
	}
	if ids := identity.ListGivenUp(r.listIdentities()); len(ids) > 0 {
		return apierror.New(apierror.InvalidArgument,
			"an interrupted `lagbound %s` has given up %s; name those nodes again", r.command, r.formatNames(ids...))
	}
	return nil
}

func (r *recovery) listUnlocated() []transport.NodeID {
	return slices.DeleteFunc(slices.Clone(r.survivors), func(id transport.NodeID) bool { return r.identities[id].NodeID != 0 })
}

func (r *recovery) listIdentities() []identity.Identity {
	return slices.Collect(maps.Values(r.identities))
}

func (r *recovery) formatNames(ids ...transport.NodeID) string {
	return strings.Join(slices.Sorted(slices.Values(r.state.ListNames(ids))), ", ")
}

// newAbsenceError is retryable if cause, which may be nil, is a process that has not answered. That may be a stalled survivor.
func (r *recovery) newAbsenceError(ids []transport.NodeID, cause error) error {
	code, suffix := apierror.InvalidArgument, ""
	if cause != nil {
		suffix = ": " + cause.Error()
	}
	if transport.IsUnanswered(cause) {
		code = apierror.Unavailable
	}
	if r.command == identity.Fork {
		return apierror.New(code, "no copy of %s waits at an address in this node's --join; "+
			"start those copies at new peer addresses, or name them in --without%s", r.formatNames(ids...), suffix)
	}
	return apierror.New(code, "every node that is not in lost_nodes must take part, but %s did not; "+
		"start them on this release, with --moved-from at a new address, or list them%s", r.formatNames(ids...), suffix)
}

// getClient reaches a survivor in its own incarnation, until enterIncarnation has brought all into one.
func (r *recovery) getClient(ctx context.Context, node transport.NodeID) peerpb.RecoveryClient {
	peers, survivor := r.recoverer.config.Transport, r.identities[node]
	if r.transition.ID == 0 {
		return peerpb.NewRecoveryClient(peers.GetForeignConnection(survivor.PeerAddress, survivor.Incarnation.ID))
	}
	peers.WaitForDial(ctx, node)
	return peerpb.NewRecoveryClient(peers.GetConnection(node))
}

// enterIncarnation makes every survivor store the new incarnation, which must precede any forced change of a group.
func (r *recovery) enterIncarnation(ctx context.Context) error {
	transition := r.command.PlanTransition(r.listIdentities(), r.lost, rand.Uint64()|1)
	if r.command == identity.Recover && transition.LostAddresses == nil {
		transition.LostAddresses = r.collectLostAddresses()
	}
	encoded, err := json.Marshal(transition)
	if err != nil {
		return err
	}
	enter := func(ctx context.Context, node transport.NodeID) (*peerpb.EnterIncarnationResponse, error) {
		return r.getClient(ctx, node).EnterIncarnation(ctx, &peerpb.EnterIncarnationRequest{
			PreviousIncarnationId: r.identities[node].Incarnation.ID, Transition: encoded,
		})
	}
	if _, err := concurrent.CallInParallel(ctx, inspectionTimeout, r.survivors, enter); err != nil {
		return err
	}
	r.transition = transition
	return nil
}

// collectLostAddresses returns identity.Incarnation.LostAddresses, which includes those of earlier recoveries.
func (r *recovery) collectLostAddresses() map[transport.NodeID]string {
	addresses := map[transport.NodeID]string{}
	for _, survivor := range r.identities {
		maps.Copy(addresses, survivor.Incarnation.LostAddresses)
	}
	for _, node := range r.state.Nodes {
		if r.state.IsBeforePreviousRelease() && slices.Contains(r.lost, node.ID) && node.PeerAddress != "" {
			addresses[node.ID] = node.PeerAddress
		}
	}
	return addresses
}

// waitForConfirmations gives survivors time to write their local stamps, so
// that a restart right after a recovery does not need another recovery. It returns their last responses.
// isRepeat means that the caller has forced no group, so a sole voter will stay unconfirmed.
func (c *Recoverer) waitForConfirmations(
	ctx context.Context, survivors []transport.NodeID, isRepeat bool,
) map[transport.NodeID]*peerpb.PollResponse {
	for deadline := time.Now().Add(confirmationTimeout); ; {
		responses := c.member.PollNodes(ctx, survivors, false)
		isPending := func(id transport.NodeID) bool { return responses[id].GetReport().GetConfirmationPending() }
		isSoleVoter := func(id transport.NodeID) bool { return responses[id].GetReport().GetRequiresRecovery() }
		if !slices.ContainsFunc(survivors, isPending) || isRepeat && slices.ContainsFunc(survivors, isSoleVoter) ||
			time.Now().After(deadline) || !concurrent.WaitForEvent(ctx, nil, retryInterval) {
			return responses
		}
	}
}
