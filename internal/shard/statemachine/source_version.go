package statemachine

import (
	"cmp"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// DefaultSourceVersionRetention applies until a leader has logged another.
const DefaultSourceVersionRetention = 24 * time.Hour

// readSourceVersion returns the source version of target's record or unexpired delete marker, or 0.
func (t *transaction) readSourceVersion(target *row) (uint64, error) {
	if target.exists {
		return target.record.SourceVersion, nil
	}
	for _, generation := range slices.Backward(t.state.Markers.Generations) {
		value, err := t.readResults(resultKey{generation.Generation, target.key})
		if err != nil {
			return 0, err
		}
		if value == nil {
			continue
		}
		marker, err := store.DecodeDeleteMarker(value)
		if err != nil || t.state.HasExpired(marker.DeletedAtMillis) {
			return 0, err
		}
		return marker.SourceVersion, nil
	}
	return 0, nil
}

// loadSourceVersion sets the sourceVersion of the row of key. A marker may expire between
// two entries of a transaction, so it must precede each operation.
func (t *transaction) loadSourceVersion(key record.Key) (err error) {
	target := t.getRow(key)
	target.sourceVersion, err = t.readSourceVersion(target)
	return err
}

// enableSourceVersions must precede the storing of a source version.
func (t *transaction) enableSourceVersions() {
	if table := &t.state.Markers; !table.HasSourceVersions {
		table.HasSourceVersions = true
		table.RetentionMillis = cmp.Or(t.header.MarkerRetentionMillis, uint64(DefaultSourceVersionRetention.Milliseconds()))
	}
}

// writeMarker makes the absent record called id keep sourceVersion, unless that is 0.
func (t *transaction) writeMarker(key record.Key, id []byte, sourceVersion uint64) {
	if sourceVersion == 0 {
		return
	}
	t.enableSourceVersions()
	encoded := store.DeleteMarker{ID: id, SourceVersion: sourceVersion, DeletedAtMillis: t.state.ClockMillis}.Encode()
	t.bufferResults(resultKey{t.state.RecordMarker(encoded), key}, encoded)
}

// expireMarkers adopts the entry's retention, and drops the generations that are past it.
func (t *transaction) expireMarkers() {
	if table := &t.state.Markers; table.HasSourceVersions {
		table.RetentionMillis = cmp.Or(t.header.MarkerRetentionMillis, table.RetentionMillis)
		t.state.DropExpiredMarkers()
	}
}

// clearMarkers drops all delete markers. No generation's number is reused, so buffered ones become garbage.
func (t *transaction) clearMarkers() { t.state.Markers.Generations = nil }
