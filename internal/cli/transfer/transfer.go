// Package transfer imports files into a cluster and exports records to files, in
// bounded memory, with checkpoints from which an interrupted run resumes.
package transfer

import (
	"cmp"
	"context"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

// Cluster is the part of client.Client that transfers use. Its methods retry until a timeout.
type Cluster interface {
	Write(context.Context, *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error)
	Read(context.Context, *lagboundv1.ReadRequest) (*lagboundv1.ReadResponse, error)
	Query(context.Context, *lagboundv1.QueryRequest) (*lagboundv1.QueryResponse, error)
}

// ParseSchema converts the schema in a cluster's status.
func ParseSchema(message *lagboundv1.Schema) (*record.Schema, error) {
	embeddings, err := metadata.ParseEmbeddings(message)
	if err != nil {
		return nil, err
	}
	schema := &record.Schema{}
	return schema, cmp.Or(schema.SetInitialEmbeddings(embeddings), schema.AddFields(message.GetFields()))
}
