package statemachine

import (
	"cmp"
	"slices"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

// partValue is the value of a part without a fixed slot. An empty value stands for an absent part.
type partValue struct {
	id    record.PartID
	value []byte
}

// partValues is in ascending order of ID.
type partValues []partValue

func (p partValues) findPart(id record.PartID) (index int, exists bool) {
	return slices.BinarySearchFunc(p, id, func(part partValue, id record.PartID) int { return cmp.Compare(part.id, id) })
}

func (p *partValues) setPart(id record.PartID, value []byte) {
	if index, exists := p.findPart(id); exists {
		(*p)[index].value = value
	} else {
		*p = slices.Insert(*p, index, partValue{id, value})
	}
}

// loadPatchedText sets the text of the row of operation, if operation changes some text fields and keeps the others.
// No other operation reads a part.
func (t *transaction) loadPatchedText(operation *record.Operation) error {
	if _, hasText := operation.Parts.Get(record.TextPart); !hasText || !operation.KeepsFields() {
		return nil
	}
	target := t.getRow(operation.Key)
	if target.text == nil && target.record.HasPart(record.TextPart) {
		text, err := t.getView().GetPart(operation.Key, record.TextPart)
		if err != nil {
			return err
		}
		target.text = slices.Clone(text)
		t.partBytes += len(text)
	}
	t.entryFieldBytes += len(target.text)
	return nil
}

// computeChangedParts returns the store.Change.Parts of a put or a patch of target.
func computeChangedParts(operation *record.Operation, target *row) (changed record.Parts) {
	if len(operation.Parts)+len(target.record.Parts) == 0 || operation.Kind == record.Delete {
		return nil
	}
	textPatch, hasText := operation.Parts.Get(record.TextPart)
	if !hasText && (operation.KeepsFields() || !target.record.HasPart(record.TextPart)) {
		return slices.Clip(operation.Parts)
	}
	var base record.Fields
	if operation.KeepsFields() {
		base = target.text
	}
	text := make(record.Fields, 0, len(base)+len(textPatch)).AppendPatched(base, textPatch)
	if len(text) > 0 || target.record.HasPart(record.TextPart) {
		changed = changed.Append(record.TextPart, text)
	}
	for id, value := range operation.Parts.All() {
		if id > record.TextPart {
			changed = changed.Append(id, value)
		}
	}
	return changed
}

// listPartIDs returns the parts that a record with stored has after the change.
func listPartIDs(buffer []record.PartID, stored, changed record.Parts) []record.PartID {
	for id := range stored.All() {
		if _, isChanged := changed.Get(id); !isChanged {
			buffer = append(buffer, id)
		}
	}
	for id, value := range changed.All() {
		if len(value) > 0 {
			buffer = append(buffer, id)
		}
	}
	slices.Sort(buffer)
	return buffer
}

// checkPartLimits enforces the limits that a patch can exceed only together with the stored record.
func checkPartLimits(operation *record.Operation, target *row, changed record.Parts) *apierror.Error {
	if len(changed) == 0 {
		return nil
	}
	if byteCount := record.CountTextBytes(changed.GetText()); byteCount > record.MaxTextBytes {
		return apierror.New(apierror.InvalidArgument,
			"the patched text fields of record %q would have %d bytes, above the limit of %d",
			operation.ID, byteCount, record.MaxTextBytes)
	}
	var buffer [record.MaxPartCount]record.PartID
	if count := len(listPartIDs(buffer[:0], target.record.Parts, changed)); count > record.MaxPartCount {
		return apierror.New(apierror.InvalidArgument, "record %q would have %d parts, above the limit of %d",
			operation.ID, count, record.MaxPartCount)
	}
	return nil
}

// setParts applies the result of computeChangedParts to target, which retains it.
func (t *transaction) setParts(target *row, changed record.Parts) {
	if len(changed) == 0 {
		return
	}
	t.partBytes += cap(changed)
	for id, value := range changed.All() {
		if target.changedParts.setPart(id, value); id == record.TextPart {
			if target.text, target.record.TextVersion = value, 0; len(value) > 0 {
				target.record.TextVersion = target.record.Version
			}
		}
	}
	var buffer [record.MaxPartCount]record.PartID
	var listed record.Parts
	for _, id := range listPartIDs(buffer[:0], target.record.Parts, changed) {
		listed = listed.Append(id, nil)
	}
	target.record.Parts = listed
}

// removeParts keeps a later put in the same transaction from inheriting the parts of a deleted record.
func (r *row) removeParts() {
	r.setEmbedding(nil)
	r.setPayload(nil)
	for id := range r.record.Parts.All() {
		r.changedParts.setPart(id, nil)
	}
	r.text = nil
}
