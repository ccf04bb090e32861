package hnsw

import (
	"flag"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/vector"
)

// This file is an experiment on one thread: see journal/graph-repair.md. Every edge has
// its reverse, so a delete knows all in-edges, repairs them at once and needs no sweep.
// There is no spanning tree.
var symmetricRepair = flag.String("graph.symmetric", "", `use symmetric links, repaired by "pairs" or by "replacement"`)

type symmetricGraph struct {
	*worker
	repair string
	pairs  []candidate
}

func (s *symmetricGraph) insertBatch(embeddings [][]float32, slots []uint32) (err error) {
	s.batch.newSlots = s.batch.newSlots[:0]
	for i, embedding := range embeddings {
		code := &s.batch.codes[0]
		if err = s.codes.Encode(code, embedding); err != nil {
			return err
		}
		if slots[i], err = s.assignSlot(code); err != nil {
			return err
		}
	}
	for group := range slices.Chunk(s.batch.newSlots, groupSize) {
		linkers := s.linkers[:len(group)]
		for i, slot := range group {
			s.slots.markLive(slot)
			linkers[i].prepareLink(slot, admitLive, group[:i])
		}
		s.linkSymmetrically(linkers)
		for _, slot := range group {
			if root, _ := s.getEntries(); root == NoSlot || s.edges.precedes(slot, root) {
				s.setEntries(slot, NoSlot)
			}
		}
	}
	return nil
}

func (s *symmetricGraph) linkSymmetrically(linkers []linker) {
	s.findNeighbors(linkers, 0)
	for i := range linkers {
		l := &linkers[i]
		for layer, neighbors := range l.neighbors[:l.targetLayer+1] {
			for _, neighbor := range neighbors {
				s.connectSlots(l.source, neighbor, layer)
			}
		}
		if l.prepareWiderLink() {
			s.linkSymmetrically(linkers[i : i+1])
		}
	}
}

func (s *symmetricGraph) connectSlots(a, b uint32, layer int) {
	if s.addHalfEdge(a, b, layer) && !s.addHalfEdge(b, a, layer) {
		s.removeHalfEdge(a, b, layer)
	}
}

// addHalfEdge prunes a full row, removes the reverse of each pruned edge, and
// reports whether the new edge is kept.
func (s *symmetricGraph) addHalfEdge(slot, target uint32, layer int) bool {
	row := s.edges.getRow(slot, layer)
	if row.tryAppend(target) {
		return true
	}
	var before, after edgeBuffer
	previous := row.loadTargets(&before)
	s.addEdgeLocked(slot, layer, target)
	kept := row.loadTargets(&after)
	for _, neighbor := range previous {
		if !slices.Contains(kept, neighbor) {
			s.removeHalfEdge(neighbor, slot, layer)
		}
	}
	return slices.Contains(kept, target)
}

func (s *symmetricGraph) removeHalfEdge(slot, target uint32, layer int) {
	var buffer edgeBuffer
	row := s.edges.getRow(slot, layer)
	row.setEdges(slices.DeleteFunc(row.loadTargets(&buffer), func(other uint32) bool { return other == target }))
}

func (s *symmetricGraph) countEdges(slot uint32, layer int) int {
	return len(s.edges.getRow(slot, layer).loadTargets(new(edgeBuffer)))
}

func (s *symmetricGraph) deleteSlots(slots []uint32) {
	for batch := range slices.Chunk(slots, slotsPerWord) {
		s.prefetchNeighborhoods(batch, true)
		for _, slot := range batch {
			s.Delete(slot)
			for layer := range s.edges.getLevel(slot) + 1 {
				s.unlinkSlot(slot, layer)
			}
		}
	}
	s.slots.retireTombstones()
	s.setEntries(s.findRoot(), NoSlot)
	s.slots.freeRetired()
}

func (s *symmetricGraph) unlinkSlot(slot uint32, layer int) {
	n := &s.neighborhood
	n.collectMembers(slot, layer)
	for _, member := range n.members[:n.memberCount] {
		s.removeHalfEdge(member, slot, layer)
	}
	if s.repair == "pairs" {
		s.connectNearestPairs(layer)
	} else {
		s.replaceEdges(layer)
	}
}

// connectNearestPairs links the members, nearest pairs first, up to two thirds of a row.
func (s *symmetricGraph) connectNearestPairs(layer int) {
	n, pairs := &s.neighborhood, s.pairs[:0]
	var degrees [maxMembers]int
	limit := s.edges.getRow(n.retiredSlot, layer).getCapacity() * 2 / 3
	for i, member := range n.members[:n.memberCount] {
		if degrees[i] = s.countEdges(member, layer); degrees[i] < limit {
			for j, distance := range n.getDistances(i)[:i] {
				if degrees[j] < limit {
					pairs = append(pairs, newCandidate(distance, uint32(i*maxMembers+j)))
				}
			}
		}
	}
	slices.Sort(pairs)
	for _, pair := range pairs {
		if i, j := pair.getSlot()/maxMembers, pair.getSlot()%maxMembers; max(degrees[i], degrees[j]) < limit {
			s.connectSlots(n.members[i], n.members[j], layer)
			degrees[i], degrees[j] = s.countEdges(n.members[i], layer), s.countEdges(n.members[j], layer)
		}
	}
	s.pairs = pairs
}

// replaceEdges gives each member one new edge by the rule of the sweep.
func (s *symmetricGraph) replaceEdges(layer int) {
	n, repaired := &s.neighborhood, uint64(0)
	for i, member := range n.members[:n.memberCount] {
		var buffer edgeBuffer
		row := s.edges.getRow(member, layer)
		if edges := row.loadTargets(&buffer); repaired>>i&1 == 0 && (len(edges)+minSpareEdges < row.getCapacity() || layer > 0) {
			if replacement := n.chooseReplacement(member, edges); replacement != NoSlot && s.countEdges(replacement, layer) < row.getCapacity() {
				s.connectSlots(member, replacement, layer)
				repaired |= n.getMemberBit(replacement)
			}
		}
	}
}

func TestSymmetricGraphHasEveryReverseEdge(t *testing.T) {
	for _, repair := range []string{"pairs", "replacement"} {
		f := newFixture(t, newConfig(vector.Cosine, 16))
		f.symmetric = &symmetricGraph{worker: f.workers[0], repair: repair}
		for range 3 {
			f.insertGenerated(2000)
			f.deleteSlots(f.pickRandomSlots(1000))
		}
		for _, slot := range f.liveSlots {
			for layer := range f.edges.getLevel(slot) + 1 {
				for _, target := range f.edges.getRow(slot, layer).loadTargets(new(edgeBuffer)) {
					require.True(t, f.IsLive(target))
					require.Contains(t, f.edges.getRow(target, layer).loadTargets(new(edgeBuffer)), slot)
				}
			}
		}
		f.requireRecall(f.generateEmbeddings(50), 0.9)
	}
}
