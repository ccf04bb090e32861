package request

import (
	"encoding/binary"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/base/record"
)

// MeasureOperations checks the count and total size of operations, and returns
// an estimate of their encoded size.
func MeasureOperations(operations []*lagboundv1.Operation) (int, error) {
	if err := ValidateBatchSize("operations", len(operations)); err != nil {
		return 0, err
	}
	const headerBytes, fieldBytes = record.KeySize + 8, binary.MaxVarintLen64 + 2
	size, fieldCount := 0, 0
	for _, operation := range operations {
		size += len(operation.GetId()) + 4*len(operation.GetEmbedding()) + len(operation.GetPayload()) +
			lagboundv1.MeasureEmbeddings(operation.GetEmbeddings())
		fieldCount += len(operation.GetFields()) + len(operation.GetIncrement())
	}
	if size > record.MaxRequestBytes {
		return 0, newTooLargeError("operations", size, record.MaxRequestBytes)
	}
	return size + len(operations)*headerBytes + fieldCount*fieldBytes, nil
}

// OperationEncoder validates and encodes operations, reusing its scratch
// buffers. It is not safe for concurrent use.
type OperationEncoder struct {
	id           [record.MaxIDBytes]byte
	keywords     []byte
	fields, text record.Fields
	increments   record.Fields
	parts        record.Parts
	embedding    record.Embedding
	payload      []byte
	// extraFieldsBytes is added to record.MaxFieldsBytes.
	extraFieldsBytes int
}

// OmitsEmbedding reports whether message is a put that has neither an embedding nor clear_embedding.
// It also recognizes the patch to which a client of release 0.5.0 converts a conditional put that keeps the payload.
func OmitsEmbedding(message *lagboundv1.Operation) bool {
	if message.CarriesNamedEmbedding() {
		return false
	}
	if message.GetOp() == lagboundv1.OperationKind_OPERATION_KIND_PUT {
		return len(message.Embedding) == 0 && !message.ClearEmbedding
	}
	return message.GetIfVersion() > 0 && message.Upsert && message.ReplaceFields && message.ClearEmbedding &&
		message.Payload == "" && !message.ClearPayload
}

// Append appends the encoding of message, whose id has the given key, to buffer.
// On an error it returns buffer unchanged.
func (e *OperationEncoder) Append(
	buffer []byte, schema *record.Schema, key record.Key, message *lagboundv1.Operation,
) ([]byte, error) {
	return e.appendVerbatim(buffer, schema, key, message.KeepUnreadParts(), OmitsEmbedding(message))
}

// appendVerbatim is Append for a message in which the markers of unread parts are ordinary values.
func (e *OperationEncoder) appendVerbatim(
	buffer []byte, schema *record.Schema, key record.Key, message *lagboundv1.Operation, protectsEmbedding bool,
) ([]byte, error) {
	if err := ValidateID("id", message.GetId()); err != nil {
		return buffer, err
	}
	if (message.Upsert || message.ReplaceFields) && message.Op != lagboundv1.OperationKind_OPERATION_KIND_PATCH {
		return buffer, newInvalidError("upsert or replace_fields is true, which requires op to be patch")
	}
	operation := record.Operation{
		Key: key, ID: append(e.id[:0], message.Id...), Upsert: message.Upsert, ReplaceFields: message.ReplaceFields,
		HasIfVersion: message.IfVersion != nil, IfVersion: message.GetIfVersion(), ProtectEmbedding: protectsEmbedding,
	}
	operation.SourceVersion = message.GetSourceVersion()
	if message.SourceVersion != nil && (operation.SourceVersion == 0 || operation.SourceVersion > record.MaxSourceVersion) {
		return buffer, newInvalidError("source_version is %d, expected 1 to %d",
			operation.SourceVersion, int64(record.MaxSourceVersion))
	}
	var err error
	if len(message.Increment) > 0 {
		if e.increments, err = appendIncrements(e.increments[:0], schema, message); err != nil {
			return buffer, err
		}
		operation.Increments = e.increments
	}
	switch message.Op {
	case lagboundv1.OperationKind_OPERATION_KIND_PUT:
		operation.Kind = record.Put
		err = e.setContentAndEmbeddings(&operation, schema, message)
	case lagboundv1.OperationKind_OPERATION_KIND_PATCH:
		operation.Kind = record.Patch
		err = e.setContentAndEmbeddings(&operation, schema, message)
	case lagboundv1.OperationKind_OPERATION_KIND_DELETE:
		operation.Kind = record.Delete
		if len(message.Fields) > 0 || len(message.Embedding)+len(message.Embeddings) > 0 || message.Payload != "" {
			err = newInvalidError("op is delete with fields, embedding or payload, expected only id, if_version and source_version")
		}
	default:
		err = newInvalidError("op is missing or unknown (%d), expected put, patch or delete", message.Op)
	}
	if err != nil {
		return buffer, err
	}
	return operation.Append(buffer), nil
}

func (e *OperationEncoder) setContentAndEmbeddings(
	operation *record.Operation, schema *record.Schema, message *lagboundv1.Operation,
) error {
	if err := e.setContent(operation, schema, message); err != nil {
		return err
	}
	return e.setEmbeddings(operation, schema, message)
}

// setContent sets the fields and the payload of a put or a patch. In a
// put, clearing a part is encoded like omitting it.
func (e *OperationEncoder) setContent(
	operation *record.Operation, schema *record.Schema, message *lagboundv1.Operation,
) error {
	isPatch := operation.Kind == record.Patch
	if err := e.encodeFields(schema, message.Fields, isPatch); err != nil {
		return err
	}
	if limit := record.MaxFieldsBytes + e.extraFieldsBytes; len(e.fields) > limit {
		return newTooLargeError("fields", len(e.fields), limit)
	}
	if byteCount := record.CountTextBytes(e.text); byteCount > record.MaxTextBytes {
		return newTooLargeError("the text in fields", byteCount, record.MaxTextBytes)
	}
	if operation.Fields = e.fields; len(e.text) > 0 {
		e.parts = e.parts[:0].Append(record.TextPart, e.text)
		operation.Parts = e.parts
	}
	operation.ClearPayload = isPatch && message.ClearPayload
	if message.Payload == "" {
		return nil
	}
	if len(message.Payload) > record.MaxPayloadBytes {
		return newTooLargeError("payload", len(message.Payload), record.MaxPayloadBytes)
	}
	e.payload = append(e.payload[:0], message.Payload...)
	if err := validatePayload(e.payload); err != nil {
		return err
	}
	switch {
	case isNull(e.payload):
		operation.ClearPayload = isPatch
	case message.ClearPayload:
		return newInvalidError("payload and clear_payload are both set, expected at most one")
	default:
		operation.Payload = e.payload
	}
	return nil
}

func (e *OperationEncoder) encodeFields(schema *record.Schema, values map[string]*lagboundv1.Value, keepNulls bool) error {
	e.fields, e.text = e.fields[:0], e.text[:0]
	remainingCount := len(values)
	if _, isMarked := values[lagboundv1.ReleaseKey]; isMarked {
		remainingCount--
	}
	for i := 0; i < len(schema.Fields) && remainingCount > 0; i++ {
		field := schema.Fields[i]
		message, found := values[field.Name]
		if !found {
			continue
		}
		remainingCount--
		value, err := fieldtype.Get(field).DecodeMessage(message, e.keywords[:0])
		if err != nil {
			return addParameter(err, "fields.%s", field.Name)
		}
		if value.Type == record.KeywordList && cap(value.Keyword) > cap(e.keywords) {
			e.keywords = value.Keyword
		}
		switch {
		case !keepNulls && value.Type == record.Null:
		case field.LogicalType == record.Text:
			e.text = e.text.Append(field.ID, value)
		default:
			e.fields = e.fields.Append(field.ID, value)
		}
	}
	if remainingCount > 0 {
		for name := range values {
			if _, err := findField(schema, "fields", name); err != nil && name != lagboundv1.ReleaseKey {
				return err
			}
		}
	}
	return nil
}
