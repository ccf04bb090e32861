package statemachine

import (
	"encoding/binary"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/invariant"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const dropEmbeddingsKind = 20

var errDroppedEmbedding = apierror.New(apierror.InvalidArgument, apierror.DroppedEmbeddingMessage)

// DropEmbeddings makes a shard refuse the values of dropped embeddings, and then removes the stored ones. No reader
// sees those any more, so a removal neither changes the record's version nor logs a change.
type DropEmbeddings struct {
	// If Dropped is newer than the shard's set, it replaces that, and the removal starts at the first key.
	Dropped record.DroppedEmbeddings
	// Keys are in ascending order. They include every record with such a value from the shard's cursor up to
	// the last of them, or with IsLastBatch up to the end of the shard.
	Keys        []record.Key
	IsLastBatch bool
}

// GetWeight implements Command.
func (d *DropEmbeddings) GetWeight() uint64 {
	return uint64(len(d.Keys)) * admission.ComputeWeight(false, false, 0)
}

// GetSize implements Command.
func (d *DropEmbeddings) GetSize() int { return len(d.Keys)*record.KeySize + 64 }

func (*DropEmbeddings) getRequiredVersion() uint8 { return Version5 }

func (d *DropEmbeddings) appendTo(buffer []byte) []byte {
	buffer = wire.AppendBool(d.Dropped.Append(append(buffer, dropEmbeddingsKind)), d.IsLastBatch)
	buffer = binary.AppendUvarint(buffer, uint64(len(d.Keys)))
	for _, key := range d.Keys {
		buffer = append(buffer, key[:]...)
	}
	return buffer
}

func readDropEmbeddings(decoder *wire.Decoder) *DropEmbeddings {
	command := &DropEmbeddings{Dropped: record.ReadDroppedEmbeddings(decoder), IsLastBatch: decoder.ReadBool()}
	for range decoder.ReadCount() {
		command.Keys = append(command.Keys, record.ReadKey(decoder))
	}
	return command
}

// applyTo stops at the end of its entry. The cursor then says where the next command continues.
func (d *DropEmbeddings) applyTo(t *transaction) (Result, error) {
	progress := &t.state.EmbeddingDrop
	if d.Dropped.Count != progress.Dropped.Count {
		if d.Dropped.Count > progress.Dropped.Count {
			*progress = store.EmbeddingDrop{Dropped: d.Dropped}
		}
		return Result{}, nil
	}
	for _, key := range d.Keys {
		if t.isEntryFull() {
			return Result{}, nil
		}
		if t.state.Range.Contains(key.Hash()) {
			if err := t.accessRow(key); err != nil {
				return Result{}, err
			}
			t.removeDroppedEmbeddings(t.getRow(key))
		}
		if key.Compare(progress.Cursor) > 0 {
			progress.Cursor = key
		}
	}
	if progress.IsDone = progress.IsDone || d.IsLastBatch; progress.IsDone && invariant.Expensive {
		return Result{}, t.checkNoDroppedEmbeddings()
	}
	return Result{}, nil
}

func (t *transaction) checkNoDroppedEmbeddings() error {
	checkRecord := func(key record.Key, stored *record.Record, _ record.Embedding) (bool, error) {
		if index, isLoaded := t.rowIndexes[key]; isLoaded {
			stored = &t.rows[index].record
		}
		if t.state.EmbeddingDrop.Dropped.IsInRecord(stored) {
			invariant.Failf("record %x has a dropped embedding after the removal in shard %d", key, t.state.ID)
		}
		return true, nil
	}
	return t.getView().ScanParts(t.state.Range, record.Key{}, nil, checkRecord)
}

func (t *transaction) removeDroppedEmbeddings(target *row) {
	dropped := t.state.EmbeddingDrop.Dropped
	if !dropped.IsInRecord(&target.record) {
		return
	}
	var removals record.Parts
	for id := range target.record.Parts.All() {
		if dropped.Contains(id) {
			removals = removals.Append(id, nil)
		}
	}
	t.setParts(target, removals)
	if dropped.Contains(record.EmbeddingPart) {
		target.setEmbedding(nil)
	}
	target.isRewritten = true
}
