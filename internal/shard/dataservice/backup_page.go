package dataservice

import (
	"bytes"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// snapshotPage merges records and delete markers in key order.
type snapshotPage struct {
	records   []*peerpb.StoredRecord
	byteCount int
	// markers are those that are yet to be added.
	markers []store.KeyedMarker
}

// readSnapshotPage returns the records and delete markers in keyRange that follow after.
// The page is empty only if it is the last.
func readSnapshotPage(
	snapshot *store.Snapshot, keyRange record.Range, after record.Key,
) (*peerpb.ReadSnapshotResponse, error) {
	var page snapshotPage
	for {
		var last record.Key
		var err error
		if page.markers, last, err = snapshot.ListMarkers(keyRange, after, record.MaxBatchSize); err != nil {
			return nil, err
		}
		err = snapshot.WithView(func(view *store.View) error {
			return view.ScanParts(keyRange, after, store.SelectAllParts,
				func(key record.Key, stored *record.Record, embedding record.Embedding) (bool, error) {
					return key.Compare(last) <= 0 && page.addRecord(key, stored, embedding), nil
				})
		})
		for len(page.markers) > 0 && !page.isFull() {
			page.addMarker()
		}
		isDone := !page.isFull() && last == keyRange.GetLastKey()
		if isDone || len(page.records) > 0 || err != nil {
			return &peerpb.ReadSnapshotResponse{Records: page.records, Done: isDone}, err
		}
		after = last
	}
}

func (p *snapshotPage) isFull() bool {
	return p.byteCount >= peerpb.SnapshotPageBytes || len(p.records) >= record.MaxBatchSize
}

// addRecord first adds the markers that precede key, and reports whether the page takes more.
func (p *snapshotPage) addRecord(key record.Key, stored *record.Record, embedding record.Embedding) bool {
	for len(p.markers) > 0 && p.markers[0].Key.Compare(key) < 0 {
		if p.addMarker(); p.isFull() {
			return false
		}
	}
	if len(p.markers) > 0 && p.markers[0].Key == key {
		p.markers = p.markers[1:]
	}
	element := &peerpb.StoredRecord{Record: stored.Append(nil), Embedding: bytes.Clone(embedding)}
	p.records = append(p.records, element)
	p.byteCount += len(element.Record) + len(element.Embedding) + stored.MeasureMessageOverhead()
	return !p.isFull()
}

func (p *snapshotPage) addMarker() {
	marker := record.Record{ID: p.markers[0].ID, Extensions: record.Extensions{SourceVersion: p.markers[0].SourceVersion}}
	element := &peerpb.StoredRecord{Record: marker.Append(nil), Deleted: true}
	p.records, p.markers, p.byteCount = append(p.records, element), p.markers[1:], p.byteCount+len(element.Record)
}
