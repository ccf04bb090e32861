package statemachine

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// DecodeUpdatePatch returns the Purge.Patch in encoded, which it aliases, or nil if that is empty.
func DecodeUpdatePatch(encoded []byte) (*record.Operation, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	decoder := wire.NewDecoder(encoded)
	patch := record.ReadOperation(&decoder)
	if decoder.Finish() != nil || !patch.KeepsFields() {
		return nil, fmt.Errorf("%w: the %d bytes of an update are no patch", wire.ErrMalformed, len(encoded))
	}
	return &patch, nil
}

func readUpdate(decoder *wire.Decoder) *Purge {
	patch := record.ReadOperation(decoder)
	update := readPurge(decoder)
	update.Patch = &patch
	return update
}

func (p *Purge) getRequiredVersion() uint8 {
	if len(p.EarlierActiveIDs) > 0 {
		return Version6
	}
	if p.Patch != nil {
		return Version5
	}
	return 1
}

// getOperation returns what the job does to the record with key, if that matches. It lacks the ID.
func (p *Purge) getOperation(key record.Key) record.Operation {
	operation := record.Operation{Kind: record.Delete}
	if p.Patch != nil {
		operation = *p.Patch
	}
	operation.Key = key
	return operation
}

func (p *Purge) getPatchBytes() int {
	if p.Patch == nil {
		return 0
	}
	return len(p.Patch.Fields) + len(p.Patch.Parts)
}

// patchMatch applies Patch to target and counts that, or returns a shortage, after which the job has to repeat it.
func (p *Purge) patchMatch(t *transaction, target *row, progress *store.Purge) (shortage *apierror.Error, _ error) {
	operation := p.getOperation(target.key)
	operation.ID, target.sourceVersion = target.record.ID, target.record.SourceVersion
	if err := t.loadPatchedText(&operation); err != nil {
		return nil, err
	}
	// Unlike that of a Write, the entry's size does not grow with each copy of the patch.
	t.entryFieldBytes += p.getPatchBytes()
	switch _, failure := t.applyOperation(&operation); {
	case failure == nil:
		progress.DeletedCount++
	case failure.Code == apierror.CapacityExceeded:
		return failure, nil
	default:
		progress.FailedCount++
	}
	return nil, nil
}
