package checker

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// Snapshot is a backup's copy of an inclusive hash range within one shard. It must
// be the state of that range at one moment from Start to End.
type Snapshot struct {
	Start, End          time.Duration
	FirstHash, LastHash uint64
	Records             []Record
	// DeletedIDs are the absent records that have a source version.
	DeletedIDs []Record `json:",omitempty"`
}

// HashID returns the hash that assigns id to a shard.
func HashID(id string) uint64 {
	digest := sha256.Sum256([]byte(id))
	return binary.BigEndian.Uint64(digest[:])
}

// Contains reports whether id is in the snapshot's range.
func (s *Snapshot) Contains(id string) bool { return s.containsHash(HashID(id)) }

func (s *Snapshot) containsHash(hash uint64) bool { return s.FirstHash <= hash && hash <= s.LastHash }

// ReadSnapshot reads from firstHash to the end of its shard, and records the snapshot
// if it is complete. It asks getClient for the client of each later page, and
// for another if that one has no connection.
func (c *Client) ReadSnapshot(ctx context.Context, firstHash uint64, getClient func() *Client) {
	opening := &lagboundv1.ReadBackupRequest{FirstHash: firstHash}
	response, call := invoke(ctx, c, c.Service.ReadBackup, opening)
	// A node of release 0.5.0 refuses RecordFormat.
	if call.Code == InvalidArgument {
		opening.RecordFormat = lagboundv1.RecordFormat
		response, call = invoke(ctx, c, c.Service.ReadBackup, opening)
	}
	snapshot := Snapshot{Start: call.Start, End: call.End, FirstHash: firstHash, LastHash: response.GetLastHash()}
	for response.GetNextCursor() != "" {
		request := &lagboundv1.ReadBackupRequest{Cursor: response.NextCursor, RecordFormat: opening.RecordFormat}
		for isPending := true; isPending; isPending = call.Code == NotSent && ctx.Err() == nil {
			next := getClient()
			response, call = invoke(ctx, next, next.Service.ReadBackup, request)
		}
		for _, message := range response.GetRecords() {
			if message.Deleted {
				snapshot.DeletedIDs = append(snapshot.DeletedIDs, decodeRecord(message))
			} else {
				snapshot.Records = append(snapshot.Records, decodeRecord(message))
			}
		}
	}
	if call.Code == "" {
		c.recorder.RecordSnapshot(snapshot)
	}
}

// RecordSnapshot notes a complete snapshot.
func (r *Recorder) RecordSnapshot(snapshot Snapshot) {
	r.update(func(h *History) { h.Snapshots = append(h.Snapshots, snapshot) })
}

// checkSnapshot intersects the intervals in which each id can have had its state
// in the snapshot. It also adds that state to the id's snapshotReads.
func (a *analysis) checkSnapshot(snapshot *Snapshot) {
	records := map[string]*Record{}
	listed := slices.Concat(snapshot.Records, snapshot.DeletedIDs)
	for i, record := range listed {
		if records[record.ID] != nil || a.keys[record.ID] == nil || !snapshot.Contains(record.ID) {
			a.report(Backup, "the snapshot of %s has %s twice, outside its range, or without a write",
				snapshot.Start, formatJSON(record))
		}
		records[record.ID] = &listed[i]
	}
	earliest, latest, earliestID, latestID := snapshot.Start, snapshot.End, "", ""
	for _, key := range a.sortedKeys {
		if !snapshot.containsHash(key.hash) {
			continue
		}
		record := records[key.id]
		if record == nil {
			record = &Record{ID: key.id}
		}
		observation := newObservation(Call{Start: snapshot.Start, End: snapshot.End}, record)
		observation.isFromBackup, key.snapshotReads = true, append(key.snapshotReads, observation)
		start, end := key.findInterval(record, snapshot.Start, snapshot.End)
		if start > earliest {
			earliest, earliestID = start, key.id
		}
		if end < latest {
			latest, latestID = end, key.id
		}
	}
	if earliest > latest {
		a.report(Backup,
			"the snapshot of [%s, %s] from hash %d is no single moment: id %q requires at least %s and id %q at most %s",
			snapshot.Start, snapshot.End, snapshot.FirstHash, earliestID, earliest, latestID, latest)
	}
}

// findInterval returns bounds of the times from start to end at which the id can have
// had record's content. first is above last if there is no such time.
func (t *timeline) findInterval(record *Record, start, end time.Duration) (first, last time.Duration) {
	first = never
	for _, candidate := range t.versions {
		for _, state := range candidate.states {
			stateEnd := min(state.end, candidate.supersededAt)
			if state.exists == (record.Version != 0) && state.content == record.Content && state.start <= end && stateEnd >= start {
				first, last = min(first, state.start), max(last, stateEnd)
			}
		}
	}
	return first, last
}
