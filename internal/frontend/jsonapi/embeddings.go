package jsonapi

import (
	"encoding/base64"
	"maps"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

const embeddingHeapBytes = 80

// DecodeAddEmbeddingRequest decodes the body that adds an embedding. The caller sets the name.
func DecodeAddEmbeddingRequest(input Input) (*lagboundv1.AddEmbeddingRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.AddEmbeddingRequest) error {
		parameters, err := d.readEmbeddingParameters()
		request.Dimensions, request.Metric, request.ElementType = parameters.Dimensions, parameters.Metric, parameters.ElementType
		return err
	})
}

func (d *decoder) readEmbeddingParameters() (*lagboundv1.EmbeddingParameters, error) {
	parameters := &lagboundv1.EmbeddingParameters{}
	return parameters, d.readOptions([]string{"dimensions", "metric", "element_type"}, func(key string) (err error) {
		switch key {
		case "dimensions":
			parameters.Dimensions, err = readUnsigned[uint32](d)
		case "metric":
			parameters.Metric, err = d.readString()
		case "element_type":
			parameters.ElementType, err = d.readString()
		}
		return err
	})
}

func (d *decoder) readNullableEmbedding() (*lagboundv1.Embedding, error) {
	embedding := &lagboundv1.Embedding{}
	isNull, err := d.skipNull()
	if err == nil && !isNull {
		embedding.Values, err = d.readEmbedding()
	}
	if err != nil {
		return nil, err
	}
	return embedding, d.charge(embeddingHeapBytes)
}

// readPackedEmbedding reads an object whose only key is an element type, and whose value has the elements in base64.
func (d *decoder) readPackedEmbedding() (values []float32, err error) {
	err = d.readObject([]string{"float32", "float16"}, func(key string) error {
		text, err := d.readText()
		if err != nil {
			return err
		} else if values != nil {
			return d.newError(" is a second element type, expected one")
		}
		if d.packed, err = base64.StdEncoding.AppendDecode(d.packed[:0], text); err != nil {
			return d.newError(" is not base64 with padding: %v", err)
		}
		elementType, _ := vector.ParseElementType(key) // readObject has checked key.
		if values, err = record.UnpackEmbedding(elementType, d.packed); err != nil {
			return d.newError(" %v", err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	} else if values == nil {
		return nil, d.newError(" is an empty object, expected an array of numbers, or the key float32 or float16")
	}
	return values, d.charge(4 * len(values))
}

func (d *decoder) readEmbeddingCondition() (*lagboundv1.Condition, error) {
	condition := &lagboundv1.Condition{}
	return condition, d.readObject([]string{"name", "exists"}, func(key string) (err error) {
		if key == "name" {
			condition.Name, err = d.readString()
			return err
		}
		condition.Exists = new(bool)
		*condition.Exists, err = d.readBool()
		return err
	})
}

// appendEmbedding appends an array, or null if values is empty.
func appendEmbedding(buffer []byte, values []float32) []byte {
	if len(values) == 0 {
		return append(buffer, "null"...)
	}
	buffer = append(buffer, '[')
	for _, value := range values {
		buffer = append(appendFloat32(buffer, value), ',')
	}
	buffer[len(buffer)-1] = ']'
	return buffer
}

func appendEmbeddings(buffer []byte, embeddings map[string]*lagboundv1.Embedding) []byte {
	buffer = append(buffer, '{')
	for i, name := range slices.Sorted(maps.Keys(embeddings)) {
		buffer = append(appendString(appendSeparator(buffer, i), name), ':')
		buffer = appendEmbedding(buffer, embeddings[name].GetValues())
	}
	return append(buffer, '}')
}
