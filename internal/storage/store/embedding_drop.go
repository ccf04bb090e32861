package store

import (
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// embeddingDropTag starts an encoded EmbeddingDrop. It differs from every digestVersion.
const embeddingDropTag = 0x90

// EmbeddingDrop is a shard's progress in removing the values of dropped embeddings.
type EmbeddingDrop struct {
	// The shard stores no new value of Dropped.
	Dropped record.DroppedEmbeddings
	// No record up to Cursor has such a value, and with IsDone no record at all.
	Cursor record.Key
	IsDone bool
}

// IsBehind reports whether some records may have values of embeddings that the shard or schema has dropped.
func (d *EmbeddingDrop) IsBehind(schema *record.Schema) bool {
	return d.Dropped.Count < schema.DropCount || d.Dropped.Count > 0 && !d.IsDone
}

// appendTo appends nothing if no embedding was dropped.
func (d *EmbeddingDrop) appendTo(buffer []byte) []byte {
	if d.Dropped.Count == 0 {
		return buffer
	}
	return wire.AppendBool(append(d.Dropped.Append(append(buffer, embeddingDropTag)), d.Cursor[:]...), d.IsDone)
}

func readEmbeddingDrop(decoder *wire.Decoder) EmbeddingDrop {
	if !skipTag(decoder, embeddingDropTag) {
		return EmbeddingDrop{}
	}
	return EmbeddingDrop{
		Dropped: record.ReadDroppedEmbeddings(decoder), Cursor: record.ReadKey(decoder), IsDone: decoder.ReadBool(),
	}
}
