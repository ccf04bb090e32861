package jsonapi

import (
	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// DecodeReadBackupRequest decodes the body that opens or reads a snapshot.
func DecodeReadBackupRequest(input Input) (*lagboundv1.ReadBackupRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.ReadBackupRequest) error {
		return d.readOptions([]string{"first_hash", "cursor", "record_format"}, func(key string) (err error) {
			switch key {
			case "cursor":
				request.Cursor, err = d.readString()
			case "first_hash":
				request.FirstHash, err = readUnsigned[uint64](d)
			case "record_format":
				request.RecordFormat, err = readUnsigned[uint32](d)
			}
			return err
		})
	})
}

// DecodeBeginRestoreRequest decodes the body that begins a restore.
func DecodeBeginRestoreRequest(input Input) (*lagboundv1.BeginRestoreRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.BeginRestoreRequest) error {
		return d.readOptions([]string{"backup_id", "schema", "max_version"}, func(key string) (err error) {
			switch key {
			case "backup_id":
				request.BackupId, err = d.readString()
			case "schema":
				request.Schema = &lagboundv1.Schema{}
				err = d.readSchema(request.Schema)
			case "max_version":
				request.MaxVersion, err = readUnsigned[uint64](d)
			}
			return err
		})
	})
}

// DecodeRestoreRecordsRequest decodes a batch of restored records.
func DecodeRestoreRecordsRequest(input Input) (*lagboundv1.RestoreRecordsRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.RestoreRecordsRequest) error {
		return d.readOptions([]string{"backup_id", "records"}, func(key string) (err error) {
			if key == "backup_id" {
				request.BackupId, err = d.readString()
				return err
			}
			request.Records, err = d.readRecords()
			return err
		})
	})
}

// DecodeFinishRestoreRequest decodes the body that finishes a restore.
func DecodeFinishRestoreRequest(input Input) (*lagboundv1.FinishRestoreRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.FinishRestoreRequest) error {
		return d.readOptions([]string{"backup_id", "record_count"}, func(key string) (err error) {
			if key == "backup_id" {
				request.BackupId, err = d.readString()
			} else {
				request.RecordCount, err = readUnsigned[uint64](d)
			}
			return err
		})
	})
}

// DecodeAbortRestoreRequest decodes the body that aborts a restore.
func DecodeAbortRestoreRequest(input Input) (*lagboundv1.AbortRestoreRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.AbortRestoreRequest) error {
		// A null if_empty is an error, since taking it as false would delete records.
		return d.readObject([]string{"backup_id", "if_empty"}, func(key string) (err error) {
			if key == "backup_id" {
				request.BackupId, err = d.readString()
			} else {
				request.IfEmpty, err = d.readBool()
			}
			return err
		})
	})
}

// encodeBackupPage leaves the object open.
func (e *encoder) encodeBackupPage(page *lagboundv1.ReadBackupResponse) {
	encodeList(e, `{"records":`, page.GetRecords(), AppendRecord)
	e.buffer = appendString(append(e.buffer, `,"next_cursor":`...), page.GetNextCursor())
	e.buffer = appendUint64(append(e.buffer, `,"last_hash":`...), page.GetLastHash())
	e.buffer = appendUint64(append(e.buffer, `,"max_version":`...), page.GetMaxVersion())
	if page.GetEmbeddings() != nil {
		e.buffer = appendMessage(append(e.buffer, `,"embeddings":`...), page.Embeddings.ProtoReflect())
	}
}
