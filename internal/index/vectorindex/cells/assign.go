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
	// rowsPerSlice keeps the readers out for about 0.2 ms at a time.
	rowsPerSlice = 384
	// prefetchRows embeddings are loaded together.
	prefetchRows = 8
	// A worker takes rowsPerItem rows at a time.
	rowsPerItem = 2 * prefetchRows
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
	check      checkScratch
}

// SetWorkerPool sets the workers of the writer.
func (p *Partition) SetWorkerPool(pool *concurrent.WorkerPool) {
	p.pool, p.workers = pool, make([]*worker, pool.GetWorkerCount())
	for i := range p.workers {
		p.workers[i] = &worker{Partition: p, point: newPoint(p.space.getLength())}
	}
}

// runLoop precedes the graph's loops, which may run beside it unless there is only one worker.
func (p *Partition) runLoop(loop concurrent.Loop, work func(w *worker, start, end int)) {
	loop.IsUrgent = len(p.workers) > 1
	p.pool.Run(loop, func(workerIndex, start, end int) { work(p.workers[workerIndex], start, end) })
}

// Assign moves each of rows, which have an embedding, to a near cell. After an error, such as
// memory.ErrExhausted, the partition must be closed.
func (p *Partition) Assign(rows []uint32) error {
	if err := p.AssignDeferring(rows); err != nil || len(rows) == 0 {
		return err
	}
	return p.Maintain()
}

// AssignDeferring is Assign, but leaves the work of up to maxBatchRows rows to the next Maintain.
func (p *Partition) AssignDeferring(rows []uint32) error {
	for len(rows) > 0 {
		if p.rowCount == 0 {
			p.workers[0].loadPoint(rows[0], p.workers[0].point)
			if _, err := p.addCells(p.workers[0].point); err != nil {
				return err
			}
		}
		// Cells split between the batches, so a small partition takes small ones.
		limit := min(maxBatchRows, max(minSplitRows, p.rowCount/4))
		batch := rows[:min(len(rows), limit)]
		rows = rows[len(batch):]
		if p.unmaintainedCount+len(batch) > limit {
			if err := p.Maintain(); err != nil {
				return err
			}
		}
		p.unmaintainedCount += len(batch)
		if err := p.assignRows(batch, nil, false); err != nil {
			return err
		}
	}
	return nil
}

// assignRows chooses the cells of rows and encodes them in parallel, and then stores them. It considers
// extraCells for every row, and with isConfined no others.
func (p *Partition) assignRows(rows, extraCells []uint32, isConfined bool) error {
	b := &p.batch
	for batch := range slices.Chunk(rows, maxBatchRows) {
		b.cells = slices.Grow(b.cells[:0], len(batch))[:len(batch)]
		b.records = slices.Grow(b.records[:0], len(batch)*p.recordBytes)[:len(batch)*p.recordBytes]
		loop := concurrent.Loop{Length: len(batch), ItemLength: rowsPerItem, MaxWorkers: len(batch) / minRowsPerWorker}
		p.runLoop(loop, func(w *worker, start, end int) {
			w.visitPoints(batch[start:end], func(i int) {
				id := w.chooseCell(batch[start+i], extraCells, isConfined)
				b.cells[start+i] = id
				w.point.encode(p.getBatchRecord(start+i), p.cells[id].centroid, p.getCentroidComponents(id))
			})
		})
		for start := 0; start < len(batch); start += rowsPerSlice {
			slice := batch[start:min(len(batch), start+rowsPerSlice)]
			p.PrefetchRemovals(slice)
			p.prefetchCellEnds(b.cells[start:][:len(slice)])
			err := p.config.Host.RunExclusive(func() error { return p.storeSlice(slice, start) })
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *Partition) getBatchRecord(index int) []byte {
	return p.batch.records[index*p.recordBytes:][:p.recordBytes]
}

// visitPoints calls visit with the index of each of rows, and that row in the worker's point.
func (w *worker) visitPoints(rows []uint32, visit func(index int)) {
	for i, row := range rows {
		if i%prefetchRows == 0 {
			w.config.Host.PrefetchEmbeddings(rows[i:min(len(rows), i+prefetchRows)])
		}
		w.loadPoint(row, w.point)
		visit(i)
	}
}

// storeSlice stores rows, whose cells and records are in the batch from index start on.
func (p *Partition) storeSlice(rows []uint32, start int) error {
	b := &p.batch
	for i, row := range rows {
		if err := p.moveRow(row, b.cells[start+i], p.getBatchRecord(start+i)); err != nil {
			return err
		}
	}
	// A later row's removal may have moved an earlier one within its cell.
	for i, row := range rows {
		b.positions[i], _ = p.findPosition(row)
	}
	for columnIndex := range p.columns {
		p.config.Host.GatherTags(columnIndex, rows, b.tags[:])
		for i, position := range b.positions[:len(rows)] {
			p.setTag(columnIndex, b.cells[start+i], position, b.tags[i])
		}
	}
	return nil
}

func (w *worker) loadPoint(row uint32, target *point) {
	if norm, isRotated := w.config.Host.DecodeRotated(row, target.values); isRotated {
		w.space.transformRotated(target, norm)
		return
	}
	w.config.Host.DecodeEmbedding(row, target.values[:w.space.dimensions])
	w.space.transform(target)
}

// chooseCell returns an open cell that is near the worker's point, which is that of row.
func (w *worker) chooseCell(row uint32, extraCells []uint32, isConfined bool) uint32 {
	if isConfined {
		return w.selectNearest(row, extraCells)
	}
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
