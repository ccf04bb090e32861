package statemachine

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// ErrOmittedEmbedding refuses a put that would remove an embedding without clear_embedding.
var ErrOmittedEmbedding = apierror.New(apierror.InvalidArgument,
	"the put has no embedding, so it would erase the stored one, which reads omit by default: send the embedding, "+
		"keep it with a patch, or remove it with clear_embedding (--clear-embeddings in an import)")

// outcome is the result of an operation that succeeded.
type outcome struct {
	version uint64
	found   bool
	// isSkipped says that the operation's source version was not above the stored one. version is then the record's, or 0.
	isSkipped bool
	// incremented holds the new values of the fields in Operation.Increments.
	incremented record.Fields
}

func (o *outcome) hasSucceeded() bool { return o.version != 0 || o.isSkipped }

func (o *outcome) hasDetail() bool { return o.isSkipped || len(o.incremented) > 0 }

// prepareOperation loads all that applyOperation reads.
func (t *transaction) prepareOperation(operation *record.Operation) error {
	if err := t.accessRow(operation.Key); err != nil {
		return err
	}
	if err := t.loadSourceVersion(operation); err != nil {
		return err
	}
	return t.loadPatchedText(operation)
}

func (t *transaction) applyOperation(operation *record.Operation) (outcome, *apierror.Error) {
	target := t.getRow(operation.Key)
	if operation.SourceVersion != 0 && operation.SourceVersion <= target.sourceVersion {
		return outcome{version: target.record.Version, found: target.exists, isSkipped: true}, nil
	}
	if failure := checkCondition(operation, target); failure != nil {
		return outcome{}, failure
	}
	if t.state.EmbeddingDrop.Dropped.IsInOperation(operation) {
		return outcome{}, errDroppedEmbedding
	} else if len(operation.Parts) > 0 {
		t.removeDroppedEmbeddings(target) // They must not count toward record.MaxPartCount.
	}
	if operation.ProtectEmbedding && target.record.HasPart(operation.ProtectedPart) {
		return outcome{}, ErrOmittedEmbedding
	}
	if failure := t.checkCapacity(operation, target); failure != nil {
		return outcome{}, failure
	}
	incremented, failure := t.computeIncremented(operation, target)
	if failure != nil {
		return outcome{}, failure
	}
	fields := t.computeFields(operation, target, incremented)
	if len(fields) > record.MaxFieldsBytes {
		t.arena = t.arena[:len(t.arena)-len(fields)]
		return outcome{}, apierror.New(apierror.InvalidArgument,
			"the patched fields of record %q would have %d bytes, above the limit of %d",
			operation.ID, len(fields), record.MaxFieldsBytes)
	}
	changedParts := computeChangedParts(operation, target)
	if failure := checkPartLimits(operation, target, changedParts); failure != nil {
		return outcome{}, failure
	}
	if failure := t.checkRewrittenText(operation, target, changedParts.GetText()); failure != nil {
		return outcome{}, failure
	}
	t.advanceVersion()
	applied := outcome{version: t.state.Version, found: target.exists, incremented: incremented}
	switch {
	case operation.Kind != record.Delete:
		t.updateRow(target, operation, fields, changedParts)
	case target.exists:
		t.deleteRow(target, cmp.Or(operation.SourceVersion, target.sourceVersion))
	default:
		t.writeMarker(target.key, operation.ID, operation.SourceVersion)
	}
	return applied, nil
}

func checkCondition(operation *record.Operation, target *row) *apierror.Error {
	switch {
	case operation.Kind == record.Patch && !operation.Upsert && !target.exists:
		return apierror.New(apierror.NotFound, "record %q does not exist", operation.ID)
	case !operation.HasIfVersion || operation.IfVersion == target.record.Version:
		return nil
	case target.exists:
		return apierror.New(apierror.VersionConflict, "if_version is %d, but record %q has version %d",
			operation.IfVersion, operation.ID, target.record.Version)
	default:
		return apierror.New(apierror.VersionConflict, "if_version is %d, but record %q does not exist",
			operation.IfVersion, operation.ID)
	}
}

// NewDiskFullError returns the error of an operation for which a shard has no disk space.
func NewDiskFullError(shardID uint64) *apierror.Error {
	return apierror.New(apierror.CapacityExceeded,
		"the disks of shard %d are full; delete records, or add disk space or nodes", shardID)
}

func (t *transaction) checkCapacity(operation *record.Operation, target *row) *apierror.Error {
	switch {
	// A delete marker for an absent record takes space, and frees none.
	case t.header.DiskFull && (operation.Kind != record.Delete || !target.exists && operation.SourceVersion != 0):
		return NewDiskFullError(t.state.ID)
	case operation.Kind == record.Delete:
		return nil
	case !target.exists && t.state.RecordCount >= t.header.RecordLimit:
		return apierror.New(apierror.CapacityExceeded,
			"shard %d holds %d records, and --memory-limit leaves room for %d; delete records or add nodes",
			t.state.ID, t.state.RecordCount, t.header.RecordLimit)
	case t.header.KeywordsFull && addsKeyword(operation.Fields, target.record.Fields):
		return apierror.New(apierror.CapacityExceeded,
			"shard %d has too little memory for the keyword values of this request; send fewer operations, delete records, "+
				"raise --memory-limit or add nodes", t.state.ID)
	case t.header.KeywordsFull && record.CountTextBytes(operation.Parts.GetText()) > 0:
		return apierror.New(apierror.CapacityExceeded, "shard %d has too little memory for the text of this request; "+
			"send fewer operations, delete records, raise --memory-limit or add nodes", t.state.ID)
	default:
		return nil
	}
}

// checkRewrittenText covers the text that a patch keeps. The index puts the whole text into a new segment, where it may
// take more memory than it did. The limits allow for that unless a node is overcommitted.
func (t *transaction) checkRewrittenText(operation *record.Operation, target *row, text record.Fields) *apierror.Error {
	if !t.header.IsOvercommitted || !operation.KeepsFields() || record.CountTextBytes(text) == 0 ||
		bytes.Equal(text, target.text) {
		return nil
	}
	return apierror.New(apierror.CapacityExceeded, "shard %d has too little memory to index the remaining text of record %q "+
		"again; delete records, drop an index, raise --memory-limit or add nodes", t.state.ID, operation.ID)
}

func addsKeyword(requested, current record.Fields) bool {
	for id, value := range requested.All() {
		for keyword := range value.Keywords() {
			if !current.Get(id).ContainsKeyword(keyword) {
				return true
			}
		}
	}
	return false
}

// computeFields returns the fields of target after operation, from the end of the arena.
func (t *transaction) computeFields(operation *record.Operation, target *row, incremented record.Fields) record.Fields {
	var base record.Fields
	if operation.KeepsFields() {
		base = target.record.Fields
	}
	patch := operation.Fields
	if len(patch) == 0 {
		patch = incremented
	} else if len(incremented) > 0 {
		base = make(record.Fields, 0, len(base)+len(incremented)).AppendPatched(base, incremented)
	}
	start := len(t.arena)
	if size := len(base) + len(patch); start+size > cap(t.arena) {
		// Earlier rows keep every smaller arena alive, so it grows in few steps.
		t.arena = slices.Grow(t.arena, start+size)
	}
	t.arena = record.Fields(t.arena).AppendPatched(base, patch)
	return t.arena[start:]
}

// updateRow applies a put or a patch, which results in fields and changes parts.
func (t *transaction) updateRow(target *row, operation *record.Operation, fields record.Fields, parts record.Parts) {
	isPut, isCreated := operation.Kind == record.Put, !target.exists
	if isCreated {
		t.state.RecordCount++
	}
	t.addRemovalWeight(target.record.Fields, fields)
	stored := &target.record
	stored.Fields, stored.ID, stored.Version = fields, operation.ID, t.state.Version
	target.exists, target.recordChanged = true, true
	if isPut || operation.ClearPayload || len(operation.Payload) > 0 {
		target.setPayload(operation.Payload)
	}
	if stored.SourceVersion = cmp.Or(operation.SourceVersion, target.sourceVersion); stored.SourceVersion != 0 {
		t.enableSourceVersions()
	}
	t.setParts(target, parts)
	change := store.Change{Key: target.key, ID: stored.ID, Version: stored.Version, Fields: stored.Fields, Parts: parts}
	change.SourceVersion, change.Created = stored.SourceVersion, isCreated
	change.KeepsText = stored.TextVersion != 0 && stored.TextVersion != stored.Version
	if isPut || operation.ClearEmbedding || len(operation.Embedding) > 0 {
		target.setEmbedding(operation.Embedding)
		change.EmbeddingChanged, change.Embedding = true, operation.Embedding
	}
	t.logChange(&change)
}

// deleteRow leaves a marker with sourceVersion, unless that is 0.
func (t *transaction) deleteRow(target *row, sourceVersion uint64) {
	t.state.RecordCount--
	t.addRemovalWeight(target.record.Fields, nil)
	t.logChange(&store.Change{
		Key: target.key, ID: target.record.ID, Version: t.state.Version, Deleted: true, SourceVersion: sourceVersion,
	})
	t.writeMarker(target.key, target.record.ID, sourceVersion)
	target.removeParts()
	target.record, target.exists, target.recordChanged = record.Record{}, false, true
}

// addRemovalWeight counts the lists that the index must remove, which the leader cannot know when it admits a command.
func (t *transaction) addRemovalWeight(previous, current record.Fields) {
	for id, value := range previous.All() {
		if value.Type == record.KeywordList && !bytes.Equal(value.Keyword, current.Get(id).Keyword) {
			t.state.Weight += admission.ComputeListWeight(value.CountElements())
		}
	}
}

func (t *transaction) logChange(change *store.Change) {
	t.advanceSequence()
	change.Sequence, change.CommittedAtMicros, change.JobID = t.state.Sequence, t.header.UnixMicros, t.jobID
	if t.header.Version < Version5 {
		change.Origin = store.Origin{}
	}
	t.changes.Append(change)
}

func (r *row) setEmbedding(embedding record.Embedding) {
	r.embeddingChanged = r.embeddingChanged || r.record.HasEmbedding || len(embedding) > 0
	r.embedding, r.record.HasEmbedding = embedding, len(embedding) > 0
}

func (r *row) setPayload(payload []byte) {
	isLarge := len(payload) > store.MaxInlinePayloadBytes
	r.payloadChanged = r.payloadChanged || isLarge || store.HasSeparatedPayload(&r.record)
	if r.payload, r.record.Payload = nil, payload; isLarge {
		r.payload, r.record.Payload = payload, store.SeparatedPayload
	}
}
