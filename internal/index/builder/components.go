package builder

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/builder/scheduler"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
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

// startsBackfill reports whether the index lacks one of definitions that needs a backfill.
func (r *run) startsBackfill(definitions []component.Definition) bool {
	present := r.index.ListComponentIDs()
	return slices.ContainsFunc(definitions, func(d component.Definition) bool {
		return !slices.Contains(present, d.ID) && r.index.NeedsBackfill(d)
	})
}

func (r *run) listCompleteComponents() []component.ID {
	pending := r.index.ListPendingIDs()
	return slices.DeleteFunc(r.index.ListComponentIDs(), func(id component.ID) bool { return slices.Contains(pending, id) })
}

// selectCompleteComponents returns those of definitions that the index has, and that need no backfill.
func (r *run) selectCompleteComponents(definitions []component.Definition) []component.Definition {
	complete := r.listCompleteComponents()
	return slices.DeleteFunc(slices.Clone(definitions), func(d component.Definition) bool {
		return !slices.Contains(complete, d.ID)
	})
}

func (r *run) setComponents(definitions []component.Definition) error {
	if slices.Equal(listIDs(definitions), slices.Sorted(slices.Values(r.index.ListComponentIDs()))) {
		return nil
	}
	// Verify must learn of a change before the index has it.
	r.updateFieldStatus(func(status *FieldStatus) {
		status.HasPendingComponents, status.lacksOnlyUnusedIndexes = true, false
		status.componentChangeCount++
	})
	return r.writeWithRemedies(scheduler.DropCache, scheduler.DropCache, func() error {
		return r.index.SetComponents(definitions)
	})
}

// restartComponent releases the memory of a component, and starts its backfill.
func (r *run) restartComponent(id component.ID) error {
	schema, present := r.backfill.schema, r.index.ListComponentIDs()
	err := r.setComponents(slices.DeleteFunc(slices.Clone(r.builder.config.Index.GetDefinitions(schema)),
		func(d component.Definition) bool { return d.ID == id || !slices.Contains(present, d.ID) }))
	if err != nil {
		return err
	}
	return r.indexFields(schema)
}

// CountVectors returns the number of distinct values of each embedding whose index is complete, by name.
func (b *Builder) CountVectors() map[string]int {
	counts := map[string]int{}
	for embedding := range b.GetSchema().AllEmbeddings {
		if current, err := b.GetIndex(); err == nil {
			if count, err := current.CountVectors(embedding.PartID); err == nil {
				counts[embedding.Name] = count
			}
		}
	}
	return counts
}

// ListRecallStats returns the result of the audits of each embedding whose index is complete, by name.
func (b *Builder) ListRecallStats() map[string]vectorindex.RecallStats {
	return collectByEmbedding(b, (*vectorindex.Index).GetRecallStats)
}

// ListShortCodeShares is like ListRecallStats, for the share of 4-bit codes.
func (b *Builder) ListShortCodeShares() map[string]float64 {
	return collectByEmbedding(b, (*vectorindex.Index).GetShortCodeShare)
}

func collectByEmbedding[T any](b *Builder, getValue func(*vectorindex.Index) T) map[string]T {
	values := map[string]T{}
	for embedding := range b.GetSchema().AllEmbeddings {
		if current, err := b.GetIndex(); err == nil {
			_ = current.UseVectors(record.ComponentID(embedding.PartID), func(vectors *vectorindex.Index) error {
				values[embedding.Name] = getValue(vectors)
				return nil
			})
		}
	}
	return values
}
