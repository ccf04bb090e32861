package discovery

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

// addressBook holds the peer addresses that a node has heard of.
type addressBook struct {
	mutex   sync.Mutex
	learned []string
	// joinAttemptCounts counts this node's requests to join by address. Only runDiscoveryLoop uses it.
	joinAttemptCounts map[string]int
}

func (b *addressBook) addAddresses(addresses ...string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, address := range addresses {
		if address != "" && len(address) <= metadata.MaxAddressBytes && !slices.Contains(b.learned, address) {
			b.learned = append(b.learned[max(0, len(b.learned)+1-maxAddressCount):], address)
		}
	}
}

func (b *addressBook) removeAddress(address string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.learned = slices.DeleteFunc(b.learned, func(other string) bool { return other == address })
}

func (b *addressBook) listAddresses() []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.learned)
}

func (b *addressBook) recordJoinAttempt(address string) {
	if b.joinAttemptCounts == nil || len(b.joinAttemptCounts) >= maxAddressCount {
		b.joinAttemptCounts = map[string]int{}
	}
	b.joinAttemptCounts[address]++
}

// sampleAddresses reorders addresses, and returns a few at random.
func sampleAddresses(addresses []string) []string {
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[:min(DiscoveryFanout, len(addresses))]
}

// selectRotating returns the part of addresses for a round.
func selectRotating(addresses []string, round int) []string {
	selected := make([]string, min(DiscoveryFanout, len(addresses)))
	for i := range selected {
		selected[i] = addresses[(round*DiscoveryFanout+i)%len(addresses)]
	}
	return selected
}
