package hnsw

import (
	"math/bits"
	"slices"
)

const (
	// With fewer than minMembers live out-neighbors, a neighborhood also takes
	// those of adjacent tombstones, from up to maxTombstoneRows rows in all.
	minMembers       = 4
	maxTombstoneRows = 16
	maxMembers       = minMembers + maxDegree
	// replacementTrials is the number of nearest members checked for redundancy.
	replacementTrials = 4
	memberIndexLength = 1024
)

// neighborhood holds the live slots that can replace one retired slot, and
// caches the distances between them. Sets of members are bit masks.
type neighborhood struct {
	graph       *Graph
	retiredSlot uint32
	layer       int

	members     [slotsPerWord]uint32
	memberCount int
	// memberIndex maps the hash of a slot to its index in members. Entries may be
	// stale or overwritten by a collision.
	memberIndex [memberIndexLength]uint8

	distances    [maxMembers][maxMembers]float32
	measuredRows uint64
}

// collectMembers makes n the neighborhood of retiredSlot on layer.
func (n *neighborhood) collectMembers(retiredSlot uint32, layer int) {
	var (
		buffer          edgeBuffer
		tombstoneBuffer [maxTombstoneRows]uint32
	)
	members, tombstones := n.members[:0], append(tombstoneBuffer[:0], retiredSlot)
	for i := 0; i < len(tombstones) && len(members) < minMembers; i++ {
		for _, target := range n.graph.edges.getRow(tombstones[i], layer).loadTargets(&buffer) {
			if n.graph.slots.live.contains(target) {
				n.memberIndex[hashKey(target, memberIndexLength)] = uint8(len(members))
				members = append(members, target)
			} else if len(tombstones) < maxTombstoneRows && !slices.Contains(tombstones, target) {
				tombstones = append(tombstones, target)
			}
		}
	}
	n.retiredSlot, n.layer, n.memberCount, n.measuredRows = retiredSlot, layer, len(members), 0
}

func (n *neighborhood) getAllMembers() uint64 { return 1<<n.memberCount - 1 }

// getMemberBit returns the set that holds only slot. It is empty if slot is not
// a member, and rarely also if it is.
func (n *neighborhood) getMemberBit(slot uint32) uint64 {
	index := n.memberIndex[hashKey(slot, memberIndexLength)] % slotsPerWord
	return uint64(convertToInt(n.members[index] == slot)) << index & n.getAllMembers()
}

// getDistances returns the distances from the member at index to all members.
func (n *neighborhood) getDistances(index int) []float32 {
	if n.measuredRows>>index&1 == 0 {
		n.measuredRows |= 1 << index
		n.measureMembers(n.members[index], n.distances[index][:])
	}
	return n.distances[index][:n.memberCount]
}

func (n *neighborhood) measureMembers(source uint32, distances []float32) {
	prefixLength := n.graph.codes.GetCodeLength()
	if n.layer == 0 {
		prefixLength = n.graph.prefix.getLength()
	}
	n.graph.codes.EstimateLinkDistances(source, n.members[:n.memberCount], prefixLength, distances)
}

// chooseReplacement considers the members nearest to slot that are not among
// its edges. It returns the first that is not redundant, otherwise the nearest,
// or NoSlot if there is none.
//
// A member is redundant if it is nearer to a neighbor of slot than to slot.
// Only neighbors that are members are checked: they lie in the same direction,
// and their distances are at hand.
func (n *neighborhood) chooseReplacement(slot uint32, edges []uint32) uint32 {
	var neighbors uint64
	for _, edge := range edges {
		neighbors |= n.getMemberBit(edge &^ treeFlag)
	}
	var buffer [maxMembers]float32
	distances, self := buffer[:], n.getMemberBit(slot)
	if self != 0 {
		distances = n.getDistances(bits.TrailingZeros64(self))
	} else {
		n.measureMembers(slot, distances)
	}
	fallback, untried := NoSlot, n.getAllMembers()&^neighbors&^self
	for trial := 0; untried != 0 && (trial < replacementTrials || fallback == NoSlot); trial++ {
		index := findNearestMember(distances, untried)
		untried &^= 1 << index
		member, isRedundant := n.members[index], n.hasNearerMember(index, neighbors, distances[index])
		if isRedundant && fallback != NoSlot || member == slot || findTarget(edges, member) >= 0 {
			continue
		}
		if !isRedundant {
			return member
		}
		fallback = member
	}
	return fallback
}

func findNearestMember(distances []float32, members uint64) int {
	nearest := noCandidate
	for ; members != 0; members &= members - 1 {
		index := bits.TrailingZeros64(members)
		nearest = min(nearest, newCandidate(distances[index], uint32(index)))
	}
	return int(nearest.getSlot())
}

// hasNearerMember reports whether one of members is nearer than limit to the
// member at index.
func (n *neighborhood) hasNearerMember(index int, members uint64, limit float32) bool {
	if members == 0 {
		return false
	}
	distances, nearerCount := n.getDistances(index), 0
	for ; members != 0; members &= members - 1 {
		nearerCount += convertToInt(distances[bits.TrailingZeros64(members)] < limit)
	}
	return nearerCount > 0
}
