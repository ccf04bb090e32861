package cluster

import (
	"context"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// slowSeedTimeout bounds the delay that a hung seed adds to a join.
const slowSeedTimeout = 10 * time.Second

// listSeeds returns Config.Join, and the addresses of its names that have several.
func (m *Manager) listSeeds() []string {
	if resolved := m.resolvedSeeds.Load(); resolved != nil {
		return slices.Concat(m.config.Join, *resolved)
	}
	return m.config.Join
}

// runResolverLoop follows DNS while discovery uses the seeds. It is a separate loop so
// that a slow resolver does not delay the discovery of other addresses.
func (m *Manager) runResolverLoop() {
	for {
		if m.GetState() == nil || !m.hasLeaderContact() {
			m.resolveSeeds()
		}
		if !concurrent.WaitForTick(m.lifetime, m.config.PollInterval) {
			return
		}
	}
}

func (m *Manager) resolveSeeds() {
	if m.config.LookupHost == nil {
		return
	}
	// Discovery also dials each name, and logs those that do not resolve.
	addressesBySeed, _ := callInParallel(m.lifetime, callTimeout, m.config.Join, m.resolveSeed)
	var resolved []string
	for _, seed := range m.config.Join {
		resolved = append(resolved, addressesBySeed[seed]...)
	}
	slices.Sort(resolved)
	m.resolvedSeeds.Store(new(slices.Compact(resolved)))
}

// resolveSeed omits the only address of an IP version, which dialing the name reaches.
func (m *Manager) resolveSeed(ctx context.Context, seed string) (addresses []string, err error) {
	aliases, err := m.listAliases(ctx, seed)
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
func (m *Manager) awaitSlowSeeds(
	candidate string, responses map[string]*peerpb.DiscoverResponse,
) map[string]*peerpb.DiscoverResponse {
	seeds := slices.DeleteFunc(slices.Clone(m.listSeeds()), func(seed string) bool { return responses[seed] != nil })
	if len(seeds) == 0 {
		return nil
	}
	member, _ := m.inspectAddress(m.lifetime, candidate) // Without a state, no seed is known as a member.
	awaitSeed := func(ctx context.Context, seed string) (*peerpb.DiscoverResponse, error) {
		if member.state != nil && m.isMemberAddress(ctx, member.state.State, seed) {
			return nil, nil
		}
		for ctx.Err() == nil {
			if m.config.Transport.ProbeAddress(ctx, 0, seed) != transport.Silent {
				break
			}
			concurrent.Sleep(ctx, minDiscoveryInterval)
		}
		return m.discoverNode(ctx, seed)
	}
	lateResponses, _ := callInParallel(m.lifetime, slowSeedTimeout, seeds, awaitSeed) // discoverNodes has logged each failure.
	return lateResponses
}

// isMemberAddress reports whether address is that of a member of state, once the host names of both are resolved.
func (m *Manager) isMemberAddress(ctx context.Context, state *State, address string) bool {
	members := state.listPeerAddresses()
	if slices.Contains(members, address) {
		return true
	}
	// Discovery logs a name that does not resolve.
	aliases, _ := callInParallel(ctx, callTimeout, append([]string{address}, members...), m.listAliases)
	return slices.ContainsFunc(members, func(member string) bool {
		return slices.ContainsFunc(append(aliases[member], member), func(alias string) bool {
			return alias == address || slices.Contains(aliases[address], alias)
		})
	})
}

// listAliases returns the addresses to which the host name of address resolves.
func (m *Manager) listAliases(ctx context.Context, address string) (aliases []string, err error) {
	name, port, err := net.SplitHostPort(address)
	if err != nil || m.config.LookupHost == nil {
		return nil, err
	}
	hosts, err := m.config.LookupHost(ctx, name)
	for _, host := range hosts {
		aliases = append(aliases, net.JoinHostPort(host, port))
	}
	return aliases, err
}

// selectRotating returns the part of addresses for a round.
func selectRotating(addresses []string, round int) []string {
	selected := make([]string, min(discoveryFanout, len(addresses)))
	for i := range selected {
		selected[i] = addresses[(round*discoveryFanout+i)%len(addresses)]
	}
	return selected
}
