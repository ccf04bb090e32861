package hnsw

import (
	"encoding/binary"

	"github.com/lagbound/lagbound/internal/base/wire"
)

// A checkpoint is little-endian:
//
//	header: version u32, dimensions u32, metric u32, seed u64, a lower bound on the slot count u32
//	blocks: length u32, then that many bytes of whole slots; length 0 ends the blocks
//	slot:   state u8, generation u8; unless free: the code, then for each of
//	        its layers an edge count u8 and the edges, u32 each
//	centers: see vector.CodeTable.AppendCenters
//
// Version 1 has only plain codes, without padding, and no centers.
// It has no checksum: the enclosing file provides one.
const (
	checkpointVersion = 2
	plainCodesVersion = 1
	headerBytes       = 24
	// A block ends with the slot that reaches targetBlockBytes.
	targetBlockBytes = 64 << 10
	maxBlockBytes    = 2 * targetBlockBytes
)

const (
	stateFree byte = iota
	stateLive
	stateTombstone
)

// CheckpointWriter serializes a graph in slices, between which the graph may
// change. Each slot is copied atomically, and Load repairs the edges.
type CheckpointWriter struct {
	graph       *Graph
	nextSlot    uint32
	wroteHeader bool
	done        bool
}

// NewCheckpointWriter returns a writer positioned before the first slot.
func (g *Graph) NewCheckpointWriter() *CheckpointWriter { return &CheckpointWriter{graph: g} }

// AppendSlice appends the next part of the checkpoint to buffer and reports
// whether it was the last. The part has at most maxBytes, or one slot if that
// is larger, and the last one also has the centers. It is a writer method of the graph.
func (w *CheckpointWriter) AppendSlice(buffer []byte, maxBytes int) (_ []byte, done bool) {
	g, start, firstSlot := w.graph, len(buffer), w.nextSlot
	if w.done {
		return buffer, true
	}
	if !w.wroteHeader {
		buffer = binary.LittleEndian.AppendUint32(buffer, checkpointVersion)
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(g.config.Dimensions))
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(g.config.Metric))
		buffer = binary.LittleEndian.AppendUint64(buffer, g.edges.seed)
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(g.slots.getCount()))
		w.wroteHeader = true
	}
	// The reserve covers the largest slot, a block length and the terminator.
	reserve := 2 + g.codes.GetSerializedSize() + layerCount*(1+4*maxDegree) + 8
	canAppend := func(buffer []byte) bool {
		return int(w.nextSlot) < g.slots.getCount() && (w.nextSlot == firstSlot || len(buffer)-start+reserve <= maxBytes)
	}
	for canAppend(buffer) {
		buffer = wire.AppendBlock(buffer, func(block []byte) []byte {
			for blockEnd := len(block) + targetBlockBytes; ; {
				block = g.appendSlot(block, w.nextSlot)
				if w.nextSlot++; len(block) >= blockEnd || !canAppend(block) {
					return block
				}
			}
		})
	}
	if w.done = int(w.nextSlot) == g.slots.getCount(); w.done {
		buffer = g.codes.AppendCenters(wire.AppendEmptyBlock(buffer))
	}
	return buffer, w.done
}

func (g *Graph) appendSlot(buffer []byte, slot uint32) []byte {
	state := stateFree
	if g.slots.live.contains(slot) {
		state = stateLive
	} else if g.slots.occupied.contains(slot) {
		state = stateTombstone
	}
	buffer = append(buffer, state, g.GetGeneration(slot))
	if state == stateFree {
		return buffer
	}
	buffer = g.codes.AppendCode(buffer, slot)
	var decoded edgeBuffer
	for layer := range g.edges.getLevel(slot) + 1 {
		edges := g.edges.getRow(slot, layer).loadEdges(&decoded)
		buffer = append(buffer, byte(len(edges)))
		for _, edge := range edges {
			buffer = binary.LittleEndian.AppendUint32(buffer, edge)
		}
	}
	return buffer
}
