package cluster

import (
	"context"
	"slices"

	"github.com/lagbound/lagbound/internal/base/apierror"
)

// checkSeedQuorum returns an error unless hasAnswered holds more than half of the addresses in Config.Join, or half of
// them with the lowest. Any two such sets share a node, so nodes with the same list cannot create two clusters.
func (d *Discoverer) checkSeedQuorum(ctx context.Context, hasAnswered map[string]bool) error {
	var addressesBySeed map[string][]string
	if d.config.LookupHost != nil {
		// A name that does not resolve counts as one address, which has not answered.
		addressesBySeed, _ = callInParallel(ctx, discoveryCallTimeout, d.config.Join, d.resolveSeed)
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
