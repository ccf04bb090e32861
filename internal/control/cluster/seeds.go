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
		if m.GetState() == nil || m.needsDiscovery() {
			m.resolveSeeds()
		} else {
			// By the next use, the addresses may belong to unrelated nodes.
			m.resolvedSeeds.Store(nil)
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
	name, port, err := net.SplitHostPort(seed)
	if err != nil {
		return nil, err
	}
	hosts, err := m.config.LookupHost(ctx, name)
	var ipv4, ipv6 []string
	for _, host := range hosts {
		if strings.Contains(host, ":") {
			ipv6 = append(ipv6, net.JoinHostPort(host, port))
		} else {
			ipv4 = append(ipv4, net.JoinHostPort(host, port))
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
		if member.state != nil && m.isMemberAddress(member.state.State, seed, Node{}) {
			return nil, nil
		}
		for ctx.Err() == nil {
			if m.config.Transport.ProbeAddress(ctx, 0, seed) != transport.Silent {
				break
			}
			concurrent.Sleep(ctx, minDiscoveryInterval)
		}
		return m.exchangeAddresses(ctx, nil, seed)
	}
	lateResponses, _ := callInParallel(m.lifetime, slowSeedTimeout, seeds, awaitSeed) // discoverNodes has logged each failure.
	return lateResponses
}

// selectSeeds returns the part of listSeeds for a round.
func (m *Manager) selectSeeds(round int) []string {
	seeds := m.listSeeds()
	selected := make([]string, min(discoveryFanout, len(seeds)))
	for i := range selected {
		selected[i] = seeds[(round*discoveryFanout+i)%len(seeds)]
	}
	return selected
}
