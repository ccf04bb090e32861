package statemachine

import (
	"sync"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// GraphWorkClassifier finds the embeddings of commands that are admission.PlainGraphWork. Its zero value is ready for
// concurrent use.
type GraphWorkClassifier struct {
	// detectors maps the record.PartID of each embedding to a *vector.PlainDetector.
	detectors sync.Map
}

var valuePool = sync.Pool{New: func() any { return new([]float32) }}

// MovePlainWork moves the share of plain embeddings out of the GraphWork of cost, which is that of command.
func (c *GraphWorkClassifier) MovePlainWork(command Command, schema *record.Schema, cost *admission.Cost) {
	write := getWrite(command)
	if write == nil || cost.Work[admission.GraphWork] == 0 {
		return
	}
	var plainWork uint64
	for i := range write.operations {
		plainWork += c.computePlainWork(schema, record.EmbeddingPart, write.operations[i].Embedding)
		for id, value := range write.operations[i].Parts.All() {
			plainWork += c.computePlainWork(schema, id, value)
		}
	}
	cost.Work[admission.GraphWork] -= plainWork
	cost.Work[admission.PlainGraphWork] += plainWork
}

func (c *GraphWorkClassifier) computePlainWork(schema *record.Schema, id record.PartID, value []byte) uint64 {
	work := computeGraphWork(id, value)
	if work == 0 {
		return 0
	}
	detector, ok := c.detectors.Load(id)
	if !ok {
		// This frees the detectors of dropped embeddings. Their IDs are never reused.
		c.detectors.Range(func(other, _ any) bool {
			if _, exists := schema.FindEmbeddingByPart(other.(record.PartID)); !exists {
				c.detectors.Delete(other)
			}
			return true
		})
		detector, _ = c.detectors.LoadOrStore(id, &vector.PlainDetector{})
	}
	buffer := valuePool.Get().(*[]float32)
	defer valuePool.Put(buffer)
	*buffer = (*buffer)[:0]
	if detector.(*vector.PlainDetector).IsPlain(record.GetEmbeddingValues(id.GetElementType(), value, buffer)) {
		return work
	}
	return 0
}
