package cells

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// Reencode computes the records of rows again, after their embeddings have changed by no more than a rounding. Each
// row keeps its position, so no cell needs maintenance. It needs no memory, skips the rows without a cell, and
// overwrites rows.
func (p *Partition) Reencode(rows []uint32) error {
	b := &p.batch
	rows = slices.DeleteFunc(rows, func(row uint32) bool { return p.GetCell(row) == NoCell })
	for batch := range slices.Chunk(rows, maxBatchRows) {
		b.records = slices.Grow(b.records[:0], len(batch)*p.recordBytes)[:len(batch)*p.recordBytes]
		loop := concurrent.Loop{Length: len(batch), ItemLength: rowsPerItem, MaxWorkers: len(batch) / minRowsPerWorker}
		p.runLoop(loop, func(w *worker, start, end int) {
			w.visitPoints(batch[start:end], func(i int) {
				id := p.GetCell(batch[start+i])
				w.point.encode(p.getBatchRecord(start+i), p.cells[id].centroid, p.getCentroidComponents(id))
			})
		})
		for start := 0; start < len(batch); start += rowsPerSlice {
			if err := p.replaceRecords(batch[start:min(len(batch), start+rowsPerSlice)], start); err != nil {
				return err
			}
		}
	}
	return nil
}

// replaceRecords takes rows whose records are in the batch from index start on.
func (p *Partition) replaceRecords(rows []uint32, start int) error {
	positions := p.batch.positions[:len(rows)]
	for i, row := range rows {
		positions[i], _ = p.findPosition(row)
	}
	p.records.prefetchRecords(positions)
	return p.config.Host.RunExclusive(func() error {
		for i, position := range positions {
			id := p.owners.Items[position/blockRows]
			scales := &p.cells[id].scales
			scales.addScale(p.records.getScale(position), -1)
			p.records.setRecord(position, p.getBatchRecord(start+i))
			scales.addScale(p.records.getScale(position), 1)
			p.summarizeScales(id)
			p.changedRows.Add(rows[i])
		}
		return nil
	})
}
