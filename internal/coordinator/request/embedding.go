package request

import (
	"cmp"
	"math"
	"slices"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// findEmbedding returns the embedding called name. parameter names it in the error.
func findEmbedding(schema *record.Schema, parameter, name string) (record.EmbeddingSpec, error) {
	if embedding, found := schema.FindEmbedding(name); found {
		return embedding, nil
	}
	var names []string
	for embedding := range schema.AllEmbeddings {
		names = append(names, embedding.Name)
	}
	state := "undeclared"
	if slices.Contains(schema.DroppedEmbeddingNames, name) {
		state = "dropped"
	}
	return record.EmbeddingSpec{}, newSchemaError(apierror.InvalidArgument,
		"%s needs the %s embedding %.64q, expected one of [%s]", parameter, state, name, strings.Join(names, ", "))
}

// validateEmbedding checks the values of a query, or with isStored of a write. The caller names the parameter with
// addParameter. The name may have been dropped and added again, so most errors depend on the schema.
func validateEmbedding(embedding record.EmbeddingSpec, values []float32, isStored bool) error {
	if len(values) != embedding.Dimensions {
		return newSchemaError(apierror.InvalidArgument, " has %d dimensions, expected %d", len(values), embedding.Dimensions)
	}
	findFirstAtLeast := func(limit float64) int {
		return slices.IndexFunc(values, func(value float32) bool { return !(math.Abs(float64(value)) < limit) })
	}
	largest, isRounded := vector.FindLargestMagnitude(values), isStored && embedding.PartID.GetElementType() == vector.Float16
	switch {
	case !(largest <= math.MaxFloat32):
		index := findFirstAtLeast(math.Inf(1))
		return newInvalidError("[%d] is %v, expected a finite float32", index, values[index])
	case isRounded && largest >= vector.Float16Overflow:
		index := findFirstAtLeast(vector.Float16Overflow)
		return newSchemaError(apierror.InvalidArgument,
			"[%d] is %v, which rounds to infinity as float16, expected a magnitude below %d",
			index, values[index], vector.Float16Overflow)
	case embedding.Metric != vector.Cosine:
		return nil
	case largest == 0:
		return newSchemaError(apierror.InvalidArgument, " is a zero vector, expected a non-zero one under the cosine metric")
	case isRounded && largest <= vector.Float16Underflow:
		return newSchemaError(apierror.InvalidArgument,
			" rounds to a zero vector as float16, expected a non-zero one under the cosine metric")
	}
	return nil
}

// parseQueryEmbedding returns the embedding that a search uses, and checks values unless they are empty.
func parseQueryEmbedding(schema *record.Schema, using string, values []float32) (record.EmbeddingSpec, error) {
	parameter := "using"
	if using == "" {
		parameter = "a search without using"
	}
	embedding, err := findEmbedding(schema, parameter, cmp.Or(using, record.DefaultEmbeddingName))
	if err != nil || len(values) == 0 {
		return embedding, err
	}
	if lagboundv1.IsUnreadEmbedding(values) {
		return embedding, newInvalidError(
			"embedding is that of a record that was read without with_embedding: set it, or use like_id")
	}
	if err := validateEmbedding(embedding, values, false); err != nil {
		return embedding, addParameter(err, "embedding")
	}
	return embedding, nil
}

// parseEmbeddingCondition parses the condition under lagboundv1.EmbeddingKey.
func parseEmbeddingCondition(schema *record.Schema, message *lagboundv1.Condition) (record.Condition, error) {
	if message.GetName() == "" || message.Exists == nil {
		return record.Condition{}, newInvalidError(` lacks name or exists, expected both, as in {"name": "image", "exists": false}`)
	}
	if err := checkOperators(message, nameOperator|existsOperator, "an embedding"); err != nil {
		return record.Condition{}, err
	}
	embedding, err := findEmbedding(schema, ".name", message.Name)
	return record.NewEmbeddingCondition(embedding.PartID, message.GetExists()), err
}

// setEmbeddings adds the embeddings of a put or a patch to operation. Its other content must be set.
func (e *OperationEncoder) setEmbeddings(
	operation *record.Operation, schema *record.Schema, message *lagboundv1.Operation,
) error {
	if err := checkEmbeddingNames(schema, message); err != nil {
		return err
	}
	isProtected := operation.ProtectEmbedding
	operation.ProtectEmbedding = false
	for embedding := range schema.AllEmbeddings {
		named, isNamed := message.Embeddings[embedding.Name]
		values, isCleared := named.GetValues(), isNamed && len(named.GetValues()) == 0
		if embedding.Name == record.DefaultEmbeddingName {
			if values, isCleared = message.Embedding, message.ClearEmbedding; isProtected {
				operation.ProtectEmbedding, operation.ProtectedPart = true, embedding.PartID
			}
		} else if lagboundv1.IsUnreadEmbedding(values) {
			continue
		}
		if err := e.setEmbedding(operation, embedding, values, isCleared); err != nil {
			return err
		}
	}
	// A Put removes the EmbeddingPart that it omits.
	if operation.Kind == record.Put && schema.Dimensions > 0 && message.KeepsOmittedEmbedding() {
		operation.Kind, operation.Upsert, operation.ReplaceFields = record.Patch, true, true
		operation.ClearPayload = len(operation.Payload) == 0
	}
	return nil
}

// checkEmbeddingNames accepts clear_embedding without a default embedding, because clients add it to other puts.
func checkEmbeddingNames(schema *record.Schema, message *lagboundv1.Operation) error {
	if len(message.Embedding) > 0 {
		if message.ClearEmbedding {
			return newInvalidError("embedding and clear_embedding are both set, expected at most one")
		}
		if _, err := findEmbedding(schema, "embedding", record.DefaultEmbeddingName); err != nil {
			return err
		}
	}
	for name := range message.Embeddings {
		if name == record.DefaultEmbeddingName {
			return newInvalidError("embeddings has %q, expected that one under the key embedding", name)
		}
		if _, err := findEmbedding(schema, "embeddings", name); err != nil {
			return err
		}
	}
	return nil
}

// setEmbedding must be called in ascending order of PartID.
func (e *OperationEncoder) setEmbedding(
	operation *record.Operation, embedding record.EmbeddingSpec, values []float32, isCleared bool,
) error {
	if len(values) == 0 && !isCleared {
		return nil
	}
	if !isCleared {
		if err := validateEmbedding(embedding, values, true); err != nil && embedding.Name == record.DefaultEmbeddingName {
			return addParameter(err, "embedding")
		} else if err != nil {
			return addParameter(err, "embeddings.%s", embedding.Name)
		}
	}
	if embedding.PartID == record.EmbeddingPart {
		e.embedding = e.embedding[:0].AppendValues(values)
		operation.Embedding, operation.ClearEmbedding = e.embedding, isCleared && operation.Kind == record.Patch
		return nil
	}
	e.parts = e.parts[:len(operation.Parts)].AppendEmbedding(embedding.PartID, values)
	operation.Parts = e.parts
	return nil
}

// visitEmbeddings calls visit for each declared embedding of base whose value was read. fixed is the value of its
// record.EmbeddingPart. It fails with Unavailable if an embedding is newer than schema.
func visitEmbeddings(
	schema *record.Schema, base *record.Record, fixed record.Embedding, visit func(record.EmbeddingSpec, []byte),
) error {
	if embedding, isDeclared := schema.FindEmbeddingByPart(record.EmbeddingPart); isDeclared && len(fixed) > 0 {
		visit(embedding, fixed)
	}
	for id, value := range base.Parts.All() {
		if !id.IsEmbedding() || len(value) == 0 {
			continue
		}
		if embedding, isDeclared := schema.FindEmbeddingByPart(id); isDeclared {
			visit(embedding, value)
		} else if id.GetSerialNumber() > schema.LastEmbeddingSerial {
			return newUnknownEmbeddingError(string(base.ID), id)
		}
	}
	return nil
}

func newUnknownEmbeddingError(recordID string, id record.PartID) error {
	return newSchemaError(apierror.Unavailable, "record %q has embedding %d, which this node's schema lacks", recordID, id)
}

// setEmbeddingMessage gives message one embedding. Without values, that stands for its removal.
func setEmbeddingMessage(message *lagboundv1.Record, name string, values []float32) {
	if name == record.DefaultEmbeddingName {
		message.Embedding = values
		return
	}
	if message.Embeddings == nil {
		message.Embeddings = map[string]*lagboundv1.Embedding{}
	}
	message.Embeddings[name] = &lagboundv1.Embedding{Values: values}
}

// DescribeChangedEmbeddings names the declared embeddings that logged has changed. With withEmbedding, it marks
// the named ones without a value in its record as removed.
func DescribeChangedEmbeddings(
	change *lagboundv1.Change, schema *record.Schema, logged *peerpb.LoggedChange, withEmbedding bool,
) error {
	if logged.EmbeddingChanged && schema.Dimensions > 0 && len(schema.Embeddings) > 0 {
		change.ChangedEmbeddings = []string{record.DefaultEmbeddingName}
	}
	for _, part := range logged.ChangedEmbeddingParts {
		id := record.PartID(part)
		embedding, isDeclared := schema.FindEmbeddingByPart(id)
		if !isDeclared && id.GetSerialNumber() > schema.LastEmbeddingSerial {
			return newUnknownEmbeddingError(change.Record.Id, id)
		} else if !isDeclared {
			continue
		}
		change.EmbeddingChanged, change.ChangedEmbeddings = true, append(change.ChangedEmbeddings, embedding.Name)
		if withEmbedding && embedding.Name != record.DefaultEmbeddingName && change.Record.Embeddings[embedding.Name] == nil {
			setEmbeddingMessage(change.Record, embedding.Name, nil)
		}
	}
	return nil
}
