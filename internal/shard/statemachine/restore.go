package statemachine

import (
	"encoding/binary"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// Restore creates records with the versions that they have in a backup. It
// leaves existing records alone, so it may be repeated.
type Restore struct {
	// Records, if not nil, holds puts whose IfVersion is the version to store, and a delete for each delete marker.
	Records *Write
	// VersionFloor raises the shard's version, so that later versions are above it.
	VersionFloor uint64
	// Records are refused once the shard's version has reached VersionLimit. A
	// restore ends by raising the version to the limit, so that a delayed copy of
	// one of its commands cannot re-create a record that was deleted afterwards.
	VersionLimit uint64
}

// GetWeight implements Command.
func (r *Restore) GetWeight() uint64 {
	if r.Records == nil {
		return 0
	}
	return r.Records.GetWeight()
}

// HasSingleRecord reports whether r has exactly one record.
func (r *Restore) HasSingleRecord() bool { return r.Records != nil && len(r.Records.operations) == 1 }

// GetSize implements Command.
func (r *Restore) GetSize() int { return len(r.getEncodedRecords()) + 32 }

func (r *Restore) getEncodedRecords() []byte {
	if r.Records == nil {
		return nil
	}
	return r.Records.encoded
}

// NewRestore decodes concatenated puts, which may be empty, and retains them.
func NewRestore(encoded []byte, versionFloor, versionLimit uint64) (restore *Restore, err error) {
	restore = &Restore{VersionFloor: versionFloor, VersionLimit: versionLimit}
	if len(encoded) > 0 {
		restore.Records, err = NewWrite(encoded, nil, nil)
	}
	return restore, err
}

func (r *Restore) getRequiredVersion() uint8 {
	if r.Records == nil {
		return 1
	}
	return r.Records.getRequiredVersion()
}

func (r *Restore) appendTo(buffer []byte) []byte {
	buffer = wire.AppendBytes(append(buffer, restoreKind), r.getEncodedRecords())
	return binary.AppendUvarint(binary.AppendUvarint(buffer, r.VersionFloor), r.VersionLimit)
}

func readRestore(decoder *wire.Decoder) *Restore {
	restore, err := NewRestore(decoder.ReadBytes(), decoder.ReadUvarint(), decoder.ReadUvarint())
	if err != nil {
		decoder.Fail()
	}
	return restore
}

// applyTo stops at the first record that fails, which is the result's only error.
func (r *Restore) applyTo(t *transaction) (Result, error) {
	if r.Records != nil && !t.state.Range.Covers(r.Records.GetRange()) {
		return Result{OutOfRange: true}, nil
	}
	// The markers from before a restore would drop the events that its caller repeats since the backup.
	if r.VersionLimit != 0 && t.state.Version < r.VersionFloor {
		t.clearMarkers()
	}
	t.state.Version = max(t.state.Version, r.VersionFloor)
	if r.Records == nil {
		return Result{}, nil
	}
	if t.state.Version >= r.VersionLimit {
		failure := apierror.New(apierror.InvalidArgument,
			"the restore has finished in shard %d, or an abort or a recovery has ended it there; repeat the restore", t.state.ID)
		return Result{Errors: []OperationError{{Error: failure}}}, nil
	}
	t.prefetchRows(r.Records)
	for i := range r.Records.operations {
		operation := &r.Records.operations[i]
		if err := t.accessRow(operation.Key); err != nil {
			return Result{}, err
		}
		target := t.getRow(operation.Key)
		if target.exists {
			continue
		}
		if failure := t.checkCapacity(operation, target); failure != nil {
			return Result{Errors: []OperationError{{Index: i, Error: failure}}}, nil //nolint:nilerr // A refusal is a result.
		}
		if operation.Kind == record.Delete {
			t.writeMarker(operation.Key, operation.ID, operation.SourceVersion)
			continue
		}
		target.sourceVersion = 0
		// updateRow stores the shard's version.
		maxVersion := max(t.state.Version, operation.IfVersion)
		t.state.Version = operation.IfVersion
		t.updateRow(target, operation, t.computeFields(operation, target, nil), computeChangedParts(operation, target))
		t.state.Version = maxVersion
	}
	return Result{}, nil
}
