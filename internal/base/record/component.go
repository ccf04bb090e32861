package record

import "slices"

// ComponentID identifies one index of a part, in the schema, in checkpoints and in reads. It is never reused for
// other parameters. That of an embedding equals its PartID.
type ComponentID uint32

// NewComponentID returns the ID with serialNumber among those that index a part of the given kind.
func NewComponentID(serialNumber uint32, kind PartKind) ComponentID {
	return ComponentID(NewPartID(serialNumber, kind))
}

// CompleteComponent records that the nodes have filled one of BuildingComponents, so that reads may use it.
func (s *Schema) CompleteComponent(id ComponentID) {
	s.BuildingComponents = slices.DeleteFunc(slices.Clone(s.BuildingComponents),
		func(other ComponentID) bool { return other == id })
	s.completeTextIndex(id)
}

// IsBuilding reports whether the nodes are filling the index of a field or a component.
func (s *Schema) IsBuilding() bool { return s.Building != 0 || len(s.BuildingComponents) > 0 }
