package request

import (
	"cmp"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// maxRenumberingBytes bounds the growth of a record's fields under other field IDs, of which those from
// 32 take one more byte.
const maxRenumberingBytes = record.MaxFieldCount - 32

// RestoredRecord is an encoded put whose IfVersion is the record's version, or the delete of a delete marker.
type RestoredRecord struct {
	Hash    uint64
	Encoded []byte
}

// ParseRestoredRecords validates messages like puts, and returns them in order of hash.
// It raises a version below minVersion to minVersion.
func ParseRestoredRecords(
	schema *record.Schema, messages []*lagboundv1.Record, minVersion, maxVersion uint64, maxBytes int,
) ([]RestoredRecord, error) {
	if err := ValidateBatchSize("records", len(messages)); err != nil {
		return nil, err
	}
	encoder := OperationEncoder{extraFieldsBytes: maxRenumberingBytes}
	records, size := make([]RestoredRecord, len(messages)), 0
	for i, message := range messages {
		if version := message.GetVersion(); version == 0 && !message.GetDeleted() || version > maxVersion {
			return nil, newInvalidError("records[%d].version is %d, expected 1 to %d, the max_version of the restore",
				i, version, maxVersion)
		}
		key, version := record.NewKey(message.Id), max(message.Version, minVersion)
		operation := &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: message.Id, IfVersion: &version,
			Fields: message.Fields, Embedding: message.Embedding, Embeddings: message.Embeddings, Payload: message.Payload,
		}
		if message.SourceVersion != 0 || message.Deleted {
			operation.SourceVersion = &message.SourceVersion
		}
		if message.Deleted {
			operation.Op = lagboundv1.OperationKind_OPERATION_KIND_DELETE
		}
		encoded, err := encoder.appendVerbatim(nil, schema, key, operation, false)
		if err != nil {
			return nil, addParameter(err, "records[%d].", i)
		}
		if size += len(encoded); size > maxBytes {
			return nil, newTooLargeError("records", size, maxBytes)
		}
		records[i] = RestoredRecord{Hash: key.Hash(), Encoded: encoded}
	}
	slices.SortStableFunc(records, func(a, b RestoredRecord) int { return cmp.Compare(a.Hash, b.Hash) })
	return records, nil
}
