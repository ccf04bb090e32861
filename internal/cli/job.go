package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const jobPollInterval = 200 * time.Millisecond

// jobFlags are the arguments that start a purge or an update.
type jobFlags struct {
	Body string `arg:"" optional:"" help:"The request in the JSON form of the HTTP API, or @FILE, or - for standard input. Flags take precedence."`
	filterFlag
	DryRun   *bool   `help:"Only count the matching records."`
	MaxCount *uint64 `once:"one limit" placeholder:"N" help:"Change nothing if more than N records match."`
	Wait     bool    `help:"Return when the job has ended."`
}

// overrideJob applies the flags to the members of a request that was decoded from the body.
func (f *jobFlags) overrideJob(streams *streams, filter *client.Filter, isDryRun *bool, maxCount **uint64) error {
	if *isDryRun && !getOrDefault(f.DryRun, true) && os.Getenv("LAGBOUND_DRY_RUN") != "" {
		return newInvalidArgument("LAGBOUND_DRY_RUN is set and dry_run is true in the body, expected only one of them")
	}
	*isDryRun, *maxCount = getOrDefault(f.DryRun, *isDryRun), cmp.Or(f.MaxCount, *maxCount)
	hasBodyFilter := len(*filter) > 0
	if err := f.overrideFilter(streams, filter); err != nil {
		return err
	}
	if hasBodyFilter && f.Filter != nil {
		return newInvalidArgument("the body and --filter both have a filter, expected only one of them")
	}
	if len(*filter) == 0 {
		return newInvalidArgument("the filter is empty, expected --filter with at least one condition")
	}
	return nil
}

// jobStatus is the common part of the messages that describe a purge or an update.
type jobStatus interface {
	proto.Message
	GetState() lagboundv1.PurgeState
	GetFilter() string
	GetCreatedAt() string
}

// job is a purge or an update that exists.
type job struct {
	// kind is "purge" or "update".
	kind, id string
	flags    *clientFlags
	// fetchStatus returns the job's status, and that as text.
	fetchStatus func(context.Context, *client.Client) (jobStatus, string, error)
}

// printStart prints the response that has created the job, or with shouldWait its final state.
func (j job) printStart(ctx context.Context, streams *streams, response proto.Message, shouldWait bool) error {
	text := fmt.Sprintf("Started %s %s.\n", j.kind, escapeText(j.id))
	if !shouldWait {
		return j.flags.printResponse(streams, response, text)
	}
	fmt.Fprint(streams.stderr, text)
	return j.printProgress(ctx, streams, true)
}

// printProgress prints the state of the job. With shouldWait, it first waits for
// the job to end, and fails if it was canceled or has left a match unchanged.
func (j job) printProgress(ctx context.Context, streams *streams, shouldWait bool) error {
	connection, err := j.flags.connect()
	if err != nil {
		return err
	}
	defer connection.Close()
	for {
		status, text, err := j.fetchStatus(ctx, connection)
		if err != nil {
			return fmt.Errorf("get the state of %s %s: %w", j.kind, j.id, err)
		}
		if !shouldWait {
			return j.flags.printResponse(streams, status, text)
		}
		if status.GetState() != lagboundv1.PurgeState_PURGE_STATE_RUNNING {
			return cmp.Or(j.flags.printResponse(streams, status, text), j.checkComplete(status))
		}
		if !concurrent.Sleep(ctx, jobPollInterval) {
			return fmt.Errorf("interrupted; %s %s continues in the cluster", j.kind, j.id)
		}
	}
}

func (j job) checkComplete(status jobStatus) error {
	if status.GetState() != lagboundv1.PurgeState_PURGE_STATE_DONE {
		return fmt.Errorf("%s %s was canceled before it finished", j.kind, j.id)
	}
	if update, isUpdate := status.(updateStatus); isUpdate && update.GetFailedCount() > 0 {
		return fmt.Errorf("update %s left %d records unchanged, which it would make too large", j.id, update.GetFailedCount())
	}
	return nil
}

func formatJobDetails(status jobStatus) (text string) {
	if status.GetCreatedAt() != "" {
		text += "Created at: " + escapeText(status.GetCreatedAt()) + "\n"
	}
	if status.GetFilter() != "" {
		text += "Filter: " + escapeText(status.GetFilter()) + "\n"
	}
	return text
}
