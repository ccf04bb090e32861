package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

type embeddingCommand struct {
	clientFlags
	Add  embeddingAddCommand  `cmd:"" help:"Declare a named embedding. No record has it yet."`
	Drop embeddingDropCommand `cmd:"" help:"Remove an embedding from all records, and free its memory and disk space."`
}

type embeddingAddCommand struct {
	Name        string `arg:"" help:"The embedding's name."`
	Dimensions  uint32 `required:"" placeholder:"N" help:"The length of each value."`
	Metric      string `default:"cosine" enum:"cosine,l2,dot" help:"Distance: one of ${enum}."`
	ElementType string `default:"float32" enum:"float32,float16" help:"How values are stored: one of ${enum}."`
}

func (c *embeddingAddCommand) Run(ctx context.Context, streams *streams, parent *embeddingCommand) error {
	response, err := callCluster(ctx, &parent.clientFlags, (*client.Client).AddEmbedding, &lagboundv1.AddEmbeddingRequest{
		Name: c.Name, Dimensions: c.Dimensions, Metric: c.Metric, ElementType: c.ElementType,
	})
	if err != nil {
		return err
	}
	return parent.printResponse(streams, response, fmt.Sprintf("The embedding %s is ready.\n", c.Name))
}

type embeddingDropCommand struct {
	Name string `arg:"" help:"The embedding's name. That of the key embedding is default."`
}

func (c *embeddingDropCommand) Run(ctx context.Context, streams *streams, parent *embeddingCommand) error {
	request := &lagboundv1.DropEmbeddingRequest{Name: c.Name}
	response, err := callCluster(ctx, &parent.clientFlags, (*client.Client).DropEmbedding, request)
	if err != nil {
		return err
	}
	return parent.printResponse(streams, response,
		fmt.Sprintf("Dropped the embedding %s. Its values are removed in the background.\n", c.Name))
}

// readNamedEmbeddings adds assignments of the form NAME=NUMBERS to embeddings, which may be nil.
func readNamedEmbeddings(
	streams *streams, assignments []string, embeddings map[string]*lagboundv1.Embedding,
) (map[string]*lagboundv1.Embedding, error) {
	assigned := map[string]*lagboundv1.Embedding{}
	for _, assignment := range assignments {
		name, source, hasValue := strings.Cut(assignment, "=")
		if !hasValue {
			return nil, newInvalidArgument("--named-embedding is %.64q, expected NAME=NUMBERS", assignment)
		}
		if assigned[name] != nil {
			return nil, newInvalidArgument("--named-embedding %s is given twice", name)
		}
		values, err := readEmbedding(streams, source)
		if err != nil {
			return nil, fmt.Errorf("--named-embedding %s: %w", name, err)
		}
		assigned[name] = &lagboundv1.Embedding{Values: values}
	}
	if embeddings == nil {
		return assigned, nil
	}
	maps.Copy(embeddings, assigned)
	return embeddings, nil
}

// listEmbeddingNames returns the named embeddings that any of records has, in order.
func listEmbeddingNames(records ...*lagboundv1.Record) (names []string) {
	for _, record := range records {
		names = slices.AppendSeq(names, maps.Keys(record.GetEmbeddings()))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// formatEmbeddingParameters omits the default element type.
func formatEmbeddingParameters(dimensions uint32, metric, elementType string) string {
	if elementType == "" || elementType == "float32" {
		return fmt.Sprintf("%d dimensions, %s", dimensions, metric)
	}
	return fmt.Sprintf("%d dimensions, %s, %s", dimensions, metric, elementType)
}

// addEmbeddingRows adds the named embeddings, and the progress of drops.
func addEmbeddingRows(summary *table, status *lagboundv1.StatusResponse) {
	embeddings := status.GetSchema().GetEmbeddings()
	for _, name := range slices.Sorted(maps.Keys(embeddings)) {
		e := embeddings[name]
		summary.addRow("Embedding", name+": "+formatEmbeddingParameters(e.GetDimensions(), e.GetMetric(), e.GetElementType()))
	}
	removingCount := 0
	for _, shard := range status.GetShards() {
		if slices.ContainsFunc(shard.GetReplicas(), (*lagboundv1.ReplicaStatus).GetRemovingEmbeddings) {
			removingCount++
		}
	}
	if removingCount > 0 {
		summary.addRow("Embedding",
			fmt.Sprintf("dropped values are being removed in %d of %d shards", removingCount, len(status.GetShards())))
	}
}
