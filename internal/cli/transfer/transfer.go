// Package transfer imports files into a cluster and exports records to files, in
// bounded memory, with checkpoints from which an interrupted run resumes.
package transfer

import (
	"context"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// Cluster is the part of client.Client that transfers use. Its methods retry until a timeout.
type Cluster interface {
	Write(context.Context, *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error)
	Read(context.Context, *lagboundv1.ReadRequest) (*lagboundv1.ReadResponse, error)
	Query(context.Context, *lagboundv1.QueryRequest) (*lagboundv1.QueryResponse, error)
}

// ParseSchema converts the schema in a cluster's status.
func ParseSchema(message *lagboundv1.Schema) (*record.Schema, error) {
	metric, err := vector.ParseMetric(message.GetMetric())
	if err != nil {
		return nil, err
	}
	return record.NewSchema(int(message.GetDimensions()), metric, message.GetFields())
}
