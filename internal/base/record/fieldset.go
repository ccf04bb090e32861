package record

// FieldSet is a set of field IDs, which are below MaxFieldCount.
type FieldSet uint64

// NewFieldSet returns the set that contains only id.
func NewFieldSet(id FieldID) FieldSet { return 1 << id }

// Contains reports whether id is in s.
func (s FieldSet) Contains(id FieldID) bool { return s&NewFieldSet(id) != 0 }

// CollectFieldIDs returns the set of the IDs of fields.
func CollectFieldIDs(fields []Field) (set FieldSet) {
	for _, field := range fields {
		set |= NewFieldSet(field.ID)
	}
	return set
}

// GetFieldSet returns the declared fields that f restricts.
func (f Filter) GetFieldSet() (set FieldSet) {
	f.VisitConditions(func(c *Condition) { set |= NewFieldSet(c.Field) })
	return set
}

// GetFieldSet returns the fields that o sorts by.
func (o Order) GetFieldSet() FieldSet {
	if !o.HasField {
		return 0
	}
	set := NewFieldSet(o.Field)
	for _, tieBreaker := range o.TieBreakers {
		set |= NewFieldSet(tieBreaker.Field)
	}
	return set
}

// ListIndexedFields returns the fields whose column is ready or being built. A Text field has none.
func (s *Schema) ListIndexedFields() (fields []Field) {
	for _, field := range s.Fields {
		if !s.Dropped.Contains(field.ID) && field.LogicalType != Text {
			fields = append(fields, field)
		}
	}
	return fields
}
