package hnsw

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// A legacy checkpoint is one little-endian stream:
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

var errTruncatedSlot = errors.New("slot extends past the end of its block")

// LoadLegacy is Load for a legacy checkpoint. It reads nothing after it. The next checkpoint writes every slot.
func LoadLegacy(config Config, reader io.Reader) (*Graph, error) {
	version, minSlotCount, err := readHeader(&config, reader)
	if err != nil {
		return nil, fmt.Errorf("read graph checkpoint header: %w", err)
	}
	return newFilledGraph(config, func(g *Graph) error { return g.readSlots(reader, version, minSlotCount) })
}

func (g *Graph) readSlots(reader io.Reader, version, minSlotCount int) error {
	// One large step gets huge pages at once, without copying small ones.
	if err := g.growArrays(max(1, minSlotCount)); err != nil {
		return err
	}
	readCodes := g.readCodesAndCenters
	if version == plainCodesVersion {
		readCodes = g.readPlainCodes
	}
	if err := readCodes(reader); err != nil {
		return err
	}
	return g.restoreInvariants(nil)
}

func (g *Graph) readCodesAndCenters(reader io.Reader) error {
	if err := g.readBlocks(reader, g.codes.GetInt8Codes().GetSerializedSize()); err != nil {
		return err
	}
	return g.codes.GetInt8Codes().ReadCenters(reader)
}

// readPlainCodes rejects a checkpoint in which a sample shows so many coarse codes
// that recall suffers, so that the index is rebuilt from the embeddings.
func (g *Graph) readPlainCodes(reader io.Reader) error {
	const sampleSize, maxCoarsePercent = 1024, 5
	if err := g.readBlocks(reader, g.codes.GetInt8Codes().GetUnpaddedSize()); err != nil {
		return err
	}
	var sample []uint32
	for slot := 0; slot < g.slots.getCount(); slot += g.slots.getCount()/sampleSize + 1 {
		if g.IsLive(uint32(slot)) {
			sample = append(sample, uint32(slot))
		}
	}
	if count := g.codes.GetInt8Codes().CountCoarseCodes(sample); 100*count > maxCoarsePercent*len(sample) {
		return fmt.Errorf("%d of %d sampled codes of version %d are too coarse for their embeddings, expected at most %d%%",
			count, len(sample), plainCodesVersion, maxCoarsePercent)
	}
	return nil
}

// readHeader checks the header against config, and sets its Seed.
func readHeader(config *Config, reader io.Reader) (version, minSlotCount int, err error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, 0, err
	}
	version = int(binary.LittleEndian.Uint32(header[:]))
	if version != plainCodesVersion && version != checkpointVersion {
		return 0, 0, fmt.Errorf("version is %d, expected %d or %d", version, plainCodesVersion, checkpointVersion)
	}
	config.Seed = binary.LittleEndian.Uint64(header[12:])
	err = config.checkSaved(uint64(binary.LittleEndian.Uint32(header[4:])), uint64(binary.LittleEndian.Uint32(header[8:])))
	return version, int(binary.LittleEndian.Uint32(header[headerBytes-4:])), err
}

// loadedBlock is a block of a checkpoint whose slots have been allocated.
type loadedBlock struct {
	data      []byte
	firstSlot uint32
}

// readBlocks lets the workers take turns at reading a block, and parse theirs in parallel.
func (g *Graph) readBlocks(reader io.Reader, codeSize int) error {
	var (
		mutex    sync.Mutex // guards reader, the slot count and the next two variables
		isDone   bool
		firstErr error
	)
	readNext := func(buffer []byte, parseErr error) (block loadedBlock) {
		mutex.Lock()
		defer mutex.Unlock()
		firstErr = cmp.Or(firstErr, parseErr)
		if firstErr == nil && !isDone {
			block, firstErr = g.readBlock(reader, buffer, codeSize)
			isDone = len(block.data) == 0
		}
		return block
	}
	g.runForEach(len(g.workers), len(g.workers), func(*worker, int) {
		buffer := make([]byte, maxBlockBytes)
		for block := readNext(buffer, nil); len(block.data) > 0; {
			block = readNext(buffer, g.parseBlock(block, codeSize))
		}
	})
	return firstErr
}

// readBlock checks a block's framing and allocates its slots. At the end of the
// checkpoint, and on an error, the block is empty.
func (g *Graph) readBlock(reader io.Reader, buffer []byte, codeSize int) (loadedBlock, error) {
	data, err := wire.ReadBlock(reader, buffer)
	block := loadedBlock{data: data, firstSlot: uint32(g.slots.getCount())}
	slot := block.firstSlot
	for rest := block.data; err == nil && len(rest) > 0; slot++ {
		rest, err = g.skipSlot(slot, rest, codeSize)
	}
	if err == nil {
		err = g.growSlots(int(slot))
	}
	if err != nil {
		return loadedBlock{}, err
	}
	return block, nil
}

// skipSlot checks the state and the lengths of the slot at the start of data, and
// returns the remaining data.
func (g *Graph) skipSlot(slot uint32, data []byte, codeSize int) ([]byte, error) {
	if data[0] > stateTombstone {
		return nil, fmt.Errorf("slot state is %d, expected at most %d", data[0], stateTombstone)
	}
	length := 2
	if data[0] != stateFree {
		length += codeSize
		for layer := range g.edges.getLevel(slot) + 1 {
			if length >= len(data) {
				return nil, errTruncatedSlot
			}
			if data[length] > maxDegree {
				return nil, fmt.Errorf("layer %d has %d edges, expected at most %d", layer, data[length], maxDegree)
			}
			length += 1 + 4*int(data[length])
		}
	}
	if length > len(data) {
		return nil, errTruncatedSlot
	}
	return data[length:], nil
}

func (g *Graph) parseBlock(block loadedBlock, codeSize int) error {
	var (
		code        vector.Code
		stateCounts int64
	)
	for slot, data := block.firstSlot, block.data; len(data) > 0; slot++ {
		state := data[0]
		g.slots.generations.Items[slot] = data[1]
		data = data[2:]
		if state == stateFree {
			continue
		}
		if err := g.codes.GetInt8Codes().ParseCode(&code, data[:codeSize]); err != nil {
			return err
		}
		g.codes.GetInt8Codes().SetCode(slot, &code)
		g.slots.occupied.add(slot)
		g.slots.allocated.Add(slot)
		if state == stateLive {
			g.slots.live.add(slot)
			stateCounts += liveUnit
		} else {
			stateCounts += tombstoneUnit
		}
		data = g.parseRows(slot, data[codeSize:])
	}
	g.slots.stateCounts.Add(stateCounts)
	return nil
}

func (g *Graph) parseRows(slot uint32, data []byte) []byte {
	for layer := range g.edges.getLevel(slot) + 1 {
		edgeCount := int(data[0])
		var edges edgeBuffer
		for i := range edgeCount {
			edges[i] = binary.LittleEndian.Uint32(data[1+4*i:])
		}
		g.setLoadedEdges(slot, layer, edges[:edgeCount])
		data = data[1+4*edgeCount:]
	}
	return data
}

// setLoadedEdges overwrites edges. A graph with a larger MaxSlots may have had more of them, and to more slots.
func (g *Graph) setLoadedEdges(slot uint32, layer int, edges []uint32) {
	row, maxSlots := g.edges.getRow(slot, layer), g.config.MaxSlots
	edges = slices.DeleteFunc(edges, func(edge uint32) bool { return int(edge&^treeFlag) >= maxSlots })
	row.setEdges(edges[:min(len(edges), row.getCapacity())])
}
