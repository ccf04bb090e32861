package builder

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/builder/scheduler"
	"github.com/lagbound/lagbound/internal/index/component"
)

func listIDs(definitions []component.Definition) (ids []component.ID) {
	for _, definition := range definitions {
		ids = append(ids, definition.ID)
	}
	slices.Sort(ids)
	return ids
}

func (r *run) hasSameComponents(a, b *record.Schema) bool {
	config := &r.builder.config.Index
	return slices.Equal(listIDs(config.GetDefinitions(a)), listIDs(config.GetDefinitions(b)))
}

func (r *run) lacksAnyComponent(definitions []component.Definition) bool {
	present := r.index.ListComponentIDs()
	return slices.ContainsFunc(definitions, func(d component.Definition) bool { return !slices.Contains(present, d.ID) })
}

// selectCompleteComponents returns those of definitions that the index has, and that need no backfill.
func (r *run) selectCompleteComponents(definitions []component.Definition) []component.Definition {
	present, pending := r.index.ListComponentIDs(), r.index.ListPendingIDs()
	return slices.DeleteFunc(slices.Clone(definitions), func(d component.Definition) bool {
		return !slices.Contains(present, d.ID) || slices.Contains(pending, d.ID)
	})
}

func (r *run) setComponents(definitions []component.Definition) error {
	if slices.Equal(listIDs(definitions), slices.Sorted(slices.Values(r.index.ListComponentIDs()))) {
		return nil
	}
	// Verify must learn of a change before the index has it.
	r.updateFieldStatus(func(status *FieldStatus) {
		status.HasPendingComponents = true
		status.componentChangeCount++
	})
	return r.writeWithRemedies(scheduler.DropCache, scheduler.DropCache, func() error {
		return r.index.SetComponents(definitions)
	})
}
