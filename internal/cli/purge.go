package cli

import (
	"context"
	"fmt"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

type purgeCommand struct {
	clientFlags
	Start  purgeStartCommand  `cmd:"" default:"withargs" help:"Start a purge. The word start is optional."`
	Status purgeStatusCommand `cmd:"" help:"Show the progress of a purge."`
	Cancel purgeCancelCommand `cmd:"" help:"Stop a purge. Records that it has deleted stay deleted."`
}

// Help adds the common forms to the command's help.
func (*purgeCommand) Help() string {
	return `Examples:

    lagbound purge --filter '{"seller": "s9"}' --dry-run
    lagbound purge --filter '{"seller": "s9"}' --max-count 5000 --wait`
}

type purgeStartCommand struct {
	jobFlags
}

func (c *purgeStartCommand) Run(ctx context.Context, streams *streams, parent *purgeCommand) error {
	request, err := decodeBody(streams, c.Body, jsonapi.DecodeCreatePurgeRequest)
	if err != nil {
		return err
	}
	if err := c.overrideJob(streams, &request.Filter, &request.DryRun, &request.MaxCount); err != nil {
		return err
	}
	response, err := callCluster(ctx, &parent.clientFlags, (*client.Client).CreatePurge, request)
	if err != nil {
		return err
	}
	if request.DryRun {
		return parent.printResponse(streams, response,
			fmt.Sprintf("Matching records: %d. Nothing was deleted.\n", response.GetCount()))
	}
	return parent.newJob(response.GetPurgeId()).printStart(ctx, streams, response, c.Wait)
}

type purgeStatusCommand struct {
	PurgeID string `arg:"" help:"The ID that purge printed."`
	Wait    bool   `help:"Return when the purge has ended."`
}

func (c *purgeStatusCommand) Run(ctx context.Context, streams *streams, parent *purgeCommand) error {
	return parent.newJob(c.PurgeID).printProgress(ctx, streams, c.Wait)
}

type purgeCancelCommand struct {
	PurgeID string `arg:"" help:"The ID that purge printed."`
}

func (c *purgeCancelCommand) Run(ctx context.Context, streams *streams, parent *purgeCommand) error {
	response, err := callCluster(ctx, &parent.clientFlags, (*client.Client).CancelPurge,
		&lagboundv1.CancelPurgeRequest{PurgeId: c.PurgeID})
	if err != nil {
		return err
	}
	return parent.printResponse(streams, response, formatPurge(c.PurgeID, response))
}

func (c *purgeCommand) newJob(purgeID string) job {
	return job{"purge", purgeID, &c.clientFlags,
		func(ctx context.Context, connection *client.Client) (jobStatus, string, error) {
			response, err := connection.GetPurge(ctx, &lagboundv1.GetPurgeRequest{PurgeId: purgeID})
			return response, formatPurge(purgeID, response), err
		}}
}

type purgeStatus interface {
	jobStatus
	GetDeletedCount() uint64
}

func formatPurge(purgeID string, status purgeStatus) string {
	return fmt.Sprintf("Purge %s is %s. Deleted records: %d.\n%s",
		escapeText(purgeID), formatState(status.GetState()), status.GetDeletedCount(), formatJobDetails(status))
}
