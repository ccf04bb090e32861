package builder

import "github.com/lagbound/lagbound/internal/index"

// ApplyToIndex applies changes that are not in the store, as the index's only writer.
func (b *Builder) ApplyToIndex(changes []index.Change) error {
	r := b.run.Load()
	return r.takeTurn(func() error { return r.index.Apply(changes) })
}
