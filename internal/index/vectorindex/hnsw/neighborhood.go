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

	// isShared says that the edges of most members will be repaired. A member's distances are then computed together.
	isShared  bool
	distances [maxMembers][maxMembers]float32
	// measured holds the valid columns of each row of distances.
	measured [maxMembers]uint64
	scratch  struct {
		slots     [maxMembers]uint32
		distances [maxMembers]float32
	}
}

// collectMembers makes n the neighborhood of retiredSlot on layer.
func (n *neighborhood) collectMembers(retiredSlot uint32, layer int, isShared bool) {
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
	n.retiredSlot, n.layer, n.memberCount, n.isShared = retiredSlot, layer, len(members), isShared
	clear(n.measured[:len(members)])
}

func (n *neighborhood) getAllMembers() uint64 { return 1<<n.memberCount - 1 }

// getMemberBit returns the set that holds only slot. It is empty if slot is not
// a member, and rarely also if it is.
func (n *neighborhood) getMemberBit(slot uint32) uint64 {
	index := n.memberIndex[hashKey(slot, memberIndexLength)] % slotsPerWord
	return uint64(convertToInt(n.members[index] == slot)) << index & n.getAllMembers()
}

// getDistances returns the distances from the member at index to the members in required. Other elements are
// undefined. It computes the distance of each pair once.
func (n *neighborhood) getDistances(index int, required uint64) []float32 {
	distances := n.distances[index][:n.memberCount]
	if required&^n.measured[index] == 0 {
		return distances
	}
	if n.isShared {
		required = n.getAllMembers()
	}
	missing := required &^ n.measured[index]
	n.measureMembers(n.members[index], missing, distances)
	n.measured[index] |= missing
	for ; missing != 0; missing &= missing - 1 {
		other := bits.TrailingZeros64(missing)
		n.distances[other][index] = distances[other]
		n.measured[other] |= 1 << index
	}
	return distances
}

// measureMembers stores the distance from source to each of members at that member's index.
func (n *neighborhood) measureMembers(source uint32, members uint64, distances []float32) {
	prefixLength := n.graph.codes.GetCodeLength()
	if n.layer == 0 {
		prefixLength = n.graph.prefix.getLength()
	}
	slots := n.scratch.slots[:0]
	for rest := members; rest != 0; rest &= rest - 1 {
		slots = append(slots, n.members[bits.TrailingZeros64(rest)])
	}
	n.graph.codes.EstimateLinkDistances(source, slots, prefixLength, n.scratch.distances[:])
	for _, distance := range n.scratch.distances[:len(slots)] {
		distances[bits.TrailingZeros64(members)] = distance
		members &= members - 1
	}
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
	fallback, untried := NoSlot, n.getAllMembers()&^neighbors&^self
	if self != 0 {
		distances = n.getDistances(bits.TrailingZeros64(self), untried)
	} else {
		n.measureMembers(slot, untried, distances)
	}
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
	distances, nearerCount := n.getDistances(index, members), 0
	for ; members != 0; members &= members - 1 {
		nearerCount += convertToInt(distances[bits.TrailingZeros64(members)] < limit)
	}
	return nearerCount > 0
}
