package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

const purgePollInterval = 200 * time.Millisecond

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
	Body string `arg:"" optional:"" help:"The request in the JSON form of the HTTP API, or @FILE, or - for standard input. Flags take precedence."`
	filterFlag
	DryRun   *bool   `help:"Only count the matching records."`
	MaxCount *uint64 `placeholder:"N" help:"Delete nothing if more than N records match."`
	Wait     bool    `help:"Return when the purge has ended."`
}

func (c *purgeStartCommand) Run(ctx context.Context, streams *streams, parent *purgeCommand) error {
	request, err := decodeBody(streams, c.Body, jsonapi.DecodeCreatePurgeRequest)
	if err != nil {
		return err
	}
	if request.DryRun && !getOrDefault(c.DryRun, true) && os.Getenv("LAGBOUND_DRY_RUN") != "" {
		return newInvalidArgument("LAGBOUND_DRY_RUN is set and dry_run is true in the body, expected only one of them")
	}
	request.DryRun = getOrDefault(c.DryRun, request.DryRun)
	request.MaxCount = cmp.Or(c.MaxCount, request.MaxCount)
	hasBodyFilter := len(request.Filter) > 0
	if err := c.overrideFilter(streams, &request.Filter); err != nil {
		return err
	}
	if hasBodyFilter && c.Filter != nil {
		return newInvalidArgument("the body and --filter both have a filter, expected only one of them")
	}
	if len(request.Filter) == 0 {
		return newInvalidArgument("the filter is empty, expected --filter with at least one condition")
	}
	response, err := callCluster(ctx, &parent.clientFlags, (*client.Client).CreatePurge, request)
	if err != nil {
		return err
	}
	if request.DryRun {
		return parent.printResponse(streams, response, fmt.Sprintf("Matching records: %d. Nothing was deleted.\n", response.GetCount()))
	}
	text := fmt.Sprintf("Started purge %s.\n", escapeText(response.GetPurgeId()))
	if !c.Wait {
		return parent.printResponse(streams, response, text)
	}
	fmt.Fprint(streams.stderr, text)
	return parent.printProgress(ctx, streams, response.GetPurgeId(), true)
}

type purgeStatusCommand struct {
	PurgeID string `arg:"" help:"The ID that purge printed."`
	Wait    bool   `help:"Return when the purge has ended."`
}

func (c *purgeStatusCommand) Run(ctx context.Context, streams *streams, parent *purgeCommand) error {
	return parent.printProgress(ctx, streams, c.PurgeID, c.Wait)
}

type purgeCancelCommand struct {
	PurgeID string `arg:"" help:"The ID that purge printed."`
}

func (c *purgeCancelCommand) Run(ctx context.Context, streams *streams, parent *purgeCommand) error {
	response, err := callCluster(ctx, &parent.clientFlags, (*client.Client).CancelPurge, &lagboundv1.CancelPurgeRequest{PurgeId: c.PurgeID})
	if err != nil {
		return err
	}
	return parent.printResponse(streams, response, formatPurge(c.PurgeID, response))
}

// printProgress prints the state of a purge. With shouldWait, it first waits for
// the purge to end, and fails if it was canceled.
func (c *purgeCommand) printProgress(ctx context.Context, streams *streams, purgeID string, shouldWait bool) error {
	connection, err := c.connect()
	if err != nil {
		return err
	}
	defer connection.Close()
	for {
		response, err := connection.GetPurge(ctx, &lagboundv1.GetPurgeRequest{PurgeId: purgeID})
		if err != nil {
			return fmt.Errorf("get the state of purge %s: %w", purgeID, err)
		}
		if !shouldWait || response.GetState() != lagboundv1.PurgeState_PURGE_STATE_RUNNING {
			err := c.printResponse(streams, response, formatPurge(purgeID, response))
			if err == nil && shouldWait && response.GetState() != lagboundv1.PurgeState_PURGE_STATE_DONE {
				return fmt.Errorf("purge %s was canceled before it finished", purgeID)
			}
			return err
		}
		if !concurrent.Sleep(ctx, purgePollInterval) {
			return fmt.Errorf("interrupted; purge %s continues in the cluster", purgeID)
		}
	}
}

// purgeStatus is the common part of the messages that describe a purge.
type purgeStatus interface {
	GetState() lagboundv1.PurgeState
	GetDeletedCount() uint64
	GetFilter() string
	GetCreatedAt() string
}

func formatPurge(purgeID string, status purgeStatus) string {
	text := fmt.Sprintf("Purge %s is %s. Deleted records: %d.\n",
		escapeText(purgeID), formatState(status.GetState()), status.GetDeletedCount())
	if status.GetCreatedAt() != "" {
		text += "Created at: " + escapeText(status.GetCreatedAt()) + "\n"
	}
	if status.GetFilter() != "" {
		text += "Filter: " + escapeText(status.GetFilter()) + "\n"
	}
	return text
}
