package statemachine

import (
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// CountCreates counts the puts and upserts whose record source does not hold now.
func (w *Write) CountCreates(source *store.Store) (createCount uint64, err error) {
	var keys []record.Key
	for i := range w.operations {
		if operation := &w.operations[i]; operation.Kind == record.Put || operation.Upsert {
			keys = append(keys, operation.Key)
		}
	}
	err = source.WithView(func(view *store.View) error {
		view.Prefetch(keys, store.Parts{})
		for _, key := range keys {
			stored, err := view.GetRecord(key)
			if err != nil {
				return err
			}
			if stored == nil {
				createCount++
			}
		}
		return nil
	})
	return createCount, err
}
