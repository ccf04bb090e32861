package slotcodes

import "github.com/lagbound/lagbound/internal/base/vector/shortcode"

// MinShortDimensions is the length from which 4-bit codes save about 100 bytes a slot.
const MinShortDimensions = 256

// releasedBytesPerStep return to the system in a few milliseconds, even in small pages.
const releasedBytesPerStep = 32 << 20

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

// CommitConversion raises Format.ShortLimit. Without KeepInt8Codes, it releases the int8 codes below it. A reader that
// overlaps it may see a zero vector in their place, so exact reads must be excluded.
func (t *Table) CommitConversion(shortLimit uint32) {
	switch previous := t.shortLimit.Swap(shortLimit); {
	case shortLimit == AllSlots:
		t.linksInt8Codes.Store(false)
		t.keptCount.Store(0)
		t.int8Codes.Shrink(0)
	case t.linksInt8Codes.Load() || t.keptCount.Load() > 0:
		t.keptCount.Add(shortLimit - previous)
	default:
		t.int8Codes.DiscardPrefix(int(shortLimit))
	}
}

// KeepInt8Codes precedes the first CommitConversion. The converted slots then keep their int8 codes for link
// distances, because those between codes of two formats make inserts and repairs twice as slow.
func (t *Table) KeepInt8Codes() { t.linksInt8Codes.Store(true) }

// GetKeptBytes returns the memory that ReleaseInt8Codes has yet to release. Any goroutine may call it.
func (t *Table) GetKeptBytes() int64 { return int64(t.keptCount.Load()) * int64(t.GetCodeLength()) }

// ReleaseInt8Codes ends KeepInt8Codes, releases a part of the kept codes, and reports whether there were any.
// A link distance that overlaps it is arbitrary.
func (t *Table) ReleaseInt8Codes() (hasWorked bool) {
	t.linksInt8Codes.Store(false)
	keptCount := t.keptCount.Load()
	if keptCount == 0 {
		return false
	}
	keptCount -= min(keptCount, uint32(releasedBytesPerStep/t.GetCodeLength()))
	t.int8Codes.DiscardPrefix(int(t.shortLimit.Load() - keptCount))
	t.keptCount.Store(keptCount)
	return true
}
