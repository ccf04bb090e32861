package transfer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

const (
	sampleIDCount = 16
	// version1UnsavedRowCount is how many rows with distinct ids may have followed a checkpoint of version 1.
	version1UnsavedRowCount = 201_000
)

var importCheckpointFormat = safefile.Format{Name: "import-checkpoint", Version: 3, OldestVersion: 1}

// importState is the content of a checkpoint.
type importState struct {
	// RunID prefixes the idempotency keys, so that a repeated batch is not applied twice.
	RunID         string    `json:"run_id"`
	InputIdentity string    `json:"input_identity"`
	Finished      inputMark `json:"finished"`
	RejectedCount int64     `json:"rejected_count"`
	SkippedCount  int64     `json:"skipped_count,omitempty"`
	// SampleIDs are recently imported ids, by which a resumed run recognizes the cluster.
	SampleIDs []string `json:"sample_ids"`
	// ClusterID is that of the cluster to which rows were sent, and EmbeddingSerials has the serial number of each
	// embedding of which they had a value. Releases before 0.7.0 saved neither.
	ClusterID        string            `json:"cluster_id,omitempty"`
	EmbeddingSerials map[string]uint32 `json:"embedding_serials,omitempty"`

	// Sent holds the batches after Finished that may have had an effect, by the number of rows
	// before each. A batch is saved here before it is sent. It is nil only in version 1.
	Sent map[int64]sentBatch `json:"sent"`
	// The run that wrote a checkpoint of version 1 may have sent the first UnlistedRowCount rows since UnlistedSentAt.
	UnlistedRowCount int64     `json:"unlisted_row_count,omitempty"`
	UnlistedSentAt   time.Time `json:"unlisted_sent_at,omitzero"`
	// IsComplete says that no row follows Finished.
	IsComplete bool `json:"complete"`
	// HasAbandonedRows says that a rejected row may have been applied.
	HasAbandonedRows bool `json:"has_abandoned_rows,omitempty"`
}

// sentBatch is what is known about an unfinished batch.
type sentBatch struct {
	End inputMark `json:"end"`
	// SentAt precedes every attempt whose outcome is unknown.
	SentAt time.Time `json:"sent_at"`
	// Outcomes has one updateOutcome for each update.
	// Before version 3, the rows of an id had one update.
	Outcomes string `json:"outcomes"`
	// RejectionCauses has the cause of each outcomeRejected, by its index in Outcomes.
	RejectionCauses map[int]string `json:"rejection_causes,omitempty"`
	// Round is the last round that may have been sent.
	Round int `json:"round,omitempty"`
	// MayBeTruncated lets a resumed run find another row here. Only release 0.5.0 sent such a row.
	MayBeTruncated bool `json:"may_be_truncated,omitempty"`
}

// listSampleIDs returns the first sampleIDCount distinct ids of updates.
func listSampleIDs(updates []*update) (ids []string) {
	for index := 0; index < len(updates) && len(ids) < sampleIDCount; index++ {
		if id := updates[index].operation.Id; !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// listBoundaries returns the row counts at which the batches of earlier runs start or end.
func (s *importState) listBoundaries() map[int64]bool {
	boundaries := map[int64]bool{s.Finished.RowCount: true}
	for start, sent := range s.Sent {
		boundaries[start], boundaries[sent.End.RowCount] = true, true
	}
	return boundaries
}

func (i *importer) startNewRun() error {
	i.state = importState{RunID: rand.Text(), InputIdentity: i.Input.identity, Sent: map[int64]sentBatch{}}
	i.resumed = importState{}
	return i.saveState()
}

func (i *importer) loadState(ctx context.Context) error {
	found, err := i.checkpoint.loadState(&i.state)
	isSameInput := i.state.InputIdentity == i.Input.identity
	switch {
	case err != nil:
		return err
	case !found || !i.Resume || i.state.IsComplete && !i.state.mayHaveWritten():
		return i.startNewRun()
	// The end of a stream does not show that its job is complete, because the producer may have failed.
	case i.state.IsComplete && !isSameInput && i.state.InputIdentity != "":
		return i.startNewRun()
	case !isSameInput:
		return fmt.Errorf("%w: the input has changed from %s to %s",
			ErrNotResumable, cmp.Or(i.state.InputIdentity, "a stream"), cmp.Or(i.Input.identity, "a stream"))
	case i.state.Sent == nil:
		info, err := os.Stat(i.checkpoint.path)
		if err != nil {
			return err
		}
		i.state.Sent = map[int64]sentBatch{}
		i.state.UnlistedRowCount, i.state.UnlistedSentAt = i.state.Finished.RowCount+version1UnsavedRowCount, info.ModTime()
	}
	i.resumed = i.state
	return i.checkSameCluster(ctx)
}

func (s *importState) mayHaveWritten() bool {
	return s.Finished.RowCount > s.RejectedCount || len(s.Sent) > 0 || s.HasAbandonedRows
}

// checkSameCluster returns an error if the cluster may lack what earlier runs have imported.
func (i *importer) checkSameCluster(ctx context.Context) error {
	if err := i.state.checkEmbeddings(i.Identity.Embeddings); err != nil || len(i.state.SampleIDs) == 0 {
		return err
	}
	response, err := i.Cluster.Read(ctx, &lagboundv1.ReadRequest{Ids: i.state.SampleIDs})
	hasRecord := func(result *lagboundv1.ReadResult) bool { return result.GetRecord() != nil }
	if err == nil && !slices.ContainsFunc(response.GetRecords(), hasRecord) {
		return fmt.Errorf("%w: this cluster has none of the last imported records, such as %q",
			ErrNotResumable, i.state.SampleIDs[0])
	}
	// A cluster that was restored or recovered may have the records without the imported changes.
	if err == nil && i.state.ClusterID != "" && i.state.ClusterID != i.Identity.ClusterID {
		return fmt.Errorf("%w: the rows were imported into cluster %s, and this is cluster %s",
			ErrNotResumable, i.state.ClusterID, i.Identity.ClusterID)
	}
	return err
}

func (s *importState) checkEmbeddings(current *lagboundv1.BackupEmbeddings) error {
	if name, isDropped := findDroppedEmbedding(s.EmbeddingSerials, current); isDropped {
		return fmt.Errorf("embedding %q was dropped with the values that were imported, so the import %w", name, ErrNotResumable)
	}
	return nil
}

// confirmEmbeddings returns an error if an embedding was dropped after the import had written to it.
func (i *importer) confirmEmbeddings(ctx context.Context) error {
	if i.DryRun || len(i.state.EmbeddingSerials) == 0 {
		return nil
	}
	current, err := i.Identity.fetchNewestEmbeddings(ctx)
	if err != nil {
		return err
	}
	return i.state.checkEmbeddings(current)
}

// recordDestination notes the cluster and the embeddings to which next writes.
func (s *importState) recordDestination(identity *SchemaIdentity, next *batch) {
	s.ClusterID = identity.ClusterID
	for name, serial := range identity.Embeddings.GetSerials() {
		hasValue := func(u *update) bool {
			return len(u.operation.Embeddings[name].GetValues()) > 0 ||
				name == lagboundv1.DefaultEmbeddingName && len(u.operation.Embedding) > 0
		}
		if _, isRecorded := s.EmbeddingSerials[name]; isRecorded || !slices.ContainsFunc(next.updates, hasValue) {
			continue
		}
		if s.EmbeddingSerials == nil {
			s.EmbeddingSerials = map[string]uint32{}
		}
		s.EmbeddingSerials[name] = serial
	}
}

func (i *importer) saveState() error {
	if err := i.checkpoint.saveState(i.state); err != nil {
		return err
	}
	maps.DeleteFunc(i.unsavedIDs, func(_ string, endRowCount int64) bool { return endRowCount <= i.state.Finished.RowCount })
	return nil
}

// saveBeforeSending gives next the outcomes of earlier runs, and saves it as in flight.
func (i *importer) saveBeforeSending(ctx context.Context, next *batch) error {
	if err := i.state.restoreOutcomes(next); err != nil {
		return err
	}
	if isKeyExpired(next.sentAt) {
		if err := resolveUnknown(ctx, i.Cluster, i.Schema, next.updates, i.UncertainPolicy); err != nil {
			return err
		}
	}
	_, isListed := i.state.Sent[next.countEarlierRows()]
	if next.selectRound(); isListed && !slices.ContainsFunc(next.updates, (*update).isUnknown) {
		next.round++
	}
	i.state.recordDestination(&i.Identity, next)
	i.state.IsComplete = false
	return i.saveRound(next)
}

// saveRound saves the current round of b as in flight.
func (i *importer) saveRound(b *batch) error {
	if !slices.ContainsFunc(b.updates, (*update).isUnknown) {
		b.sentAt = readWallClock()
	}
	i.state.recordOutcomes(b, true)
	return i.saveState()
}

// restoreOutcomes tells next what earlier runs did with it.
func (s *importState) restoreOutcomes(next *batch) error {
	sent, isListed := s.Sent[next.countEarlierRows()]
	switch {
	case !isListed && next.countEarlierRows() < s.UnlistedRowCount:
		sent.SentAt, sent.Outcomes = s.UnlistedSentAt, strings.Repeat(string(outcomeUnknown), len(next.updates))
	case sent.MayBeTruncated && !bytes.Equal(sent.End.Digest, next.end.Digest):
		return nil
	case isListed && !bytes.Equal(sent.End.Digest, next.end.Digest):
		return newChangedRowsError(next.end.RowCount)
	case isListed && len(sent.Outcomes) != len(next.updates):
		return fmt.Errorf("%w: a release before 0.7.0 combined the rows of an id after row %d, so resume with that release",
			ErrNotResumable, next.countEarlierRows())
	}
	for index := range len(sent.Outcomes) {
		restored := next.updates[index]
		restored.outcome, restored.rejectionCause = updateOutcome(sent.Outcomes[index]), sent.RejectionCauses[index]
		restored.isKeyIndexUnknown = restored.isUnknown() && restored.payloadMembers != ""
	}
	next.sentAt, next.round = sent.SentAt, sent.Round
	return nil
}

// recordOutcomes lists b in s.Sent. With isInFlight, every update of its round may be applied at any time.
func (s *importState) recordOutcomes(b *batch, isInFlight bool) {
	outcomes, causes, hasEffect := make([]byte, len(b.updates)), map[int]string{}, b.round > 0
	for index, listed := range b.updates {
		outcome := listed.outcome
		if outcome == outcomeApplied && len(s.SampleIDs) < sampleIDCount && !slices.Contains(s.SampleIDs, listed.operation.Id) {
			s.SampleIDs = append(s.SampleIDs, listed.operation.Id)
		}
		if outcome == outcomeRejected {
			causes[index] = listed.rejectionCause
		}
		if isInFlight && listed.isInRound && outcome == outcomeNotApplied {
			outcome = outcomeUnknown
		}
		outcomes[index], hasEffect = byte(outcome), hasEffect || outcome != outcomeNotApplied
	}
	if hasEffect {
		s.Sent[b.countEarlierRows()] = sentBatch{
			End: b.end, SentAt: b.sentAt, Outcomes: string(outcomes), RejectionCauses: causes, Round: b.round,
		}
	} else {
		delete(s.Sent, b.countEarlierRows())
	}
}

func newChangedRowsError(rowCount int64) error {
	return fmt.Errorf("%w: the first %d rows differ from those that were imported, "+
		"or the schema, --mode or other flags do", ErrNotResumable, rowCount)
}
