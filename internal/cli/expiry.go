package cli

import (
	"context"
	"fmt"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

type expiryCommand struct {
	clientFlags
	Set   expirySetCommand   `cmd:"" help:"Purge, on a schedule, the records whose timestamp, or int64 in Unix seconds, has passed."`
	Clear expiryClearCommand `cmd:"" help:"Remove the schedule."`
}

type expirySetCommand struct {
	Field   string        `arg:"" help:"An indexed timestamp or int64 field, such as expires_at."`
	Every   time.Duration `xor:"schedule" required:"" placeholder:"DURATION" help:"Interval between purges, in whole seconds."`
	DailyAt string        `xor:"schedule" required:"" placeholder:"HH:MM" help:"UTC time of a daily purge."`

	AllowExpiredMajority bool `help:"Accept the field although more than half of its positive values have passed, now or later. Those records are deleted."`
}

func (c *expirySetCommand) Run(ctx context.Context, streams *streams, parent *expiryCommand) error {
	if c.DailyAt == "" && (c.Every < time.Second || c.Every%time.Second != 0) {
		return newInvalidArgument("--every is %s, expected a positive number of whole seconds", c.Every)
	}
	request := &lagboundv1.SetExpiryRequest{
		Field: c.Field, IntervalSeconds: uint64(c.Every / time.Second), DailyAt: c.DailyAt,
		AllowExpiredMajority: c.AllowExpiredMajority,
	}
	response, err := callCluster(ctx, &parent.clientFlags, (*client.Client).SetExpiry, request)
	if err != nil {
		return err
	}
	return parent.printResponse(streams, response, "Scheduled expiry "+formatExpiry(response.GetExpiry())+".\n")
}

type expiryClearCommand struct{}

func (*expiryClearCommand) Run(ctx context.Context, streams *streams, parent *expiryCommand) error {
	response, err := callCluster(ctx, &parent.clientFlags, (*client.Client).ClearExpiry, &lagboundv1.ClearExpiryRequest{})
	if err != nil {
		return err
	}
	return parent.printResponse(streams, response, "No expiry is scheduled.\n")
}

func formatExpiry(expiry *lagboundv1.Expiry) string {
	schedule := "every " + (time.Duration(expiry.GetIntervalSeconds()) * time.Second).String()
	if expiry.GetDailyAt() != "" {
		schedule = "daily at " + expiry.GetDailyAt() + " UTC"
	}
	nextRun := time.Unix(int64(expiry.GetNextRunAt()), 0).UTC().Format(time.RFC3339)
	return escapeText(fmt.Sprintf("on %s, %s, next at %s", expiry.GetField(), schedule, nextRun))
}
