package termdict

import "encoding/binary"

const (
	// The cache takes 768 KiB to 6 MiB of the Go heap, and has an entry for about budgetBytesPerEntry of the index.
	minCacheEntries, maxCacheEntries, budgetBytesPerEntry = 1 << 15, 1 << 18, 8 << 10
	// Its keys hold most word terms, which are longer than their stems.
	maxCachedTermBytes = 19
)

// cacheKey is a term padded with zero bytes, and one more than its length. It is zero for a term that is too long.
type cacheKey [maxCachedTermBytes + 1]byte

type cacheEntry struct {
	key cacheKey
	id  uint32
}

// idCache is a direct-mapped cache of short terms. It answers with one miss of the CPU cache, where the tree has about 8.
type idCache []cacheEntry

func newIDCache(budgetBytes int64) idCache {
	return make(idCache, min(max(budgetBytes/budgetBytesPerEntry, minCacheEntries), maxCacheEntries))
}

// locateEntry returns the only entry that may have term.
func (c idCache) locateEntry(term []byte) (entry *cacheEntry, key cacheKey) {
	if len(term) <= maxCachedTermBytes {
		key[maxCachedTermBytes] = byte(1 + copy(key[:], term))
	}
	const multiplier = 0x9e3779b97f4a7c15
	order := binary.LittleEndian
	hash := ((uint64(order.Uint32(key[16:]))*multiplier+order.Uint64(key[8:]))*multiplier + order.Uint64(key[:])) * multiplier
	return &c[hash>>32*uint64(len(c))>>32], key
}
