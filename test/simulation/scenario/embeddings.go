package scenario

import (
	"context"
	"fmt"
	"maps"
	"slices"

	grpcmetadata "google.golang.org/grpc/metadata"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
)

// changeSchema repeats a call under one idempotency key, so that a delayed attempt cannot undo a later change.
func (c *cluster) changeSchema(description string, call func(context.Context, lagboundv1.LagboundClient) error) {
	key := driver.GenerateToken()
	c.WaitUntil(description, func(ctx context.Context) error {
		ctx = grpcmetadata.AppendToOutgoingContext(ctx, lagboundv1.IdempotencyKeyHeader, key)
		return call(ctx, chooseOne(c.listMembers()...).client.Service)
	})
}

func (c *cluster) addEmbedding(name, elementType string) {
	c.changeSchema("the embedding is added", func(ctx context.Context, service lagboundv1.LagboundClient) error {
		_, err := service.AddEmbedding(ctx,
			&lagboundv1.AddEmbeddingRequest{Name: name, Dimensions: uint32(c.dimensions), ElementType: elementType})
		return err
	})
}

func (c *cluster) dropEmbedding(name string) {
	c.changeSchema("the embedding is dropped", func(ctx context.Context, service lagboundv1.LagboundClient) error {
		_, err := service.DropEmbedding(ctx, &lagboundv1.DropEmbeddingRequest{Name: name})
		return err
	})
}

// replaceDefaultEmbedding precedes the workload, whose embeddings are then stored like named ones.
func (c *cluster) replaceDefaultEmbedding() {
	c.logEvent("OPERATION replace the default embedding")
	c.dropEmbedding(lagboundv1.DefaultEmbeddingName)
	c.addEmbedding(lagboundv1.DefaultEmbeddingName, "float32")
	c.WaitUntilRepaired()
}

// replaceNamedEmbedding fills an embedding, drops it, and adds its name again. The removal of the dropped values
// overlaps the next operations.
func (c *cluster) replaceNamedEmbedding() {
	const name = "image"
	c.logEvent("OPERATION fill and replace the embedding %s", name)
	var schema *lagboundv1.Schema
	c.WaitUntil("the schema is confirmed", func(ctx context.Context) error {
		status, err := chooseOne(c.listMembers()...).client.Service.Status(ctx, &lagboundv1.StatusRequest{Linearizable: true})
		schema = status.GetSchema()
		return err
	})
	// A recovery may have declared others.
	for _, declared := range slices.Sorted(maps.Keys(schema.Embeddings)) {
		c.dropEmbedding(declared)
	}
	for round := range 2 {
		if round > 0 {
			c.dropEmbedding(name)
		}
		c.addEmbedding(name, chooseOne("float32", "float16"))
		c.requireEmbeddingCount(name, 0)
		writes := driver.GenerateProbes()
		for i, write := range writes {
			write.ID, write.Content.Seller = "named-"+write.ID, "named"
			write.NamedEmbedding, write.Content.Embedding = name, checker.Embedding(1+i)
		}
		c.Write(c.listMembers(), writes...)
		c.requireEmbeddingCount(name, len(writes))
	}
}

func (c *cluster) requireEmbeddingCount(name string, expected int) {
	c.WaitUntil("the embedding is counted", func(ctx context.Context) error {
		m := chooseOne(c.listMembers()...)
		response, err := m.client.Service.Count(ctx, &lagboundv1.CountRequest{
			Filter:      client.Filter{lagboundv1.EmbeddingKey: client.HasEmbedding(name, true)},
			Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG,
		})
		if err == nil && response.Count != uint64(expected) {
			c.failf("%s counts %d records with the embedding %s, expected %d", m, response.Count, name, expected)
		}
		return err
	})
}

// waitForEmbeddingRemoval follows the faults. An invariant checks the records at the end of a shard's removal.
func (c *cluster) waitForEmbeddingRemoval() {
	c.WaitUntil("the values of dropped embeddings are removed", func(ctx context.Context) error {
		status, err := chooseOne(c.listMembers()...).client.Service.Status(ctx, &lagboundv1.StatusRequest{})
		for _, shard := range status.GetShards() {
			if slices.ContainsFunc(shard.Replicas, (*lagboundv1.ReplicaStatus).GetRemovingEmbeddings) {
				return fmt.Errorf("shard %d still removes them", shard.Id)
			}
		}
		return err
	})
}
