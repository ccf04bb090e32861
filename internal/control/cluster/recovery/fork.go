package recovery

import (
	"context"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// Fork is Recover for the copies that wait at unrecorded addresses, without the nodes called omittedNames.
// Their incarnation has no predecessor, so the original nodes and their clients ignore it.
func (c *Recoverer) Fork(ctx context.Context, omittedNames []string) error {
	r, err := c.newRecovery(identity.Fork, omittedNames)
	if err != nil {
		return err
	}
	if self := c.member.GetIdentity(); !identity.Fork.Accepts(self) {
		if self.Incarnation.IsFork() && r.state.HasFinishedRecovery(r.lost) {
			return r.checkForkServes(ctx)
		}
		return apierror.New(apierror.InvalidArgument, "node %s runs at its own peer address, and fork takes only copies; "+
			"start each at a new peer address, without --moved-from", c.config.Self.Name)
	}
	if err := r.locateSurvivors(ctx); err != nil {
		return err
	}
	isDetached := func(node identity.Identity) bool { return node.IsDetached }
	if nodes := r.listIdentities(); !slices.ContainsFunc(nodes, isDetached) && len(identity.FindUnfinished(nodes)) == 0 {
		return r.checkForkServes(ctx)
	}
	if err := r.checkCopiesAreSimultaneous(ctx); err != nil {
		return err
	}
	return r.runToCompletion(ctx, &lagboundv1.RecoverResponse{})
}

// checkForkServes answers the repeat of a finished fork, whose nodes may have rebooted since.
func (r *recovery) checkForkServes(ctx context.Context) error {
	reports := map[transport.NodeID]*peerpb.NodeReport{}
	for id, response := range r.recoverer.waitForConfirmations(ctx, r.survivors, true) {
		reports[id] = response.GetReport()
	}
	if warnings := r.recoverer.member.GetState().ListWaitWarnings(reports); len(warnings) > 0 {
		return apierror.New(apierror.InvalidArgument, "the fork has finished, but %s", warnings[0])
	}
	return nil
}

// checkCopiesAreSimultaneous refuses copies that would find their disks outdated once they are in one incarnation.
func (r *recovery) checkCopiesAreSimultaneous(ctx context.Context) error {
	// The first inspection collects the witnessed stamps, and the second has their owners check them.
	for range 2 {
		if _, err := r.inspectSurvivors(ctx); err != nil {
			return err
		}
	}
	isCurrent := func(id transport.NodeID) bool { return !r.inspections[id].LacksWitnessedStamp }
	if outdated := slices.DeleteFunc(slices.Clone(r.survivors), isCurrent); len(outdated) > 0 {
		return apierror.New(apierror.InvalidArgument, "the copies of %s are older than another node's copy; "+
			"name them in --without, or copy the nodes while all are stopped", r.formatNames(outdated...))
	}
	return nil
}
