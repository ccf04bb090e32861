package index

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
)

// DefaultEmbeddingID is the component that indexes record.EmbeddingPart.
const DefaultEmbeddingID component.ID = 0

// ErrNoComponent reports a read of a component that the index does not have, or whose backfill is incomplete.
var ErrNoComponent = errors.New("an index component is being built on this node, or was dropped")

// ListComponents returns the components that schema calls for. A new kind of index is registered here.
func ListComponents(schema *record.Schema) (definitions []component.Definition) {
	for embedding := range schema.AllEmbeddings {
		definitions = append(definitions, newEmbeddingDefinition(embedding))
	}
	return appendTextDefinitions(definitions, schema)
}

func newEmbeddingDefinition(embedding record.EmbeddingSpec) component.Definition {
	return component.Definition{ID: component.ID(embedding.PartID), PartID: embedding.PartID, Kind: vectorindex.Kind{
		Dimensions: embedding.Dimensions, Metric: embedding.Metric, ElementType: embedding.PartID.GetElementType(),
	}}
}

// member is a component within an index.
type member struct {
	component.Definition
	component.Component
	// firstSequence is that of the first checkpoint that began after the component was added.
	firstSequence uint32
	batch         component.Batch
	// isPending is set from the addition to an index with rows until CompleteBackfill.
	isPending atomic.Bool
	// A dropped member accepts no new user, and follows the writes until userCount is 0.
	isDropped atomic.Bool
	userCount atomic.Int32
}

// use calls read, and keeps the member open meanwhile. It reports false if the member is dropped.
func (m *member) use(read func()) bool {
	m.userCount.Add(1)
	defer m.userCount.Add(-1)
	if m.isDropped.Load() {
		return false
	}
	read()
	return true
}

func getDirectoryName(id component.ID) string { return fmt.Sprintf("component-%d", id) }

// listMembers includes the dropped members that are still open. The result never changes.
func (x *Index) listMembers() []*member { return *x.members.Load() }

func (x *Index) listCurrentMembers() []*member {
	return slices.DeleteFunc(slices.Clone(x.listMembers()), func(m *member) bool { return m.isDropped.Load() })
}

// iterateStructures yields the columns, and then the members.
func (x *Index) iterateStructures(yield func(component.Structure) bool) {
	if !yield(fieldColumns{x}) {
		return
	}
	for _, m := range x.listMembers() {
		if !yield(m.Component) {
			return
		}
	}
}

// ListComponentIDs returns the components that are not dropped.
func (x *Index) ListComponentIDs() (ids []component.ID) {
	for _, m := range x.listCurrentMembers() {
		ids = append(ids, m.ID)
	}
	return ids
}

// ListPendingIDs returns those of ListComponentIDs that UseComponent refuses until CompleteBackfill.
func (x *Index) ListPendingIDs() (ids []component.ID) {
	for _, m := range x.listCurrentMembers() {
		if m.isPending.Load() {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// CompleteBackfill reports that every row has its parts in the pending components. It is a writer method.
func (x *Index) CompleteBackfill() {
	for _, m := range x.listMembers() {
		m.isPending.Store(false)
	}
}

// SelectIndexedPart reports whether a component indexes the part id. The caller omits the other parts from its changes.
func (x *Index) SelectIndexedPart(id record.PartID) bool {
	x.notePart(id)
	return slices.ContainsFunc(x.listMembers(), func(m *member) bool { return m.PartID == id })
}

// notePart raises newestEmbedding. Any goroutine may call it.
func (x *Index) notePart(id record.PartID) {
	for id.IsEmbedding() {
		if newest := x.newestEmbedding.Load(); uint32(id) <= newest || x.newestEmbedding.CompareAndSwap(newest, uint32(id)) {
			return
		}
	}
}

// NeedsBackfill reports whether a component is pending, or would be once added. The IDs of embeddings only rise, so
// no row has a value of one that is newer than all that the index has seen.
func (x *Index) NeedsBackfill(definition component.Definition) bool {
	for _, m := range x.listCurrentMembers() {
		if m.ID == definition.ID {
			return m.isPending.Load()
		}
	}
	isUnseen := definition.PartID.IsEmbedding() && uint32(definition.PartID) > x.newestEmbedding.Load()
	return definition.IsBuilding || x.table.GetRowCount() > 0 && !isUnseen
}

// IsPartPending reports whether a pending component indexes the part id.
func (x *Index) IsPartPending(id record.PartID) bool {
	return slices.ContainsFunc(x.listMembers(), func(m *member) bool { return m.PartID == id && m.isPending.Load() })
}

// UseComponent calls read with a component, which stays up to date until read returns, even if it is dropped.
// read must access its memory through a rowtable.Reader or under the lock, because Close does not wait otherwise.
func (x *Index) UseComponent(id component.ID, read func(component.Component) error) (err error) {
	for _, m := range x.listMembers() {
		if m.ID == id && !m.isPending.Load() && m.use(func() { err = read(m.Component) }) {
			return err
		}
	}
	return fmt.Errorf("%w: %d", ErrNoComponent, id)
}

// SetComponents drops the components that definitions omits, and then adds the missing ones. No row has a value in
// a new component until Apply or FillRows supplies it, so it is pending if NeedsBackfill says so.
// After an error, some are not added.
func (x *Index) SetComponents(definitions []component.Definition) error {
	for _, m := range x.listMembers() {
		if !slices.ContainsFunc(definitions, func(d component.Definition) bool { return d.ID == m.ID }) {
			m.isDropped.Store(true)
		}
	}
	if _, err := x.closeDroppedMembers(); err != nil {
		return err
	}
	for _, definition := range definitions {
		if slices.Contains(x.ListComponentIDs(), definition.ID) {
			continue
		}
		if err := x.addMember(definition); err != nil {
			return fmt.Errorf("add index component %d: %w", definition.ID, err)
		}
	}
	return nil
}

func (x *Index) addMember(definition component.Definition) error {
	isPending := x.NeedsBackfill(definition)
	x.notePart(definition.PartID)
	opened, err := definition.Kind.Open(component.Environment{
		Rows: x.rows, Budget: x.config.Budget, MaxRows: x.maxRows, Meters: &x.meters,
		GetMemoryModel: x.getMemoryModel, DirectoryName: getDirectoryName(definition.ID), VersionGate: x.config.VersionGate,
		PostponesConversion: x.config.PostponesConversion,
	})
	if err != nil {
		return err
	}
	err = x.rows.RunExclusive(func() error {
		if err := opened.GrowRows(x.table.GetRowLimit()); err != nil {
			return err
		}
		opened.SetWorkerPool(x.GetWorkerPool())
		if holder, ok := opened.(component.TagHolder); ok {
			holder.SetTagColumns(fieldindex.ListTagColumns(x.table.GetFields()))
		}
		added := &member{Definition: definition, Component: opened, firstSequence: x.checkpointSequence + 1}
		added.isPending.Store(isPending)
		x.members.Store(new(append(slices.Clone(x.listMembers()), added)))
		return nil
	})
	if err != nil {
		opened.Close()
	}
	return err
}

// closeDroppedMembers frees the dropped members that have no user, and reports whether there were any.
func (x *Index) closeDroppedMembers() (hasWorked bool, err error) {
	for _, m := range x.listMembers() {
		if !m.isDropped.Load() || m.userCount.Load() > 0 {
			continue
		}
		x.saved.pending.releaseMember(m)
		err := x.rows.RunExclusive(func() error {
			x.members.Store(new(slices.DeleteFunc(slices.Clone(x.listMembers()), func(other *member) bool { return other == m })))
			x.sweptCount.Store(0)
			return nil
		})
		if err != nil {
			return hasWorked, err
		}
		m.Close()
		hasWorked = true
	}
	return hasWorked, nil
}

// iterateTagHolders yields the members that keep tags.
func (x *Index) iterateTagHolders(yield func(component.TagHolder) bool) {
	for _, m := range x.listMembers() {
		if holder, ok := m.Component.(component.TagHolder); ok && !yield(holder) {
			return
		}
	}
}
