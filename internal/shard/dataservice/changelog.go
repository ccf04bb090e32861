package dataservice

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// loggedChangeBytes is the size of a peerpb.LoggedChange without its byte fields.
const loggedChangeBytes = 224

// maxExaminedChangeCount bounds the duration of a call whose partition has few of the changes.
const maxExaminedChangeCount = 1 << 17

// ChangeLogServer implements peerpb.ChangeLogServer. It keeps no state for a consumer.
type ChangeLogServer struct {
	peerpb.UnimplementedChangeLogServer
	service *Service
}

// NewChangeLogServer returns a server for the replicas of service.
func NewChangeLogServer(service *Service) *ChangeLogServer { return &ChangeLogServer{service: service} }

// ScanChanges implements peerpb.ChangeLogServer.
func (c *ChangeLogServer) ScanChanges(
	ctx context.Context, request *peerpb.ScanChangesRequest,
) (*peerpb.ScanChangesResponse, error) {
	if size := len(request.GetCopiedKey()); size != 0 && size != record.KeySize {
		return nil, newMalformedError("copied_key", fmt.Errorf("%d bytes, expected 0 or %d", size, record.KeySize))
	}
	s, keyRange := c.service, request.GetRange().ToRange()
	replica, refusal := s.findReplica(keyRange)
	if refusal != nil {
		return &peerpb.ScanChangesResponse{Refusal: refusal}, nil
	}
	// Without the barrier, a partitioned replica would report forever that there
	// is no change.
	if _, err := replica.ReadBarrier(ctx); err != nil {
		return &peerpb.ScanChangesResponse{Refusal: s.refuse(keyRange, err)}, nil
	}
	maxBytes := int(min(request.GetMaxBytes(), maxResponseBytes))
	if err := s.config.Requests.TryReserve(int64(maxBytes)); err != nil {
		return &peerpb.ScanChangesResponse{Refusal: s.refuse(keyRange, apierror.NewOverloaded(overloadRetryDelay, "%v", err))}, nil
	}
	defer s.config.Requests.Release(int64(maxBytes))
	scan := changeScan{request: request, maxBytes: maxBytes, response: &peerpb.ScanChangesResponse{}}
	if err := s.config.Store.WithView(func(view *store.View) error {
		return scan.run(view, replica.GetState().ID)
	}); err != nil {
		return &peerpb.ScanChangesResponse{Refusal: s.refuse(keyRange, err)}, nil
	}
	return scan.response, nil
}

// changeScan assembles one response.
type changeScan struct {
	request  *peerpb.ScanChangesRequest
	maxBytes int
	response *peerpb.ScanChangesResponse
	// byteCount sums measureChange over response.
	byteCount int
	// keepsText holds the store.Change.KeepsText of each logged change in response.
	keepsText []bool
}

func measureChange(change *peerpb.LoggedChange) int {
	base := record.Record{Fields: change.Fields, Extensions: record.Extensions{Parts: change.Parts}}
	return loggedChangeBytes + len(change.Id) + len(change.Fields) + len(change.Embedding) + len(change.Payload) +
		len(change.Parts) + base.MeasureMessageOverhead()
}

// getFeedPosition returns what a cursor holds for sequence, whose epoch state must know.
func getFeedPosition(state *store.ShardState, sequence uint64) (feedSequence, epoch uint64) {
	epoch, _ = state.Epochs.FindEpoch(sequence)
	return state.ToFeedSequence(sequence), epoch
}

func (c *changeScan) run(view *store.View, shardID uint64) error {
	// The halves of a split number their changes independently, so the range and
	// the sequence must come from one view.
	state, err := view.GetState(shardID)
	if err != nil {
		return err
	}
	keyRange := c.request.GetRange().ToRange()
	// After the barrier, the replica has applied every split that a recovery has not undone.
	if state != nil && state.Range != keyRange && state.Range.Covers(keyRange) {
		return apierror.New(apierror.CursorExpired, "the cursor follows a split that a recovery has lost")
	}
	if state == nil || state.Range != keyRange {
		return fmt.Errorf("the replica of shard %d was split or removed", shardID)
	}
	response := c.response
	if c.request.AfterSequence == nil {
		response.LastSequence, response.LastEpoch = getFeedPosition(state, state.Sequence)
		return nil
	}
	after, exists := state.FromFeedSequence(c.request.GetAfterSequence())
	if epoch, isKnown := state.Epochs.FindEpoch(after); !exists || !isKnown || epoch != c.request.GetAfterEpoch() {
		return apierror.New(apierror.CursorExpired, "the cursor follows changes that a recovery or a rollback has undone")
	}
	if err := c.scanLog(view, state, after); err != nil {
		return err
	}
	if err := c.readUnloggedParts(view); err != nil {
		return err
	}
	if response.HasMore = response.LastSequence < state.ToFeedSequence(state.Sequence); response.HasMore {
		return nil
	}
	return c.copyRecords(view, state)
}

func (c *changeScan) isFull() bool {
	return len(c.response.Changes) >= int(c.request.GetLimit()) || c.byteCount >= c.maxBytes
}

// getSelectedRange returns the keys of the shard that the consumer reads.
func (c *changeScan) getSelectedRange(state *store.ShardState) record.Range {
	if c.request.Partition == nil {
		return state.Range
	}
	return state.Range.Intersect(c.request.Partition.ToRange())
}

// scanLog adds the selected changes that follow the sequence after.
func (c *changeScan) scanLog(view *store.View, state *store.ShardState, after uint64) error {
	selection, copiedKey := *state, c.request.GetCopiedKey()
	selection.Range, selection.Sequence = c.getSelectedRange(state), min(state.Sequence, after+maxExaminedChangeCount)
	if len(copiedKey) > 0 {
		selection.Range.Last = min(selection.Range.Last, record.Key(copiedKey).Hash())
	}
	last, err := view.ScanChanges(&selection, after, func(change *store.Change) bool {
		if len(copiedKey) == 0 || change.Key.Compare(record.Key(copiedKey)) <= 0 {
			c.addChange(state, change, nil)
			c.keepsText = append(c.keepsText, change.KeepsText)
		}
		return !c.isFull()
	})
	c.response.LastSequence, c.response.LastEpoch = getFeedPosition(state, last)
	if !errors.Is(err, store.ErrChangesMissing) {
		return err
	}
	if last == after {
		return apierror.New(apierror.CursorExpired, "the changes after the cursor are no longer retained")
	}
	return nil // Another replica may have the changes in the gap.
}

func (c *changeScan) addChange(state *store.ShardState, change *store.Change, payload []byte) *peerpb.LoggedChange {
	logged := &peerpb.LoggedChange{
		Id: bytes.Clone(change.ID), Version: change.Version, Payload: bytes.Clone(payload),
		Deleted: change.Deleted, Fields: bytes.Clone(change.Fields), EmbeddingChanged: change.EmbeddingChanged,
		SourceVersion: change.SourceVersion, Created: change.Created, JobId: change.JobID,
		CommittedAtMicros: int64(change.CommittedAtMicros),
	}
	logged.Sequence, logged.Epoch = getFeedPosition(state, change.Sequence)
	if text := change.Parts.GetText(); len(text) > 0 {
		logged.Parts = record.Parts{}.Append(record.TextPart, text)
	}
	if c.request.GetWithEmbedding() {
		logged.Embedding = bytes.Clone(change.Embedding)
	}
	addChangedEmbeddings(logged, change, c.request.GetWithEmbedding())
	c.response.Changes, c.byteCount = append(c.response.Changes, logged), c.byteCount+measureChange(logged)
	return logged
}

// copyRecords fills the page with the records above the copied key, each as the put that would create it. The page must
// end at the last change in view, so that exactly the later changes to these records follow.
func (c *changeScan) copyRecords(view *store.View, state *store.ShardState) error {
	if len(c.request.GetCopiedKey()) == 0 || c.isFull() {
		return nil
	}
	isSelected := func(id record.PartID) bool {
		return id == record.TextPart || id == record.PayloadPart && c.request.GetWithPayload() ||
			id.IsEmbedding() && c.request.GetWithEmbedding()
	}
	err := view.ScanParts(c.getSelectedRange(state), record.Key(c.request.GetCopiedKey()), isSelected,
		func(_ record.Key, stored *record.Record, embedding record.Embedding) (bool, error) {
			if !c.request.GetWithPayload() {
				stored.Payload = nil
			}
			c.addChange(state, &store.Change{
				Sequence: state.Sequence, ID: stored.ID, Version: stored.Version, SourceVersion: stored.SourceVersion,
				Fields: stored.Fields, Parts: stored.Parts, EmbeddingChanged: true, Embedding: embedding,
			}, stored.Payload).Existing = true
			return !c.isFull(), nil
		})
	c.response.EndsCopy = !c.isFull()
	return err
}

// readUnloggedParts adds the payloads and unchanged texts, which only base records hold, and cuts the page
// where that takes it past its size.
func (c *changeScan) readUnloggedParts(view *store.View) error {
	c.byteCount = 0
	for i, change := range c.response.Changes {
		if needsPayload := c.request.GetWithPayload() && !change.Deleted; needsPayload || c.keepsText[i] {
			if err := completeChange(view, change, needsPayload, c.keepsText[i]); err != nil {
				return err
			}
		}
		if c.request.GetWithEmbedding() {
			if err := addDefaultEmbedding(view, change, record.PartID(c.request.GetDefaultEmbeddingPart())); err != nil {
				return err
			}
		}
		if c.byteCount += measureChange(change); c.byteCount >= c.maxBytes {
			c.response.Changes = c.response.Changes[:i+1]
			c.response.LastSequence, c.response.LastEpoch = change.Sequence, change.Epoch
			return nil
		}
	}
	return nil
}

// completeChange marks change as superseded if a later one may have replaced a part that it needs.
func completeChange(view *store.View, change *peerpb.LoggedChange, needsPayload, needsText bool) error {
	encoded, err := view.ReadRecord(record.NewKey(string(change.Id)))
	var stored record.Record
	if encoded != nil {
		stored, err = record.DecodeRecord(encoded)
	}
	hasSamePayload := stored.Version == change.Version
	hasSameText := stored.TextVersion != 0 && stored.TextVersion <= change.Version
	if needsPayload && hasSamePayload {
		change.Payload = bytes.Clone(stored.Payload)
	}
	if needsText && hasSameText {
		change.Parts = append(record.Parts{}.Append(record.TextPart, stored.Parts.GetText()), change.Parts...)
	}
	change.Superseded = needsPayload && !hasSamePayload || needsText && !hasSameText
	return err
}
