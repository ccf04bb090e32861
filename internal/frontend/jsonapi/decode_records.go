package jsonapi

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	putKind   = lagboundv1.OperationKind_OPERATION_KIND_PUT
	patchKind = lagboundv1.OperationKind_OPERATION_KIND_PATCH
)

var (
	putKeys       = []string{"fields", "embedding", "embeddings", "payload", "if_version", "clear_embedding", "source_version"}
	patchKeys     = slices.Concat(putKeys, []string{"upsert", "replace_fields", "increment"})
	operationKeys = slices.Concat([]string{"op", "id"}, patchKeys)
	recordKeys    = []string{
		"id", "version", "fields", "embedding", "embeddings", "payload", "distance", "score", "source_version", "deleted",
	}

	operationKinds = map[string]lagboundv1.OperationKind{
		"put": putKind, "patch": patchKind, "delete": lagboundv1.OperationKind_OPERATION_KIND_DELETE,
	}
)

// readRecord is the inverse of AppendRecord. Every key is optional.
func (d *decoder) readRecord(result *lagboundv1.Record) error {
	change := change{Operation: &lagboundv1.Operation{Op: putKind}}
	err := d.readOptions(recordKeys, func(key string) (err error) {
		switch key {
		case "version":
			result.Version, err = readUnsigned[uint64](d)
		case "score":
			result.Score, err = d.readOptionalFloat64()
		case "source_version":
			result.SourceVersion, err = readUnsigned[uint64](d)
		case "deleted":
			result.Deleted, err = d.readBool()
		case "distance":
			result.Distance, err = d.readDistance()
		default:
			err = d.readChangeValue(key, &change)
		}
		return err
	})
	if err != nil {
		return err
	}
	err = change.resolveNulls()
	result.Id, result.Fields, result.Embedding, result.Payload = change.Id, change.Fields, change.Embedding, change.Payload
	result.Embeddings = change.Embeddings
	return err
}

func (d *decoder) readDistance() (*float32, error) {
	text, err := d.readRaw('0', "a number")
	if err != nil {
		return nil, err
	}
	distance, err := strconv.ParseFloat(string(text), 32)
	if err != nil {
		return nil, d.newError(" is %s, outside the float32 range", truncateText(text))
	}
	return new(float32(distance)), nil
}

// DecodePutRequest decodes the body of a put. The caller sets the id and the
// idempotency key.
func DecodePutRequest(input Input) (*lagboundv1.PutRequest, error) {
	input.isRequired = true // A forgotten body must not erase the record's contents.
	operation, err := decodeChange(input, putKind, putKeys)
	if err != nil {
		return nil, err
	}
	return &lagboundv1.PutRequest{
		Fields: operation.Fields, Embedding: operation.Embedding, Payload: operation.Payload, IfVersion: operation.IfVersion,
		Embeddings: operation.Embeddings, ClearEmbedding: operation.ClearEmbedding, SourceVersion: operation.SourceVersion,
	}, nil
}

// DecodePatchRequest decodes the body of a patch, in which null clears a value.
// The caller sets the id and the idempotency key.
func DecodePatchRequest(input Input) (*lagboundv1.PatchRequest, error) {
	operation, err := decodeChange(input, patchKind, patchKeys)
	if err != nil {
		return nil, err
	}
	return &lagboundv1.PatchRequest{
		Fields: operation.Fields, Embedding: operation.Embedding, Payload: operation.Payload, IfVersion: operation.IfVersion,
		Embeddings: operation.Embeddings, ClearEmbedding: operation.ClearEmbedding, ClearPayload: operation.ClearPayload,
		Upsert: operation.Upsert, ReplaceFields: operation.ReplaceFields,
		SourceVersion: operation.SourceVersion, Increment: operation.Increment,
	}, nil
}

// change is an operation whose nulls are unresolved, since "op" may come last.
type change struct {
	*lagboundv1.Operation
	hasNullFields, hasNullEmbedding, hasNullEmbeddings bool
	// contentKey is one of the present keys that a delete forbids, and disabledKey one that a put cannot disable.
	contentKey, disabledKey string
}

func decodeChange(input Input, kind lagboundv1.OperationKind, keys []string) (*lagboundv1.Operation, error) {
	return decode(input, func(d *decoder, operation *lagboundv1.Operation) error {
		operation.Op = kind
		change := change{Operation: operation}
		if err := d.readObject(keys, func(key string) error { return d.readChangeValue(key, &change) }); err != nil {
			return err
		}
		return change.resolveNulls()
	})
}

func (d *decoder) readChangeValue(key string, change *change) error {
	if key == "fields" || key == "embedding" || key == "embeddings" || key == "payload" || key == "clear_embedding" {
		change.contentKey = key
	}
	isNull, err := d.skipNull()
	switch {
	case isNull && (key == "if_version" || key == "source_version"):
		err = d.newError(" is null, expected an integer: omit the key for an unconditional write")
	case isNull && key == "embeddings":
		change.hasNullEmbeddings = true
	case isNull:
		change.hasNullEmbedding = change.hasNullEmbedding || key == "embedding"
		change.ClearPayload = change.ClearPayload || key == "payload"
		change.hasNullFields = change.hasNullFields || key == "fields"
	case key == "op":
		change.Op, err = readEnum(d, operationKinds, "put, patch or delete")
	case key == "id":
		change.Id, err = d.readString()
	case key == "fields":
		change.Fields, err = readFieldMap(d, (*decoder).readNullableValue)
	case key == "embedding":
		change.Embedding, err = d.readEmbedding()
	case key == "embeddings":
		change.Embeddings, err = readFieldMap(d, (*decoder).readNullableEmbedding)
	case key == "payload":
		change.Payload, err = d.readPayload()
	case key == "clear_embedding":
		change.ClearEmbedding, err = d.readBool()
	case key == "upsert":
		change.Upsert, err = d.readBool()
	case key == "replace_fields":
		change.ReplaceFields, err = d.readBool()
	case key == "increment":
		change.Increment, err = readFieldMap(d, (*decoder).readAmount)
	case key == "source_version":
		change.SourceVersion, err = readOptionalUnsigned[uint64](d)
	case key == "if_version":
		change.IfVersion, err = readOptionalUnsigned[uint64](d)
	}
	if !isNull && (key == "upsert" && !change.Upsert || key == "replace_fields" && !change.ReplaceFields) {
		change.disabledKey = key
	}
	return err
}

func (d *decoder) readAmount() (int64, error) {
	if err := d.charge(valueHeapBytes); err != nil {
		return 0, err
	}
	text, err := d.readRaw('0', "an integer")
	if err != nil {
		return 0, err
	}
	amount, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		return 0, d.newError(" is %s, expected an integer in the int64 range", truncateText(text))
	}
	return amount, nil
}

func readEnum[T any](d *decoder, values map[string]T, expected string) (value T, err error) {
	text, err := d.readText()
	if err != nil {
		return value, err
	}
	value, exists := values[string(text)]
	if !exists {
		return value, d.newError(" is %q, expected %s", truncateText(text), expected)
	}
	return value, nil
}

func (d *decoder) readNullableValue() (*lagboundv1.Value, error) {
	isNull, err := d.skipNull()
	switch {
	case err != nil:
		return nil, err
	case isNull:
		return &lagboundv1.Value{}, d.charge(valueHeapBytes)
	case d.tokens.PeekKind() == '[':
		return d.readKeywordList()
	default:
		return d.readValueOrPoint()
	}
}

// resolveNulls makes null mean "absent" in a put, and refuses the keys that the operation would ignore.
func (c *change) resolveNulls() error {
	switch {
	case c.Op == lagboundv1.OperationKind_OPERATION_KIND_DELETE && c.contentKey != "":
		return apierror.New(apierror.InvalidArgument, "op is delete with %s, expected only id, if_version and source_version",
			c.contentKey)
	case c.Op == putKind && c.disabledKey != "":
		return apierror.New(apierror.InvalidArgument, "op is put with %s false, expected patch", c.disabledKey)
	}
	c.ClearEmbedding = c.ClearEmbedding || c.hasNullEmbedding && (c.Op == patchKind || c.CarriesNamedEmbedding())
	switch {
	case c.Op != patchKind:
		c.ClearPayload = false
		if !c.Fields[lagboundv1.PartialKey].GetBool() {
			maps.DeleteFunc(c.Fields, func(_ string, value *lagboundv1.Value) bool { return value.GetKind() == nil })
		}
	case c.hasNullFields:
		return apierror.New(apierror.InvalidArgument,
			"fields is null in a patch, expected an object that sets each field to clear to null")
	case c.hasNullEmbeddings:
		return apierror.New(apierror.InvalidArgument,
			"embeddings is null in a patch, expected an object that sets each embedding to clear to null")
	}
	return nil
}

// OperationErrors maps the index of each invalid operation of a write to its error.
type OperationErrors map[int]*apierror.Error

// Apply puts the errors into response, in place of the service's less specific ones.
func (e OperationErrors) Apply(response *lagboundv1.WriteResponse) {
	for index, result := range response.GetResults() {
		if err := e[index]; err != nil {
			result.Error = err.ToProto()
		}
	}
}

// DecodeWriteRequest decodes a batch. An operation that is well-formed JSON but
// invalid keeps only its id, so the service refuses it and the later operations
// on that id. Its error is in the returned OperationErrors.
func DecodeWriteRequest(input Input) (*lagboundv1.WriteRequest, OperationErrors, error) {
	operationErrors := OperationErrors{}
	request, err := decode(input, func(d *decoder, request *lagboundv1.WriteRequest) error {
		d.skipsLongValues = true
		return d.readObject([]string{"operations", "elastic"}, func(key string) (err error) {
			if key == "elastic" {
				request.Elastic, err = d.readBool()
				return err
			}
			return d.readArray(record.MaxBatchSize, func() error {
				operation, err := d.readOperation(len(request.Operations))
				if err != nil {
					operationErrors[len(request.Operations)] = apierror.From(err, apierror.InvalidArgument)
					operation = &lagboundv1.Operation{Id: operation.Id}
				}
				request.Operations = append(request.Operations, operation)
				return d.fatalError
			})
		})
	})
	return request, operationErrors, err
}

// readOperation reads to the end of an operation even if it is invalid, since
// the id may follow the invalid member. It returns the first error.
func (d *decoder) readOperation(index int) (*lagboundv1.Operation, error) {
	change := change{Operation: &lagboundv1.Operation{}}
	if err := d.charge(operationHeapBytes); err != nil {
		return change.Operation, err
	}
	depth := d.tokens.StackDepth()
	var seen uint
	var firstError error
	err := d.readContainer('{', func() error {
		if firstError != nil {
			return d.readOnlyID(&change)
		}
		key, err := d.readKey(operationKeys, &seen)
		if err == nil {
			firstError = d.readChangeValue(key, &change)
			return d.skipTo(depth + 1)
		}
		firstError = err
		return d.skipValue()
	})
	switch {
	case d.skipTo(depth) != nil || err != nil:
		return change.Operation, cmp.Or(d.fatalError, err)
	case firstError != nil:
		return change.Operation, firstError
	case change.Op == lagboundv1.OperationKind_OPERATION_KIND_UNSPECIFIED:
		return change.Operation, apierror.New(apierror.InvalidArgument,
			"operations[%d].op is missing, expected put, patch or delete", index)
	}
	return change.Operation, change.resolveNulls()
}

// readOnlyID skips one member of an invalid operation, unless it is the first id.
func (d *decoder) readOnlyID(change *change) error {
	key, err := d.readText()
	if err == nil && string(key) == "id" && change.Id == "" && d.tokens.PeekKind() == '"' {
		change.Id, err = d.readString()
		return err
	}
	return d.skipValue()
}
