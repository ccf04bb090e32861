package index

import (
	"context"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

// EditPosition is a moment in the history of one index.
type EditPosition = rowtable.EditPosition

// Edits is the result of ListEdits.
type Edits struct {
	// Keys is sorted, and has no duplicates. rowtable.EditLogCapacity bounds its length.
	Keys []record.Key
	// End follows the last of the edits.
	End EditPosition
	// IsComplete is false if the start is a position of another index, or the log has lost the edits that follow it.
	// Keys is then empty.
	IsComplete bool
}

// GetEditPosition returns the present moment.
func (x *Index) GetEditPosition() (EditPosition, error) { return x.rows.GetEditPosition() }

// ListEdits returns the rows that are in scope, and that were edited after start.
func (x *Index) ListEdits(ctx context.Context, scope Scope, start EditPosition) (edits Edits, _ error) {
	position, err := x.GetEditPosition()
	if err != nil || position == start || position.LogID != start.LogID {
		return Edits{End: position, IsComplete: position == start}, err
	}
	scope.Boosts = nil
	// Further edits may precede the read.
	maxKeyCount := int(min(position.EditCount-start.EditCount+rowtable.EditLogCapacity/4, rowtable.EditLogCapacity))
	scratchBytes := scope.EstimateScratchBytes() + 4*rowtable.EditLogCapacity + maxKeyCount*record.KeySize
	reader, err := x.rows.OpenReader(ctx, &scope, scratchBytes)
	if err != nil {
		return edits, err
	}
	defer reader.Close()
	err = reader.Begin(scope, func() error {
		var editedRows []uint32
		hasAllEdits := reader.ConsumeEditsSince(start, func(rows []uint32) {
			slices.Sort(rows)
			editedRows = slices.Compact(rows)
		})
		if edits.IsComplete = hasAllEdits && len(editedRows) <= maxKeyCount; edits.IsComplete {
			for _, row := range editedRows {
				edits.Keys = append(edits.Keys, x.table.GetKey(row))
			}
		}
		edits.End = reader.GetEditPosition()
		return nil
	})
	slices.SortFunc(edits.Keys, record.Key.Compare)
	return edits, err
}
