package cells

import (
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	// maxBatchRows bounds the memory of the codes that wait to be stored.
	maxBatchRows = 2048
	// minRowsPerWorker makes a worker's share outweigh the cost of waking it.
	minRowsPerWorker = 48
	// rowsPerSlice keeps the readers out for under 0.1 ms at a time.
	rowsPerSlice = 128
	// prefetchRows embeddings are loaded together.
	prefetchRows = 8
	// A row goes to the nearest of the cells of its near rows, if minNearRows of them have one.
	// Otherwise all centroids are ranked.
	minNearRows = 4
)

// assignments is the scratch memory of the writer.
type assignments struct {
	cells     []uint32
	records   []byte
	positions [rowsPerSlice]uint32
	tags      [rowsPerSlice]uint16
}

// worker is the scratch memory of one goroutine that chooses cells and encodes rows.
type worker struct {
	*Partition
	point      *point
	ranking    ranking
	candidates []uint32
	products   []int32
	yielder    concurrent.Yielder
}

// SetWorkerCount sets the maximum parallelism of the writer.
func (p *Partition) SetWorkerCount(count int) {
	p.workers = make([]*worker, max(1, count))
	for i := range p.workers {
		p.workers[i] = &worker{Partition: p, point: newPoint(p.space.getLength())}
	}
}

// Assign moves each of rows, which have an embedding, to a near cell. After an error, such as
// memory.ErrExhausted, the partition must be closed.
func (p *Partition) Assign(rows []uint32) error {
	for len(rows) > 0 {
		if p.rowCount == 0 {
			p.workers[0].loadPoint(rows[0], p.workers[0].point)
			if _, err := p.addCells(p.workers[0].point); err != nil {
				return err
			}
		}
		// Cells split between the batches, so a small partition takes small ones.
		batch := rows[:min(len(rows), maxBatchRows, max(minSplitRows, p.rowCount/4))]
		rows = rows[len(batch):]
		if err := p.assignRows(batch, nil); err != nil {
			return err
		}
		if err := p.Maintain(); err != nil {
			return err
		}
	}
	return nil
}

// assignRows considers extraCells for every row.
func (p *Partition) assignRows(rows, extraCells []uint32) error {
	return p.moveRows(rows, func(w *worker, row uint32) uint32 { return w.chooseCell(row, extraCells) })
}

// moveRows encodes rows in parallel, and stores them. getCell is called with the row in the worker's point.
func (p *Partition) moveRows(rows []uint32, getCell func(w *worker, row uint32) uint32) error {
	b := &p.batch
	for batch := range slices.Chunk(rows, maxBatchRows) {
		b.cells = slices.Grow(b.cells[:0], len(batch))[:len(batch)]
		b.records = slices.Grow(b.records[:0], len(batch)*p.recordBytes)[:len(batch)*p.recordBytes]
		p.visitInParallel(p.workers, batch, func(w *worker, i int) {
			w.loadPoint(batch[i], w.point)
			id := getCell(w, batch[i])
			b.cells[i] = id
			w.point.encode(b.records[i*p.recordBytes:][:p.recordBytes], p.cells[id].centroid, p.getCentroidComponents(id))
		})
		for start := 0; start < len(batch); start += rowsPerSlice {
			slice := batch[start:min(len(batch), start+rowsPerSlice)]
			err := p.config.Host.RunExclusive(func() error { return p.storeSlice(slice, start) })
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// visitInParallel calls visit with the index of each of rows, after prefetching its embedding.
func (p *Partition) visitInParallel(workers []*worker, rows []uint32, visit func(w *worker, index int)) {
	partCount := concurrent.CountParts(len(rows), minRowsPerWorker, len(workers))
	concurrent.RunParts(len(rows), partCount, func(part, start, end int) {
		w := workers[part]
		for i := start; i < end; i++ {
			if (i-start)%prefetchRows == 0 {
				w.yielder.YieldIfDue()
				p.config.Host.PrefetchEmbeddings(rows[i:min(end, i+prefetchRows)])
			}
			visit(w, i)
		}
	})
}

// storeSlice stores rows, whose cells and records are in the batch from index start on.
func (p *Partition) storeSlice(rows []uint32, start int) error {
	b := &p.batch
	for i, row := range rows {
		if err := p.moveRow(row, b.cells[start+i], b.records[(start+i)*p.recordBytes:][:p.recordBytes]); err != nil {
			return err
		}
	}
	// A later row's removal may have moved an earlier one within its cell.
	for i, row := range rows {
		b.positions[i], _ = p.findPosition(row)
	}
	for columnIndex, c := range p.columns {
		p.config.Host.GatherTags(columnIndex, rows, b.tags[:])
		for i, position := range b.positions[:len(rows)] {
			c.setTag(b.cells[start+i], position, b.tags[i])
		}
	}
	return nil
}

func (w *worker) loadPoint(row uint32, target *point) {
	w.config.Host.DecodeEmbedding(row, target.values[:w.space.dimensions])
	w.space.transform(target)
}

// chooseCell returns an open cell that is near the worker's point, which is that of row.
func (w *worker) chooseCell(row uint32, extraCells []uint32) uint32 {
	candidates := w.findBlocks(w.config.Host.AppendNearRows(w.candidates[:0], row))
	for i, block := range candidates {
		candidates[i] = w.owners.Items[block]
	}
	hasNearRows := len(candidates) >= minNearRows
	slices.Sort(candidates)
	candidates = slices.DeleteFunc(slices.Compact(candidates), func(id uint32) bool { return !w.cells[id].isOpen })
	candidates = append(candidates, extraCells...)
	if !hasNearRows || len(candidates) == 0 {
		candidates = append(candidates, w.ranking.findNearestCell(w.Partition, w.point))
	}
	w.candidates = candidates
	return w.selectNearest(row, candidates)
}

// selectNearest breaks ties by a hash, so that a cell of equal embeddings splits evenly.
func (w *worker) selectNearest(row uint32, candidates []uint32) uint32 {
	w.products = slices.Grow(w.products[:0], len(candidates))[:len(candidates)]
	vector.MultiplyComponents(w.point.components, w.centroidComponents.Items, candidates, w.products)
	best, bestDistance := candidates[0], float32(math.Inf(1))
	for i, id := range candidates {
		distance := w.cells[id].computeSquaredDistance(w.point, w.products[i])
		if distance < bestDistance || distance == bestDistance && hashPair(row, id) < hashPair(row, best) {
			best, bestDistance = id, distance
		}
	}
	return best
}

func hashPair(a, b uint32) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	value := (uint64(a)<<32 | uint64(b)) * goldenRatio
	return (value ^ value>>32) * goldenRatio
}

// computeSquaredDistance takes the product of the components of c and p.
func (c *centroid) computeSquaredDistance(p *point, product int32) float32 {
	return max(0, p.squaredNorm+c.squaredNorm-2*p.step*c.step*float32(product))
}
