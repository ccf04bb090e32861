package builder

import (
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	// fieldReserveBytes of index memory stay free for the keywords of writes.
	fieldReserveBytes = 2 << 20
	// keywordSampleSize is the number of records that EstimateField reads.
	keywordSampleSize = 4096
)

// ErrFieldIncomplete reports that the node's index lacks values of a field.
var ErrFieldIncomplete = errors.New("a field's index is being built on this node, or was dropped")

// FieldStatus describes the field indexes at one moment. It is immutable.
type FieldStatus struct {
	// SchemaVersion is that of the schema that the status reflects.
	SchemaVersion uint64
	// Complete fields have their value in every row. Pending ones are being filled.
	Complete, Pending record.FieldSet
	// Fraction is the share of keys that the backfill has passed.
	Fraction float64
	// BlockedReason says why the backfill is not advancing, or is empty.
	BlockedReason string
	// changeCounts[id] rises before the column of field id is added or dropped.
	changeCounts [record.MaxFieldCount]uint32
}

// SetSchema makes the index follow the fields of schema, in the background.
func (b *Builder) SetSchema(schema *record.Schema) {
	b.schema.Store(schema)
	b.notify()
}

// GetSchema returns the latest schema.
func (b *Builder) GetSchema() *record.Schema { return b.schema.Load() }

// GetFieldStatus returns the current status, which is zero until the index is loaded.
func (b *Builder) GetFieldStatus() FieldStatus {
	if current := b.run.Load(); current != nil {
		return *current.fieldStatus.Load()
	}
	return FieldStatus{}
}

// ReadIndex calls read with the index, if that has all values of fields from
// before the call until after it. After an error, the result of read is void.
func (b *Builder) ReadIndex(fields record.FieldSet, read func(*index.Index) error) error {
	r := b.run.Load()
	if r == nil {
		return ErrNotLoaded
	}
	before := r.fieldStatus.Load()
	if fields&^before.Complete != 0 {
		return ErrFieldIncomplete
	}
	err := read(r.index)
	if after := r.fieldStatus.Load(); after != before {
		for id := range record.FieldID(record.MaxFieldCount) {
			if fields.Contains(id) && after.changeCounts[id] != before.changeCounts[id] {
				return ErrFieldIncomplete
			}
		}
	}
	return err
}

// withStableFields calls task if no field is pending, and fails if the fields change meanwhile.
func (r *run) withStableFields(task func() error) error {
	before := r.fieldStatus.Load()
	if before.BlockedReason != "" {
		return fmt.Errorf("%w; the backfill is waiting: %s", ErrFieldIncomplete, before.BlockedReason)
	}
	if before.Pending != 0 {
		return ErrFieldIncomplete
	}
	err := task()
	if r.fieldStatus.Load().changeCounts != before.changeCounts {
		return ErrFieldIncomplete
	}
	return err
}

// EstimateField returns the index memory that field would take, and what is free
// for it. Keywords are estimated from the first records, which are a random
// sample because keys are hashes.
func (b *Builder) EstimateField(field record.Field) (requiredBytes, availableBytes int64, err error) {
	current, err := b.GetIndex()
	if err != nil {
		return 0, 0, err
	}
	if requiredBytes, err = current.EstimateFieldBytes(field.Type); err != nil {
		return 0, 0, err
	}
	type keywordSample struct {
		// firstRecord is the number of the first record with the keyword, and isShared says that another has it too.
		firstRecord int32
		cost        uint16
		isShared    bool
	}
	stats, recordCount, listBytes, samples := current.GetStats(), 0, int64(0), map[uint64]keywordSample{}
	err = b.config.Store.WithView(func(view *store.View) error {
		return view.ScanRecords(record.FullRange, record.Key{}, func(_ record.Key, stored *record.Record, _ record.Embedding) (bool, error) {
			value := stored.Fields.Get(field.ID)
			for keyword := range value.Keywords() {
				hash := xxhash.Sum64(keyword)
				sample, exists := samples[hash]
				if !exists {
					sample = keywordSample{firstRecord: int32(recordCount), cost: uint16(fieldindex.GetKeywordCost(len(keyword)))}
				}
				sample.isShared = sample.firstRecord != int32(recordCount)
				samples[hash] = sample
			}
			listBytes += int64(fieldindex.GetListCost(value.CountElements()))
			recordCount++
			return recordCount < keywordSampleSize && len(samples) < 8*keywordSampleSize, nil
		})
	})
	if err != nil {
		return 0, 0, fmt.Errorf("sample the values of field %d: %w", field.ID, err)
	}
	requiredBytes += listBytes * int64(stats.RowCount) / int64(max(1, recordCount))
	for _, sample := range samples {
		cost := int64(sample.cost)
		if !sample.isShared {
			// Values of a single record give the rate at which further records bring new ones.
			cost = cost * int64(max(stats.RowCount, recordCount)) / int64(recordCount)
		}
		requiredBytes += cost
	}
	return requiredBytes, max(stats.KeywordBytesAvailable-fieldReserveBytes, 0), nil
}
