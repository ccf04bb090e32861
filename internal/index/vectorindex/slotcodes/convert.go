package slotcodes

import "github.com/lagbound/lagbound/internal/base/vector/shortcode"

// MinShortDimensions is the length from which 4-bit codes save about 100 bytes a slot.
const MinShortDimensions = 256

// PrepareConversion lets ConvertSlot take the slots from Format.ShortLimit up to end, or returns memory.ErrExhausted.
func (t *Table) PrepareConversion(end int) (err error) {
	if t.short == nil {
		if t.short, err = shortcode.NewTable(t.budget, t.metric, t.dimensions, t.maxSlots); err != nil {
			return err
		}
	}
	if err = t.short.Grow(end); err != nil && t.shortLimit.Load() == 0 {
		t.short.Close()
		t.short = nil
	}
	return err
}

// ConvertSlot computes the 4-bit code of slot, which readers see after CommitConversion. Calls may overlap.
func (e *Encoder) ConvertSlot(slot uint32, surroundings Surroundings) {
	t := e.table
	e.setPoint(&e.point, &Code{int8Code: t.int8Codes.GetCode(slot), hash: t.int8Codes.ComputeSlotHash(slot)})
	e.encodePoint(slot, surroundings)
}

// CommitConversion raises Format.ShortLimit, and releases the int8 codes below it. A reader that overlaps it may see
// a zero vector in their place, so exact reads must be excluded.
func (t *Table) CommitConversion(shortLimit uint32) {
	if t.shortLimit.Store(shortLimit); shortLimit == AllSlots {
		t.int8Codes.Shrink(0)
	} else {
		t.int8Codes.DiscardPrefix(int(shortLimit))
	}
}
