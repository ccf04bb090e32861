package cli

import (
	"context"
	"fmt"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

type finalizeCommand struct {
	clientFlags
}

func (c *finalizeCommand) Run(ctx context.Context, streams *streams) error {
	response, err := callCluster(ctx, &c.clientFlags, (*client.Client).FinalizeUpgrade, &lagboundv1.FinalizeUpgradeRequest{})
	if err != nil {
		return err
	}
	text := fmt.Sprintf("The upgrade to %s is finalized.\n", escapeText(response.GetClusterVersion()))
	return c.printResponse(streams, response, text)
}

// addVersionRow adds the cluster version, and the next step of a pending upgrade.
func addVersionRow(summary *table, status *lagboundv1.StatusResponse) {
	text := status.GetClusterVersion()
	if upgrade := status.GetPendingUpgrade(); upgrade != nil {
		text += fmt.Sprintf("; the upgrade to %s %s", upgrade.GetRelease(), describeNextStep(upgrade))
	}
	if text != "" {
		summary.addRow("Version", text)
	}
}

func describeNextStep(upgrade *lagboundv1.PendingUpgrade) string {
	switch {
	case len(upgrade.GetOutdatedNodes()) > 0:
		return "needs that release on " + strings.Join(upgrade.GetOutdatedNodes(), ", ")
	case len(upgrade.GetDownNodes()) > 0:
		return "needs every node: start, replace or decommission " + strings.Join(upgrade.GetDownNodes(), ", ")
	case len(upgrade.GetPostponingNodes()) > 0:
		return "is postponed by " + strings.Join(upgrade.GetPostponingNodes(), ", ") + " until lagbound finalize-upgrade"
	default:
		return "is being finalized"
	}
}
