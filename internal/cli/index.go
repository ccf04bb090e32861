package cli

import (
	"context"
	"fmt"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const indexPollInterval = 200 * time.Millisecond

type indexCommand struct {
	clientFlags
	Add  indexAddCommand  `cmd:"" help:"Declare and index a field, or index a dropped one again."`
	Drop indexDropCommand `cmd:"" help:"Free a field's index. Its values stay stored."`
}

type indexAddCommand struct {
	Name       string   `arg:"" help:"The field's name."`
	Type       string   `arg:"" enum:"keyword,keyword_list,int64,float64,bool,timestamp,geo_point,text" help:"One of ${enum}."`
	Weight     *float64 `placeholder:"N" help:"The share of a text field in a score (default 1)."`
	MeanLength *float64 `placeholder:"N" help:"The typical number of terms in a text field (default 100)."`
	Wait       bool     `default:"true" negatable:"" help:"Return when the index answers queries. With --no-wait, return once it is being built."`
}

func (c *indexAddCommand) Run(ctx context.Context, streams *streams, parent *indexCommand) error {
	request := &lagboundv1.AddIndexRequest{Field: c.Name, Type: c.Type, Weight: c.Weight, MeanLength: c.MeanLength}
	response, err := callCluster(ctx, &parent.clientFlags, (*client.Client).AddIndex, request)
	if err != nil {
		return err
	}
	if !c.Wait {
		return parent.printResponse(streams, response,
			fmt.Sprintf("Building the index on %s. `lagbound status` shows the progress.\n", c.Name))
	}
	connection, err := parent.connect()
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := c.waitUntilReady(ctx, streams, connection); err != nil {
		return err
	}
	return parent.printResponse(streams, response, fmt.Sprintf("The index on %s is ready.\n", c.Name))
}

func (c *indexAddCommand) waitUntilReady(ctx context.Context, streams *streams, connection *client.Client) error {
	for reportedAt := time.Now(); ; {
		status, err := connection.Status(ctx, &lagboundv1.StatusRequest{Linearizable: true})
		if err != nil {
			return fmt.Errorf("get the progress of the index on %s: %w", c.Name, err)
		}
		for _, index := range status.GetIndexes() {
			switch {
			case index.GetField() != c.Name:
			case index.GetState() == lagboundv1.IndexState_INDEX_STATE_READY:
				return nil
			case index.GetState() == lagboundv1.IndexState_INDEX_STATE_DROPPED:
				return fmt.Errorf("the index on %s was dropped before it was ready", c.Name)
			case time.Since(reportedAt) >= progressLineInterval:
				reportedAt = time.Now()
				fmt.Fprintln(streams.stderr, formatIndex(index))
				for _, warning := range status.GetWarnings() {
					fmt.Fprintln(streams.stderr, "Warning:", escapeText(warning))
				}
			}
		}
		if !concurrent.Sleep(ctx, indexPollInterval) {
			return fmt.Errorf("interrupted; the cluster continues to build the index on %s", c.Name)
		}
	}
}

func formatIndex(index *lagboundv1.IndexStatus) string {
	text := escapeText(index.GetField()) + " is " + formatState(index.GetState())
	if index.GetState() == lagboundv1.IndexState_INDEX_STATE_BUILDING {
		text += fmt.Sprintf(" (%d%%)", int(100*index.GetProgress()))
	} else if index.GetRebuilding() {
		text += fmt.Sprintf(", and is being rebuilt (%d%%)", int(100*index.GetProgress()))
	}
	return text
}

type indexDropCommand struct {
	Name string `arg:"" help:"The field's name."`
}

func (c *indexDropCommand) Run(ctx context.Context, streams *streams, parent *indexCommand) error {
	response, err := callCluster(ctx, &parent.clientFlags, (*client.Client).DropIndex,
		&lagboundv1.DropIndexRequest{Field: c.Name})
	if err != nil {
		return err
	}
	return parent.printResponse(streams, response, fmt.Sprintf("Dropped the index on %s. Its values stay stored.\n", c.Name))
}
