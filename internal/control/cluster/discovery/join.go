package discovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const joinTimeout = 15 * time.Second

// seekCluster makes one attempt of an empty node to join. No caller can choose its cluster: only Config.Join does,
// or the members that the node knows from an interrupted init, or from its retired data.
func (d *Discoverer) seekCluster(round int) error {
	former := d.config.Former
	var knownAddresses []string
	var knownID uint64
	if accepted := d.member.GetAcceptedState(); accepted != nil {
		// An operator's init has listed this node, whatever it was before.
		former, knownAddresses, knownID = nil, accepted.ListPeerAddresses(), accepted.GetIncarnation().ID
	} else if former != nil {
		if identity.IsDetached(d.config.Self.PeerAddress, former.RecordedAddress, former.MovedFrom) {
			d.refuseRejoin(fmt.Errorf("node %s has set its data aside at the unrecorded peer address %s: if it has moved, "+
				"restart it with `--moved-from %s`; if it is a copy for a fork, copy the data directory again",
				d.config.Self.Name, d.config.Self.PeerAddress, former.RecordedAddress))
			return nil
		}
		knownAddresses, knownID = former.MemberAddresses, former.IncarnationID
	}
	isForeign := false
	isMember := func(response *peerpb.DiscoverResponse) bool {
		isAllowed := former.AllowsIncarnation(response.GetIncarnationId(), response.GetPredecessors())
		isForeign = isForeign || response.GetClusterId() != 0 && !isAllowed
		return response.GetClusterId() != 0 && isAllowed
	}
	member := d.findMember(selectRotating(d.ListSeeds(), round), isMember)
	if member == "" && knownID != 0 {
		isKnown := func(response *peerpb.DiscoverResponse) bool { return response.IncarnationId == knownID }
		member = d.findMember(selectRotating(knownAddresses, round), isKnown)
	}
	if member == "" && isForeign {
		d.refuseRejoin(fmt.Errorf("node %s has set its data aside, and --join leads only to another cluster or fork "+
			"than that of the data; start the nodes of its own, or, %s", d.config.Self.Name, metadata.ResetAdvice))
	}
	if member == "" || d.member.GetState() != nil {
		return nil
	}
	member, err := d.selectJoinAddress(member, isMember)
	if err == nil {
		d.joinCluster(member, former)
	}
	return err
}

func (d *Discoverer) refuseRejoin(err error) {
	d.rejoinError.Store(&err)
	d.config.Logger.Log(d.lifetime, d.GetDiscoveryLogLevel(), "cannot join the cluster", "error", err)
}

// GetRejoinError returns why a node that has set its data aside has last failed to join, or nil.
func (d *Discoverer) GetRejoinError() error {
	if err := d.rejoinError.Load(); err != nil {
		return *err
	}
	return nil
}

// findMember returns the first of addresses whose response matches, or "".
func (d *Discoverer) findMember(addresses []string, matches func(*peerpb.DiscoverResponse) bool) string {
	responses := d.discoverNodes(d.lifetime, addresses)
	for _, address := range addresses {
		if response := responses[address]; response != nil && matches(response) {
			return address
		}
	}
	return ""
}

// selectJoinAddress asks every address of Config.Join for its incarnation, and returns one in the latest.
// It returns candidate if isMember holds for none, and an ErrJoinRefused if no incarnation succeeds all others.
func (d *Discoverer) selectJoinAddress(candidate string, isMember func(*peerpb.DiscoverResponse) bool) (string, error) {
	d.ResolveSeeds()
	seeds := slices.Clone(d.ListSeeds())
	responses := d.discoverNodes(d.lifetime, seeds)
	maps.Copy(responses, d.awaitSlowSeeds(candidate, responses))
	seeds = slices.DeleteFunc(seeds, func(seed string) bool { return !isMember(responses[seed]) })
	if len(seeds) == 0 {
		return candidate, nil
	}
	incarnations, descriptions := make([]identity.Incarnation, len(seeds)), make([]string, len(seeds))
	for i, seed := range seeds {
		response := responses[seed]
		incarnations[i] = identity.Incarnation{ID: response.IncarnationId, Predecessors: response.Predecessors}
		descriptions[i] = fmt.Sprintf("%s is in %016x-%016x", seed, response.ClusterId, response.IncarnationId)
	}
	latest, exists := identity.SelectLatest(incarnations)
	if !exists {
		return "", fmt.Errorf("%w: --join names two clusters: %s", ErrJoinRefused, strings.Join(descriptions, ", "))
	}
	seeds = slices.DeleteFunc(seeds, func(seed string) bool { return responses[seed].IncarnationId != latest.ID })
	// A member that answers discovery may still be unable to admit a node.
	counts := d.addresses.joinAttemptCounts
	return slices.MinFunc(seeds, func(a, b string) int { return cmp.Compare(counts[a], counts[b]) }), nil
}

// joinCluster asks the member at address to admit this node.
func (d *Discoverer) joinCluster(address string, former *metadata.FormerMembership) {
	d.addresses.recordJoinAttempt(address)
	ctx, cancel := context.WithTimeout(d.lifetime, joinTimeout)
	defer cancel()
	// A member of the previous release ignores JoinRequest.Former.
	if former != nil {
		member, err := d.inspectAddress(ctx, address)
		if member.state == nil {
			d.config.Logger.Debug("a member did not send its metadata", "member_address", address, "error", err)
			return
		}
		if err := member.state.CheckRejoin(d.config.Self, former); err != nil {
			d.refuseRejoin(errors.New(apierror.From(err, apierror.Unavailable).Message))
			return
		}
	}
	request := &peerpb.JoinRequest{Node: metadata.NewDescriptor(d.config.Self), Former: former.ToProto()}
	response, err := d.getClientByAddress(address).Join(ctx, request)
	if err == nil {
		err = d.member.AdoptBytes(d.lifetime, response.State)
	}
	if err == nil || d.lifetime.Err() != nil {
		return
	}
	if refusal := apierror.From(err, apierror.Unavailable); refusal.Code == apierror.InvalidArgument {
		err = d.config.Fail(fmt.Errorf("%w: %s", ErrJoinRefused, refusal.Message))
	} else if former != nil {
		d.rejoinError.Store(new(fmt.Errorf("the node has set its data aside, and cannot join: %s", refusal.Message)))
	}
	d.config.Logger.Warn("cannot join the cluster", "member_address", address, "error", err)
}
