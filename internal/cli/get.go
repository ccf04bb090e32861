package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

type getCommand struct {
	ID string `arg:"" help:"The record's id."`
	clientFlags
}

func (c *getCommand) Run(ctx context.Context, streams *streams) error {
	response, err := callCluster(ctx, &c.clientFlags, (*client.Client).Get, &lagboundv1.GetRequest{Id: c.ID})
	if err != nil {
		return err
	}
	stored := response.GetRecord()
	var rows table
	rows.addRow("ID", stored.GetId())
	rows.addRow("VERSION", stored.GetVersion())
	if stored.GetSourceVersion() != 0 {
		rows.addRow("SOURCE VERSION", stored.GetSourceVersion())
	}
	for _, name := range slices.Sorted(maps.Keys(stored.GetFields())) {
		rows.addRow(name, formatValue(stored.GetFields()[name]))
	}
	addEmbedding := func(header string, embedding []float32) {
		if len(embedding) > 0 {
			rows.addRow(header, fmt.Sprintf("%s (%d dimensions)", truncateCell(formatEmbedding(embedding)), len(embedding)))
		}
	}
	addEmbedding("EMBEDDING", stored.GetEmbedding())
	for _, name := range listEmbeddingNames(stored) {
		addEmbedding("EMBEDDING "+name, stored.GetEmbeddingValues(name))
	}
	if stored.GetPayload() != "" {
		rows.addRow("PAYLOAD", stored.GetPayload())
	}
	return c.printResponse(streams, response, rows.String())
}
