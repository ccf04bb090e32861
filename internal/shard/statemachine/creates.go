package statemachine

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// HasCreateBeyondLimit reports whether a create in w would raise recordCount above limit, given the records that source
// holds now and the earlier operations of w.
func (w *Write) HasCreateBeyondLimit(source *store.Store, recordCount, limit uint64) (bool, error) {
	if !slices.ContainsFunc(w.operations, canCreateRecord) {
		return false, nil
	}
	versions, err := w.readVersions(source)
	if err != nil {
		return false, err
	}
	const unknownVersion = 0
	for i := range w.operations {
		operation := &w.operations[i]
		switch version, exists := versions[operation.Key]; {
		case operation.Kind == record.Delete:
			if exists && (!operation.HasIfVersion || version != unknownVersion && version == operation.IfVersion) {
				delete(versions, operation.Key)
				recordCount = max(recordCount, 1) - 1
			}
		case exists:
			versions[operation.Key] = unknownVersion
		case canCreateRecord(*operation):
			if recordCount >= limit {
				return true, nil
			}
			versions[operation.Key] = unknownVersion
			recordCount++
		}
	}
	return false, nil
}

// CountLeadingAbsentRecords returns the number of operations before the first whose record source holds.
func (w *Write) CountLeadingAbsentRecords(source *store.Store) (count int, _ error) {
	versions, err := w.readVersions(source)
	for ; err == nil && count < len(w.operations); count++ {
		if _, exists := versions[w.operations[count].Key]; exists {
			break
		}
	}
	return count, err
}

// MarkDeferredCreates gives errDeferredCreate to the deferred operations of w whose records source lacks.
// Those after a deferred delete keep their order, because it may make room for them.
func (w *Write) MarkDeferredCreates(source *store.Store, result *Result) {
	first := slices.IndexFunc(result.Errors, func(failure OperationError) bool { return failure.Error == errDeferred })
	if first < 0 {
		return
	}
	versions, err := w.readVersions(source)
	if err != nil {
		return // The marks only save time.
	}
	for i := first; i < len(result.Errors); i++ {
		operation := &w.operations[result.Errors[i].Index]
		if operation.Kind == record.Delete {
			return
		}
		if _, exists := versions[operation.Key]; !exists {
			result.Errors[i].Error = errDeferredCreate
		}
	}
}

func canCreateRecord(operation record.Operation) bool {
	return operation.Kind == record.Put || operation.Upsert
}

// readVersions returns the version of each record that w names and source holds.
func (w *Write) readVersions(source *store.Store) (map[record.Key]uint64, error) {
	keys := make([]record.Key, len(w.operations))
	for i := range w.operations {
		keys[i] = w.operations[i].Key
	}
	versions := map[record.Key]uint64{}
	err := source.WithView(func(view *store.View) error {
		view.Prefetch(keys, nil)
		for _, key := range keys {
			encoded, err := view.GetRecord(key)
			if err != nil {
				return err
			}
			if encoded == nil {
				continue
			}
			stored, err := record.DecodeRecord(encoded)
			if err != nil {
				return err
			}
			versions[key] = stored.Version
		}
		return nil
	})
	return versions, err
}
