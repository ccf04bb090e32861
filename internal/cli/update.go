package cli

import (
	"context"
	"fmt"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

type updateCommand struct {
	clientFlags
	Start  updateStartCommand  `cmd:"" default:"withargs" help:"Start an update. The word start is optional."`
	Status updateStatusCommand `cmd:"" help:"Show the progress of an update."`
	Cancel updateCancelCommand `cmd:"" help:"Stop an update. Records that it has patched stay patched."`
}

// Help adds the common form to the command's help.
func (*updateCommand) Help() string {
	return `Example:

    lagbound update --filter '{"seller": "s9"}' --field category=hidden --max-count 50000 --wait`
}

type updateStartCommand struct {
	jobFlags
	Field      []string `short:"f" sep:"none" placeholder:"NAME=VALUE" help:"A field to set, as in patch. Repeatable."`
	ClearField []string `placeholder:"NAME" help:"A field to clear. Repeatable."`
}

func (c *updateStartCommand) Run(ctx context.Context, streams *streams, parent *updateCommand) error {
	request, err := decodeBody(streams, c.Body, jsonapi.DecodeCreateUpdateRequest)
	if err != nil {
		return err
	}
	if err := c.overrideJob(streams, &request.Filter, &request.DryRun, &request.MaxCount); err != nil {
		return err
	}
	if request.Fields, err = parent.overrideFields(ctx, request.Fields, c.Field); err != nil {
		return err
	}
	if err := clearFields(request.Fields, c.ClearField); err != nil {
		return err
	}
	response, err := callCluster(ctx, &parent.clientFlags, (*client.Client).CreateUpdate, request)
	if err != nil {
		return err
	}
	if request.DryRun {
		return parent.printResponse(streams, response,
			fmt.Sprintf("Matching records: %d. Nothing was changed.\n", response.GetCount()))
	}
	return parent.newJob(response.GetUpdateId()).printStart(ctx, streams, response, c.Wait)
}

type updateStatusCommand struct {
	UpdateID string `arg:"" help:"The ID that update printed."`
	Wait     bool   `help:"Return when the update has ended."`
}

func (c *updateStatusCommand) Run(ctx context.Context, streams *streams, parent *updateCommand) error {
	return parent.newJob(c.UpdateID).printProgress(ctx, streams, c.Wait)
}

type updateCancelCommand struct {
	UpdateID string `arg:"" help:"The ID that update printed."`
}

func (c *updateCancelCommand) Run(ctx context.Context, streams *streams, parent *updateCommand) error {
	request := &lagboundv1.CancelUpdateRequest{UpdateId: c.UpdateID}
	response, err := callCluster(ctx, &parent.clientFlags, (*client.Client).CancelUpdate, request)
	if err != nil {
		return err
	}
	return parent.printResponse(streams, response, formatUpdate(c.UpdateID, response))
}

func (c *updateCommand) newJob(updateID string) job {
	return job{"update", updateID, &c.clientFlags,
		func(ctx context.Context, connection *client.Client) (jobStatus, string, error) {
			response, err := connection.GetUpdate(ctx, &lagboundv1.GetUpdateRequest{UpdateId: updateID})
			return response, formatUpdate(updateID, response), err
		}}
}

type updateStatus interface {
	jobStatus
	GetUpdatedCount() uint64
	GetFailedCount() uint64
}

func formatUpdate(updateID string, status updateStatus) string {
	return fmt.Sprintf("Update %s is %s. Updated records: %d. Failed records: %d.\n%s", escapeText(updateID),
		formatState(status.GetState()), status.GetUpdatedCount(), status.GetFailedCount(), formatJobDetails(status))
}
