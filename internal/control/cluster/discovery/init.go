package discovery

import (
	"context"
	"maps"
	"slices"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

// CollectReachableNodes returns every node that can be reached through the known addresses,
// this one included, and the addresses that answered. It stops at the first that is in a cluster.
func (d *Discoverer) CollectReachableNodes(
	ctx context.Context,
) (nodes []metadata.Node, hasAnswered map[string]bool, hasFoundCluster bool) {
	nodes = []metadata.Node{metadata.NewNode(metadata.NewDescriptor(d.config.Self))}
	visited := map[string]bool{d.config.Self.PeerAddress: true}
	hasAnswered = maps.Clone(visited)
	for pending := slices.Concat(d.ListSeeds(), d.addresses.listAddresses()); len(pending) > 0; {
		var unvisited []string
		for _, address := range pending {
			if !visited[address] && len(visited) < maxAddressCount {
				visited[address], unvisited = true, append(unvisited, address)
			}
		}
		pending = nil
		for address, response := range d.discoverNodes(ctx, unvisited) {
			hasAnswered[address] = true
			if response.ClusterId != 0 {
				return nil, nil, true
			}
			if node := metadata.NewNode(response.Node); !slices.ContainsFunc(nodes, func(other metadata.Node) bool {
				return other.ID == node.ID
			}) {
				nodes = append(nodes, node)
			}
			pending = append(pending, response.PeerAddresses...)
		}
	}
	return nodes, hasAnswered, false
}

// CheckSeedQuorum returns an error unless hasAnswered holds more than half of the addresses in Config.Join, or half of
// them with the lowest. Any two such sets share a node, so nodes with the same list cannot create two clusters.
func (d *Discoverer) CheckSeedQuorum(ctx context.Context, hasAnswered map[string]bool) error {
	var addressesBySeed map[string][]string
	if d.config.LookupHost != nil {
		// A name that does not resolve counts as one address, which has not answered.
		addressesBySeed, _ = concurrent.CallInParallel(ctx, callTimeout, d.config.Join, d.resolveSeed)
	}
	var seeds []string
	for _, seed := range d.config.Join {
		if addresses := addressesBySeed[seed]; len(addresses) > 0 {
			seeds = append(seeds, addresses...)
		} else {
			seeds = append(seeds, seed)
		}
	}
	seeds = slices.Compact(slices.Sorted(slices.Values(seeds)))
	silent := slices.DeleteFunc(slices.Clone(seeds), func(address string) bool { return hasAnswered[address] })
	if len(silent) == 0 || 2*len(silent) < len(seeds) || 2*len(silent) == len(seeds) && hasAnswered[seeds[0]] {
		return nil
	}
	return apierror.New(apierror.Unavailable,
		"init needs most of the %d addresses in --join, but %v did not answer, and may be a cluster already; "+
			"start them, or remove them from --join", len(seeds), silent)
}
