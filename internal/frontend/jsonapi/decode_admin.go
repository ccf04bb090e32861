package jsonapi

import (
	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

var (
	purgeKeys  = []string{"filter", "dry_run", "max_count"}
	schemaKeys = []string{
		"dimensions", "metric", "element_type", "embeddings", "no_default_embedding", "fields", "text", "field_options",
		"text_analyzer_version", "text_index_language",
	}
	initKeys = []string{
		"schema", "shards", "replicas", "lag_bound_ms", "expect_nodes", "unindexed_fields", "expected_record_counts",
	}
)

// DecodeCreatePurgeRequest decodes the body that starts a purge.
func DecodeCreatePurgeRequest(input Input) (*lagboundv1.CreatePurgeRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.CreatePurgeRequest) error {
		// A null dry_run or max_count is an error, since ignoring it would delete records.
		return d.readObject(purgeKeys, func(key string) (err error) {
			switch key {
			case "filter":
				request.Filter, err = d.readFilter()
			case "dry_run":
				request.DryRun, err = d.readBool()
			case "max_count":
				request.MaxCount, err = readOptionalUnsigned[uint64](d)
			}
			return err
		})
	})
}

// DecodeCreateUpdateRequest decodes the body that starts an update, in whose fields null clears a value.
func DecodeCreateUpdateRequest(input Input) (*lagboundv1.CreateUpdateRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.CreateUpdateRequest) error {
		return d.readObject([]string{"filter", "fields", "dry_run", "max_count"}, func(key string) (err error) {
			switch key {
			case "filter":
				request.Filter, err = d.readFilter()
			case "fields":
				request.Fields, err = readFieldMap(d, (*decoder).readNullableValue)
			case "dry_run":
				request.DryRun, err = d.readBool()
			case "max_count":
				request.MaxCount, err = readOptionalUnsigned[uint64](d)
			}
			return err
		})
	})
}

// DecodeEmptyRequest decodes a body that takes no keys, so is empty or {}.
func DecodeEmptyRequest[Request any](input Input) (*Request, error) {
	return decode(input, func(d *decoder, _ *Request) error { return d.readObject(nil, nil) })
}

// DecodeSchema decodes a schema file, in which every key is optional.
func DecodeSchema(data []byte) (*lagboundv1.Schema, error) {
	return decode(NewInput(data), (*decoder).readSchema)
}

func (d *decoder) readSchema(schema *lagboundv1.Schema) error {
	return d.readOptions(schemaKeys, func(key string) (err error) {
		switch key {
		case "dimensions":
			schema.Dimensions, err = readUnsigned[uint32](d)
		case "metric":
			schema.Metric, err = d.readString()
		case "element_type":
			schema.ElementType, err = d.readString()
		case "embeddings":
			schema.Embeddings, err = readFieldMap(d, (*decoder).readEmbeddingParameters)
		case "no_default_embedding":
			schema.NoDefaultEmbedding, err = d.readBool()
		case "fields":
			schema.Fields, err = readNamedValues(d, func(name string) (string, error) {
				return d.readSchemaField(schema, name, declarationKeys)
			})
		case "field_options":
			_, err = readNamedValues(d, func(name string) (string, error) {
				return d.readSchemaField(schema, name, fieldOptionKeys)
			})
		case "text":
			schema.Text, err = d.readTextSettings()
		case "text_analyzer_version":
			schema.TextAnalyzerVersion, err = readUnsigned[uint32](d)
		case "text_index_language":
			schema.TextIndexLanguage = new(string)
			*schema.TextIndexLanguage, err = d.readString()
		}
		return err
	})
}

// DecodeInitRequest decodes the body that creates a cluster.
func DecodeInitRequest(input Input) (*lagboundv1.InitRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.InitRequest) error {
		return d.readOptions(initKeys, func(key string) (err error) {
			switch key {
			case "schema":
				request.Schema = &lagboundv1.Schema{}
				err = d.readSchema(request.Schema)
			case "shards":
				request.Shards, err = readUnsigned[uint32](d)
			case "replicas":
				request.Replicas, err = readUnsigned[uint32](d)
			case "lag_bound_ms":
				request.LagBoundMs, err = readUnsigned[uint64](d)
			case "expect_nodes":
				request.ExpectNodes, err = readUnsigned[uint32](d)
			case "unindexed_fields":
				request.UnindexedFields, err = d.readNames(record.MaxFieldCount)
			case "expected_record_counts":
				err = d.readArray(record.MaxHashRangeCount, func() error {
					count, err := readUnsigned[uint64](d)
					request.ExpectedRecordCounts = append(request.ExpectedRecordCounts, count)
					return err
				})
			}
			return err
		})
	})
}

// DecodeDecommissionRequest decodes the body that drains a node.
func DecodeDecommissionRequest(input Input) (*lagboundv1.DecommissionRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.DecommissionRequest) error {
		return d.readOptions([]string{"name"}, func(string) (err error) {
			request.Name, err = d.readString()
			return err
		})
	})
}

// maxNameCount limits the node names in one request.
const maxNameCount = 1000

// DecodeResumeRequest decodes the body that ends the wait for absent nodes.
func DecodeResumeRequest(input Input) (*lagboundv1.ResumeRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.ResumeRequest) error {
		return d.readOptions([]string{"without"}, func(string) (err error) {
			request.Without, err = d.readNames(maxNameCount)
			return err
		})
	})
}

// DecodeForkRequest decodes the body that makes copied nodes an independent cluster.
func DecodeForkRequest(input Input) (*lagboundv1.ForkRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.ForkRequest) error {
		return d.readOptions([]string{"without"}, func(string) (err error) {
			request.Without, err = d.readNames(maxNameCount)
			return err
		})
	})
}

// DecodeRecoverRequest decodes the body that recovers from a lost majority.
func DecodeRecoverRequest(input Input) (*lagboundv1.RecoverRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.RecoverRequest) error {
		return d.readOptions([]string{"lost_nodes", "accept_data_loss"}, func(key string) (err error) {
			if key == "accept_data_loss" {
				request.AcceptDataLoss, err = d.readBool()
				return err
			}
			request.LostNodes, err = d.readNames(maxNameCount)
			return err
		})
	})
}

func (d *decoder) readNames(maxCount int) (names []string, err error) {
	err = d.readArray(maxCount, func() error {
		name, err := d.readString()
		names = append(names, name)
		return err
	})
	return names, err
}
