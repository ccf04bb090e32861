package slotcodes

// prefetchKind selects what is loaded of a code.
type prefetchKind uint8

const (
	prefetchPrefix prefetchKind = iota
	prefetchForImmediateUse
	prefetchHash
)

// Prefetch starts loading the codes of slots into the CPU cache.
func (t *Table) Prefetch(slots []uint32) {
	t.prefetchCodes(slots, t.shortLimit.Load(), prefetchPrefix, t.GetCodeLength())
}

// PrefetchForImmediateUse is Prefetch for slots whose distances from a query are computed next.
func (t *Table) PrefetchForImmediateUse(slots []uint32) {
	t.prefetchCodes(slots, t.shortLimit.Load(), prefetchForImmediateUse, 0)
}

// PrefetchPrefixes starts loading what EstimateLinkDistances reads.
func (t *Table) PrefetchPrefixes(slots []uint32, prefixLength int) {
	t.prefetchCodes(slots, t.getLinkLimit(), prefetchPrefix, prefixLength)
}

// PrefetchLinkTargets is PrefetchPrefixes for slots whose link distances are computed next.
func (t *Table) PrefetchLinkTargets(slots []uint32, prefixLength int) {
	if prefixLength == t.GetCodeLength() {
		t.prefetchCodes(slots, t.getLinkLimit(), prefetchForImmediateUse, 0)
	} else {
		t.PrefetchPrefixes(slots, prefixLength)
	}
}

// PrefetchHashes starts loading what ComputeSlotHash reads.
func (t *Table) PrefetchHashes(slots []uint32) {
	t.prefetchCodes(slots, t.shortLimit.Load(), prefetchHash, 0)
}

// prefetchCodes loads the 4-bit codes of the slots below shortLimit, and the int8 codes of the others. prefixLength is
// 0 unless kind is prefetchPrefix: the kernels load whole codes faster by themselves than after a burst of prefetches.
func (t *Table) prefetchCodes(slots []uint32, shortLimit uint32, kind prefetchKind, prefixLength int) {
	switch shortLimit {
	case 0:
		t.prefetchInt8Codes(slots, kind, prefixLength)
	case AllSlots:
		t.short.Prefetch(slots, prefixLength)
	default:
		t.prefetchMixedCodes(slots, shortLimit, kind, prefixLength)
	}
}

func (t *Table) prefetchInt8Codes(slots []uint32, kind prefetchKind, prefixLength int) {
	switch kind {
	case prefetchPrefix:
		t.int8Codes.PrefetchPrefixes(slots, prefixLength)
	case prefetchForImmediateUse:
		t.int8Codes.PrefetchForImmediateUse(slots)
	case prefetchHash:
		t.int8Codes.PrefetchHashes(slots)
	}
}

func (t *Table) prefetchMixedCodes(slots []uint32, shortLimit uint32, kind prefetchKind, prefixLength int) {
	var split formatSplit
	for start := 0; start < len(slots); start += partitionLength {
		batch := slots[start:min(len(slots), start+partitionLength)]
		shortSlots, int8Slots := split.splitSlots(batch, shortLimit)
		t.short.Prefetch(shortSlots, prefixLength)
		t.prefetchInt8Codes(int8Slots, kind, prefixLength)
	}
}
