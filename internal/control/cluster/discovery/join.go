package discovery

import (
	"cmp"
	"context"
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
// or a state that the node has from an interrupted init, or from its retired data.
func (d *Discoverer) seekCluster(round int) error {
	isMember := func(response *peerpb.DiscoverResponse) bool { return response.ClusterId != 0 }
	member := d.findMember(selectRotating(d.ListSeeds(), round), isMember)
	if known := cmp.Or(d.member.GetAcceptedState(), d.config.RetiredState); member == "" && known != nil {
		isKnown := func(response *peerpb.DiscoverResponse) bool {
			return response.IncarnationId == known.GetIncarnation().ID
		}
		member = d.findMember(selectRotating(known.ListPeerAddresses(), round), isKnown)
	}
	if member == "" || d.member.GetState() != nil {
		return nil
	}
	member, err := d.selectJoinAddress(member)
	if err == nil {
		d.joinCluster(member)
	}
	return err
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
// It returns candidate if none is in a cluster, and an ErrJoinRefused if no incarnation succeeds all others.
func (d *Discoverer) selectJoinAddress(candidate string) (string, error) {
	d.ResolveSeeds()
	seeds := slices.Clone(d.ListSeeds())
	responses := d.discoverNodes(d.lifetime, seeds)
	maps.Copy(responses, d.awaitSlowSeeds(candidate, responses))
	seeds = slices.DeleteFunc(seeds, func(seed string) bool { return responses[seed].GetClusterId() == 0 })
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
func (d *Discoverer) joinCluster(address string) {
	d.addresses.recordJoinAttempt(address)
	ctx, cancel := context.WithTimeout(d.lifetime, joinTimeout)
	defer cancel()
	response, err := d.getClientByAddress(address).Join(ctx, &peerpb.JoinRequest{Node: metadata.NewDescriptor(d.config.Self)})
	if err == nil {
		err = d.member.AdoptBytes(d.lifetime, response.State)
	}
	if err == nil || d.lifetime.Err() != nil {
		return
	}
	if refusal := apierror.From(err, apierror.Unavailable); refusal.Code == apierror.InvalidArgument {
		err = d.config.Fail(fmt.Errorf("%w: %s", ErrJoinRefused, refusal.Message))
	}
	d.config.Logger.Warn("cannot join the cluster", "member_address", address, "error", err)
}
