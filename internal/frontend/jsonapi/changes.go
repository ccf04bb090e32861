package jsonapi

import (
	"strconv"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

var readChangesKeys = []string{"cursor", "limit", "wait_ms", "with_embedding", "with_payload", "partition", "with_existing"}

// DecodeReadChangesRequest decodes the body that reads the change feed.
func DecodeReadChangesRequest(input Input) (*lagboundv1.ReadChangesRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.ReadChangesRequest) error {
		return d.readObject(readChangesKeys, func(key string) (err error) {
			if isNull, err := d.skipNull(); isNull && err == nil && key == "cursor" {
				return newEmptyCursorError("null")
			} else if isNull {
				return err
			}
			switch key {
			case "cursor":
				if request.Cursor, err = d.readString(); err == nil && request.Cursor == "" {
					return newEmptyCursorError("empty")
				}
			case "limit":
				request.Limit, err = readOptionalUnsigned[uint32](d)
			case "wait_ms":
				request.WaitMs, err = readUnsigned[uint32](d)
			case "with_embedding":
				request.WithEmbedding, err = d.readBool()
			case "with_existing":
				request.WithExisting, err = d.readBool()
			case "partition":
				request.Partition, err = d.readPartition()
			case "with_payload":
				request.WithPayload, err = d.readBool()
			}
			return err
		})
	})
}

// readPartition requires the index, because consumers that omit it would all read the same partition.
func (d *decoder) readPartition() (*lagboundv1.Partition, error) {
	partition, hasIndex := &lagboundv1.Partition{}, false
	err := d.readObject([]string{"index", "count"}, func(key string) (err error) {
		if key == "index" {
			partition.Index, err = readUnsigned[uint32](d)
			hasIndex = true
		} else {
			partition.Count, err = readUnsigned[uint32](d)
		}
		return err
	})
	if err == nil && !hasIndex {
		err = apierror.New(apierror.InvalidArgument, "partition.index is missing, expected 0 to count - 1")
	}
	return partition, err
}

func appendNonEmptyString(buffer []byte, prefix, value string) []byte {
	if value == "" {
		return buffer
	}
	return appendString(append(buffer, prefix...), value)
}

// newEmptyCursorError keeps a consumer that has lost its cursor from skipping changes.
func newEmptyCursorError(value string) error {
	return apierror.New(apierror.InvalidArgument,
		"cursor is %s, expected the cursor of the previous response; omit the key to start at the present", value)
}

// AppendChange appends one entry of the change feed.
func AppendChange(buffer []byte, change *lagboundv1.Change) []byte {
	buffer = AppendRecord(append(buffer, `{"record":`...), change.GetRecord())
	buffer = strconv.AppendBool(append(buffer, `,"deleted":`...), change.GetDeleted())
	buffer = strconv.AppendBool(append(buffer, `,"embedding_changed":`...), change.GetEmbeddingChanged())
	if names := change.GetChangedEmbeddings(); len(names) > 0 {
		buffer = append(buffer, `,"changed_embeddings":[`...)
		for i, name := range names {
			buffer = appendString(appendSeparator(buffer, i), name)
		}
		buffer = append(buffer, ']')
	}
	buffer = appendNonEmptyString(buffer, `,"committed_at":`, change.GetCommittedAt())
	buffer = strconv.AppendBool(append(buffer, `,"created":`...), change.GetCreated())
	buffer = appendNonEmptyString(buffer, `,"purge_id":`, change.GetPurgeId())
	buffer = appendNonEmptyString(buffer, `,"update_id":`, change.GetUpdateId())
	if change.GetExisting() {
		buffer = append(buffer, `,"existing":true`...)
	}
	return append(strconv.AppendBool(append(buffer, `,"superseded":`...), change.GetSuperseded()), '}')
}

// encodeChangePage leaves the object open.
func (e *encoder) encodeChangePage(page *lagboundv1.ReadChangesResponse) {
	encodeList(e, `{"changes":`, page.GetChanges(), AppendChange)
	e.buffer = appendString(append(e.buffer, `,"cursor":`...), page.GetCursor())
	e.encodeMissingShards(page)
}
