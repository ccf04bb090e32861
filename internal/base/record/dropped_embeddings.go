package record

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/wire"
)

// DroppedEmbeddings is the set of all embeddings that a cluster has dropped, in a form of bounded size.
// Its zero value is empty. It is immutable.
type DroppedEmbeddings struct {
	// Count is Schema.DropCount. A set includes those with a lower one.
	Count uint64
	// The set has every embedding with a serial number up to LastSerial, apart from Kept.
	LastSerial uint32
	Kept       []PartID
}

// GetDroppedEmbeddings returns the embeddings that s once declared, and no longer does.
func (s *Schema) GetDroppedEmbeddings() DroppedEmbeddings {
	dropped := DroppedEmbeddings{Count: s.DropCount, LastSerial: s.LastEmbeddingSerial}
	for embedding := range s.AllEmbeddings {
		dropped.Kept = append(dropped.Kept, embedding.PartID)
	}
	return dropped
}

// Contains reports whether the part id is a dropped embedding.
func (d DroppedEmbeddings) Contains(id PartID) bool {
	return d.Count > 0 && id.IsEmbedding() && id.GetSerialNumber() <= d.LastSerial && !slices.Contains(d.Kept, id)
}

// IsInRecord reports whether stored has a value of a dropped embedding.
func (d DroppedEmbeddings) IsInRecord(stored *Record) bool {
	for id := range stored.Parts.All() {
		if d.Contains(id) {
			return true
		}
	}
	return stored.HasEmbedding && d.Contains(EmbeddingPart)
}

// IsInOperation reports whether operation sets a dropped embedding, or removes one without a fixed slot.
func (d DroppedEmbeddings) IsInOperation(operation *Operation) bool {
	return d.Count > 0 &&
		d.IsInRecord(&Record{HasEmbedding: len(operation.Embedding) > 0, Extensions: Extensions{Parts: operation.Parts}})
}

// Append appends the encoding that ReadDroppedEmbeddings reads.
func (d DroppedEmbeddings) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, d.Count, uint64(d.LastSerial), uint64(len(d.Kept)))
	for _, id := range d.Kept {
		buffer = wire.AppendUvarints(buffer, uint64(id))
	}
	return buffer
}

// ReadDroppedEmbeddings reads one set from decoder.
func ReadDroppedEmbeddings(decoder *wire.Decoder) DroppedEmbeddings {
	dropped := DroppedEmbeddings{Count: decoder.ReadUvarint(), LastSerial: uint32(decoder.ReadUvarint())}
	for range decoder.ReadCount() {
		dropped.Kept = append(dropped.Kept, PartID(decoder.ReadUvarint()))
	}
	return dropped
}
