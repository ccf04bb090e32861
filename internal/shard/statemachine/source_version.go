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

// loadSourceVersion sets the sourceVersion of the row of operation. A marker may expire between
// two entries of a transaction, so it must precede each operation.
func (t *transaction) loadSourceVersion(operation *record.Operation) (err error) {
	target := t.getRow(operation.Key)
	if target.sourceVersion = target.record.SourceVersion; !target.exists && len(t.state.Markers.Generations) > 0 {
		target.sourceVersion, err = t.readMarker(operation.Key, operation.SourceVersion)
	}
	return err
}

// readMarker returns the source version of the unexpired delete marker of key, or 0. Whether it finds one below
// minSourceVersion differs among replicas, so that must not matter to the caller.
func (t *transaction) readMarker(key record.Key, minSourceVersion uint64) (_ uint64, err error) {
	mayBeStored := t.config.Store.MayHaveMarker(key, minSourceVersion)
	for _, generation := range slices.Backward(t.state.Markers.Generations) {
		value := t.results[resultKey{generation.Generation, key}]
		if value == nil && mayBeStored {
			if value, err = t.getView().GetResults(generation.Generation, key); err != nil {
				return 0, err
			}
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
	generation, encoded := t.state.RecordMarker(id, sourceVersion)
	t.bufferResults(resultKey{generation, key}, encoded)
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
