package discovery

import (
	"context"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// SlowSeedTimeout bounds the delay that a hung seed adds to a join.
const SlowSeedTimeout = 10 * time.Second

// ListSeeds returns Config.Join, and the addresses of its names that have several.
func (d *Discoverer) ListSeeds() []string {
	if resolved := d.resolvedSeeds.Load(); resolved != nil {
		return slices.Concat(d.config.Join, *resolved)
	}
	return d.config.Join
}

// runResolverLoop follows DNS while discovery uses the seeds. It is a separate loop so
// that a slow resolver does not delay the discovery of other addresses.
func (d *Discoverer) runResolverLoop() {
	for {
		if d.member.GetState() == nil || !d.member.HasLeaderContact() {
			d.ResolveSeeds()
		}
		if !concurrent.WaitForTick(d.lifetime, d.config.PollInterval) {
			return
		}
	}
}

// ResolveSeeds updates the result of ListSeeds from DNS.
func (d *Discoverer) ResolveSeeds() {
	if d.config.LookupHost == nil {
		return
	}
	// Discovery also dials each name, and logs those that do not resolve.
	addressesBySeed, _ := concurrent.CallInParallel(d.lifetime, callTimeout, d.config.Join, d.resolveSeed)
	var resolved []string
	for _, seed := range d.config.Join {
		resolved = append(resolved, addressesBySeed[seed]...)
	}
	slices.Sort(resolved)
	d.resolvedSeeds.Store(new(slices.Compact(resolved)))
}

// resolveSeed omits the only address of an IP version, which dialing the name reaches.
func (d *Discoverer) resolveSeed(ctx context.Context, seed string) (addresses []string, err error) {
	aliases, err := d.listAliases(ctx, seed)
	var ipv4, ipv6 []string
	for _, alias := range aliases {
		if strings.HasPrefix(alias, "[") {
			ipv6 = append(ipv6, alias)
		} else {
			ipv4 = append(ipv4, alias)
		}
	}
	for _, family := range [][]string{ipv4, ipv6} {
		if len(family) > 1 {
			addresses = append(addresses, family...)
		}
	}
	return addresses, err
}

// awaitSlowSeeds returns the late responses of the seeds that are not in responses. It waits only while a process
// holds a seed's address without answering, and not for a member of candidate's cluster, which is no second cluster.
func (d *Discoverer) awaitSlowSeeds(
	candidate string, responses map[string]*peerpb.DiscoverResponse,
) map[string]*peerpb.DiscoverResponse {
	seeds := slices.DeleteFunc(slices.Clone(d.ListSeeds()), func(seed string) bool { return responses[seed] != nil })
	if len(seeds) == 0 {
		return nil
	}
	member, _ := d.inspectAddress(d.lifetime, candidate) // Without a state, no seed is known as a member.
	awaitSeed := func(ctx context.Context, seed string) (*peerpb.DiscoverResponse, error) {
		if member.state != nil && d.isMemberAddress(ctx, member.state.State, seed) {
			return nil, nil
		}
		for ctx.Err() == nil {
			if d.config.Transport.ProbeAddress(ctx, 0, seed) != transport.Silent {
				break
			}
			concurrent.Sleep(ctx, minDiscoveryInterval)
		}
		return d.discoverNode(ctx, seed)
	}
	lateResponses, _ := concurrent.CallInParallel(d.lifetime, SlowSeedTimeout, seeds,
		awaitSeed) // discoverNodes has logged each failure.
	return lateResponses
}

// isMemberAddress reports whether address is that of a member of state, once the host names of both are resolved.
func (d *Discoverer) isMemberAddress(ctx context.Context, state *metadata.State, address string) bool {
	members := state.ListPeerAddresses()
	if slices.Contains(members, address) {
		return true
	}
	// Discovery logs a name that does not resolve.
	aliases, _ := concurrent.CallInParallel(ctx, callTimeout, append([]string{address}, members...), d.listAliases)
	return slices.ContainsFunc(members, func(member string) bool {
		return slices.ContainsFunc(append(aliases[member], member), func(alias string) bool {
			return alias == address || slices.Contains(aliases[address], alias)
		})
	})
}

// listAliases returns the addresses to which the host name of address resolves.
func (d *Discoverer) listAliases(ctx context.Context, address string) (aliases []string, err error) {
	name, port, err := net.SplitHostPort(address)
	if err != nil || d.config.LookupHost == nil {
		return nil, err
	}
	hosts, err := d.config.LookupHost(ctx, name)
	for _, host := range hosts {
		aliases = append(aliases, net.JoinHostPort(host, port))
	}
	return aliases, err
}
