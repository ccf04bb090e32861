package metadata

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

const defaultDimensions = 64

// ParseEmbedding validates the parameters of an embedding. The metric and the element type have defaults.
func ParseEmbedding(name string, dimensions uint32, metricName, elementTypeName string) (record.EmbeddingSpec, error) {
	metric, metricErr := vector.ParseMetric(cmp.Or(metricName, vector.Cosine.String()))
	elementType, typeErr := vector.ParseElementType(cmp.Or(elementTypeName, vector.Float32.String()))
	if err := cmp.Or(metricErr, typeErr); err != nil {
		return record.EmbeddingSpec{}, err
	}
	return record.NewEmbeddingSpec(name, int(dimensions), metric, elementType)
}

// ParseEmbeddings returns the embeddings of message, with the default one first.
func ParseEmbeddings(message *lagboundv1.Schema) (embeddings []record.EmbeddingSpec, err error) {
	if !message.GetNoDefaultEmbedding() {
		embedding, err := ParseEmbedding(record.DefaultEmbeddingName,
			cmp.Or(message.GetDimensions(), defaultDimensions), message.GetMetric(), message.GetElementType())
		if err != nil {
			return nil, err
		}
		embeddings = append(embeddings, embedding)
	} else if message.Dimensions != 0 || message.Metric != "" || message.ElementType != "" {
		return nil, errors.New("no_default_embedding is true, expected no dimensions, metric or element_type")
	}
	for _, name := range slices.Sorted(maps.Keys(message.GetEmbeddings())) {
		parameters := message.Embeddings[name]
		embedding, err := ParseEmbedding(name, parameters.GetDimensions(), parameters.GetMetric(), parameters.GetElementType())
		if name == record.DefaultEmbeddingName {
			err = errors.New("the schema's own dimensions, metric and element_type declare that embedding")
		}
		if err != nil {
			return nil, fmt.Errorf("embeddings.%.64s: %w", name, err)
		}
		embeddings = append(embeddings, embedding)
	}
	return embeddings, nil
}

// DescribeEmbeddings is the inverse of ParseEmbeddings, and sets those members of message.
func DescribeEmbeddings(message *lagboundv1.Schema, schema *record.Schema) {
	message.NoDefaultEmbedding = true
	for embedding := range schema.AllEmbeddings {
		parameters := describeEmbedding(embedding)
		if embedding.Name == record.DefaultEmbeddingName {
			message.Dimensions, message.Metric = parameters.Dimensions, parameters.Metric
			message.ElementType, message.NoDefaultEmbedding = parameters.ElementType, false
			continue
		}
		if message.Embeddings == nil {
			message.Embeddings = map[string]*lagboundv1.EmbeddingParameters{}
		}
		message.Embeddings[embedding.Name] = parameters
	}
}

func describeEmbedding(embedding record.EmbeddingSpec) *lagboundv1.EmbeddingParameters {
	return &lagboundv1.EmbeddingParameters{
		Dimensions: uint32(embedding.Dimensions), Metric: embedding.Metric.String(),
		ElementType: embedding.PartID.GetElementType().String(),
	}
}

// DescribeBackupEmbeddings returns the version of schema, and its embeddings with their serial numbers.
func DescribeBackupEmbeddings(schema *record.Schema) *lagboundv1.BackupEmbeddings {
	message := &lagboundv1.BackupEmbeddings{
		SchemaVersion: schema.Version, LastSerial: schema.LastEmbeddingSerial,
		Declared: map[string]*lagboundv1.EmbeddingParameters{}, Serials: map[string]uint32{},
	}
	for embedding := range schema.AllEmbeddings {
		message.Declared[embedding.Name] = describeEmbedding(embedding)
		message.Serials[embedding.Name] = embedding.PartID.GetSerialNumber()
	}
	return message
}

// CheckEmbeddings returns an error unless existing has each of embeddings. source names their origin, such as "the backup".
func CheckEmbeddings(existing *record.Schema, embeddings []record.EmbeddingSpec, source string) error {
	for _, embedding := range embeddings {
		declared, isDeclared := existing.FindEmbedding(embedding.Name)
		if !isDeclared {
			return apierror.New(apierror.InvalidArgument, "%s has the embedding %q of %s, but the cluster exists already without it",
				source, embedding.Name, embedding.DescribeParameters())
		}
		if !declared.HasSameParameters(embedding) {
			return apierror.New(apierror.InvalidArgument, "%s has the embedding %q of %s, but the cluster exists already with %s",
				source, embedding.Name, embedding.DescribeParameters(), declared.DescribeParameters())
		}
	}
	return nil
}
