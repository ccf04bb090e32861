package recovery

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

const (
	inspectionTimeout   = 10 * time.Second
	confirmationTimeout = 10 * time.Second
	// forceTimeout includes applying a replica's backlog.
	forceTimeout = 2 * time.Minute
	// Recovered metadata skips the versions, and the shard and purge IDs, that lost updates may have used.
	recoveryVersionGap  = 1 << 32
	recoveryIDGap       = 100_000
	maxRandomPurgeIDGap = 1_000_000_000
)

// recovery is one call of Recover or Fork.
type recovery struct {
	command         identity.Command
	recoverer       *Recoverer
	state           *metadata.State
	lost, survivors []transport.NodeID
	// identities describes the survivors as they were before this call changed any.
	identities map[transport.NodeID]identity.Identity
	// transition is zero until every survivor has stored it.
	transition identity.Transition
	// inspections holds the survivors' responses to the last inspection.
	inspections map[transport.NodeID]*peerpb.InspectSurvivorResponse
}

// Recover continues every group that has no majority without the nodes in request, from its most
// recent surviving log. It is a dry run unless request accepts the loss of data. It needs no
// metadata leader, and repeating it completes an interrupted call.
func (c *Recoverer) Recover(ctx context.Context, request *lagboundv1.RecoverRequest) (*lagboundv1.RecoverResponse, error) {
	r, err := c.newRecovery(identity.Recover, request.LostNodes)
	if err != nil {
		return nil, err
	}
	if !identity.Recover.Accepts(c.member.GetIdentity()) {
		return nil, cmp.Or(c.member.CheckAttached(),
			error(apierror.New(apierror.InvalidArgument, "%s", c.member.DescribeUnfinishedCommand(r.state))))
	}
	// The command would give up that node, which may have the latest writes.
	if warning := c.config.Discoverer.ProbeNewerNode(ctx); warning != "" {
		return nil, apierror.New(apierror.InvalidArgument, "%s", warning)
	}
	if err := r.locateSurvivors(ctx); err != nil {
		return nil, err
	}
	if err := r.checkEarlierReleasesStopped(ctx); err != nil {
		return nil, err
	}
	plan, err := r.inspectSurvivors(ctx)
	if err != nil {
		return nil, err
	}
	isResumed := plan.isResumed || slices.ContainsFunc(r.lost, plan.state.IsBeingRecovered) ||
		len(identity.FindUnfinished(r.listIdentities())) > 0
	if len(plan.shardIDs)+len(plan.extractions) == 0 && !plan.isMetadataLost && !isResumed {
		if request.AcceptDataLoss && len(r.lost) > 0 && plan.state.HasFinishedRecovery(r.lost) {
			fields, embeddings := listRecoveredNames(plan.state.Schema)
			return &lagboundv1.RecoverResponse{Recovered: true, RecoveredFields: fields, RecoveredEmbeddings: embeddings}, nil
		}
		return nil, apierror.New(apierror.InvalidArgument,
			"every shard and the metadata have a live majority, so there is nothing to recover; "+
				"replace or decommission the nodes that are down")
	}
	response := &lagboundv1.RecoverResponse{Recovered: request.AcceptDataLoss}
	if !request.AcceptDataLoss {
		plan.describeIn(response)
		plan.describeExtractions(response)
		return response, nil
	}
	if err := r.runToCompletion(ctx, response); err != nil {
		return nil, err
	}
	return response, nil
}

// runToCompletion makes all changes of the command, and describes them in response.
func (r *recovery) runToCompletion(ctx context.Context, response *lagboundv1.RecoverResponse) error {
	err := r.enterIncarnation(ctx)
	if err == nil {
		err = r.recoverGroups(ctx, response)
	}
	if err != nil {
		return apierror.New(apierror.OutcomeUnknown, "%s was interrupted, so repeat the request: %v", r.command, err)
	}
	r.recoverer.waitForConfirmations(ctx, r.survivors, false)
	return nil
}

func (c *Recoverer) newRecovery(command identity.Command, lostNames []string) (*recovery, error) {
	r := &recovery{command: command, recoverer: c, state: c.member.GetState()}
	if r.state == nil {
		return nil, metadata.NewUninitializedError()
	}
	if len(lostNames) > metadata.MaxNodeCount {
		return nil, apierror.New(apierror.InvalidArgument,
			"the request names %d nodes, expected at most %d", len(lostNames), metadata.MaxNodeCount)
	}
	for _, name := range lostNames {
		if r.state.FindNodeByName(name) == nil && !slices.Contains(r.state.DecommissionedNames, name) {
			return nil, apierror.New(apierror.NotFound, "the cluster has no node called %.200q; "+
				"omit a lost node that joined while this one was down, and it is lost with the others", name)
		}
		if name == c.config.Self.Name {
			return nil, newNotLostError(name)
		}
	}
	for _, node := range r.state.Nodes {
		if slices.Contains(lostNames, node.Name) || r.state.IsVacant(node.ID) {
			r.lost = append(r.lost, node.ID)
		} else {
			r.survivors = append(r.survivors, node.ID)
		}
	}
	return r, nil
}

func newNotLostError(names ...string) error {
	slices.Sort(names)
	return apierror.New(apierror.InvalidArgument,
		"the request names nodes that are running with their data: %s", strings.Join(names, ", "))
}

// checkEarlierReleasesStopped finds the running lost nodes that inspectSurvivors cannot poll, because their
// release does not run beside this one. No later message stops such a node.
func (r *recovery) checkEarlierReleasesStopped(ctx context.Context) error {
	if r.state.IsFinalized() {
		return nil
	}
	discoverer := r.recoverer.config.Discoverer
	addresses := slices.Concat(r.state.ListPeerAddresses(), discoverer.ListSeeds())
	running := slices.DeleteFunc(discoverer.FindEarlierReleaseNodes(ctx, addresses), func(id transport.NodeID) bool {
		return !slices.Contains(r.lost, id)
	})
	if len(running) > 0 {
		return newNotLostError(r.state.ListNames(running)...)
	}
	return nil
}

func (r *recovery) inspectSurvivors(ctx context.Context) (*recoveryPlan, error) {
	inspect := func(ctx context.Context, node transport.NodeID) (*peerpb.InspectSurvivorResponse, error) {
		request := &peerpb.InspectSurvivorRequest{LostNodes: transport.ConvertIDs[uint64](r.lost)}
		for _, previous := range r.inspections {
			if stamp := previous.WitnessedStamps[uint64(node)]; stamp != nil {
				request.WitnessedStamps = append(request.WitnessedStamps, stamp)
			}
		}
		return r.getClient(ctx, node).InspectSurvivor(ctx, request)
	}
	responses, err := concurrent.CallInParallel(ctx, inspectionTimeout, r.survivors, inspect)
	if status.Code(err) == codes.FailedPrecondition {
		return nil, apierror.New(apierror.Unavailable, "a node changed its incarnation during the request, so repeat it: %v", err)
	}
	if err != nil {
		silent := slices.DeleteFunc(slices.Clone(r.survivors), func(node transport.NodeID) bool { return responses[node] != nil })
		return nil, r.newAbsenceError(silent, err)
	}
	for _, response := range responses {
		if len(response.ResponsiveNodes) > 0 {
			return nil, newNotLostError(r.state.ListNames(transport.ConvertIDs[transport.NodeID](response.ResponsiveNodes))...)
		}
	}
	r.inspections = responses
	plan, err := newRecoveryPlan(responses, r.lost)
	if err != nil && !slices.Equal(r.state.RetiredNodes, r.recoverer.member.GetState().RetiredNodes) {
		return nil, apierror.New(apierror.Unavailable, "nodes were retired during the request, so repeat it")
	}
	return plan, err
}

// recoverGroups retires the lost nodes last, so that the names in a repeated request
// mean the same node IDs until everything else is done.
func (r *recovery) recoverGroups(ctx context.Context, response *lagboundv1.RecoverResponse) error {
	header := statemachine.Header{Version: uint8(version.Current)}
	command := statemachine.EncodeEntry(header, []statemachine.Command{&statemachine.Recovery{}})
	// A recovered log may hold a split, whose new shard needs another round.
	for forcedIDs := []uint64(nil); ; {
		plan, err := r.inspectSurvivors(ctx)
		if err != nil {
			return err
		}
		if len(plan.extractions) > 0 {
			if err := r.recordBeginning(ctx, plan); err != nil {
				return err
			}
			if err := r.extractShards(ctx, plan); err != nil {
				return err
			}
			continue
		}
		// A forced copy counts as lost until its next copy check.
		plan.shardIDs = slices.DeleteFunc(plan.shardIDs, func(id uint64) bool { return slices.Contains(forcedIDs, id) })
		forcedIDs = append(forcedIDs, plan.shardIDs...)
		plan.describeIn(response)
		if len(plan.shardIDs) == 0 {
			failpoint.Reach("recover/before-metadata")
			return r.updateMetadata(ctx, plan, response)
		}
		if err := r.recordBeginning(ctx, plan); err != nil {
			return err
		}
		force := func(ctx context.Context, id uint64) (*peerpb.ForceMembershipResponse, error) {
			return r.forceMembership(ctx, plan, id, command)
		}
		if _, err := concurrent.CallInParallel(ctx, forceTimeout, plan.shardIDs, force); err != nil {
			return err
		}
	}
}

func (r *recovery) forceMembership(
	ctx context.Context, plan *recoveryPlan, group uint64, command []byte,
) (*peerpb.ForceMembershipResponse, error) {
	source, logSource := plan.replicas[group][0], plan.logSources[group]
	request := &peerpb.ForceMembershipRequest{
		Group: group, LastIndex: logSource.LastIndex, LastTerm: logSource.LastTerm, Command: command,
	}
	if logSource.node != source.node {
		request.LogSource = uint64(logSource.node)
	}
	for _, replica := range plan.replicas[group] {
		// An unconfirmed copy receives no entries, so it would keep awaiting the removed voters.
		if replica.node == source.node || !replica.UnconfirmedCopy {
			request.Survivors = append(request.Survivors, uint64(replica.node))
		}
	}
	return r.getClient(ctx, source.node).ForceMembership(ctx, request)
}

// recordBeginning has nothing to do for metadata without a majority, which takes no update before updateMetadata.
func (r *recovery) recordBeginning(ctx context.Context, plan *recoveryPlan) error {
	if plan.isMetadataLost {
		return nil
	}
	return r.updateState(ctx, func(state *metadata.State) { state.BeginRecovery(r.lost) })
}

func (r *recovery) updateState(ctx context.Context, mutate func(*metadata.State)) error {
	ctx, cancel := context.WithTimeout(ctx, forceTimeout)
	defer cancel()
	// Update alone would not wait for the election that follows a change of incarnation.
	if _, err := r.recoverer.member.Refresh(ctx); err != nil {
		return err
	}
	_, err := r.recoverer.member.Update(ctx, func(state *metadata.State) error {
		mutate(state)
		return r.checkNotSuperseded()
	})
	return err
}

// checkNotSuperseded keeps the metadata from recording an incarnation that a concurrent command has replaced.
func (r *recovery) checkNotSuperseded() error {
	if id := r.recoverer.member.GetIdentity().Incarnation.ID; id != r.transition.ID {
		return fmt.Errorf("another request has replaced incarnation %016x with %016x", r.transition.ID, id)
	}
	return nil
}

func (r *recovery) updateMetadata(ctx context.Context, plan *recoveryPlan, response *lagboundv1.RecoverResponse) error {
	if !plan.isMetadataLost {
		return r.updateState(ctx, func(state *metadata.State) { state.RecordRecovery(r.transition, plan.describeGroups()) })
	}
	fieldTypes, drops, err := r.collectFieldTypes(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, forceTimeout)
	defer cancel()
	next := plan.state.Clone()
	if response.RecoveredFields, err = declareLostFields(next.Schema, fieldTypes); err != nil {
		return err
	}
	response.RecoveredEmbeddings = repeatLostEmbeddingChanges(next.Schema, fieldTypes, drops)
	next.RecordRecovery(r.transition, plan.describeGroups())
	next.Version += recoveryVersionGap
	next.RecoveredVersion = next.Version
	next.NextShardID += recoveryIDGap
	// Clients hold purge IDs, also from another recovery of the same state.
	next.NextPurgeID += recoveryIDGap + rand.Uint64N(maxRandomPurgeIDGap)
	encoded, err := metadata.EncodeState(next)
	if err := cmp.Or(err, r.checkNotSuperseded()); err != nil {
		return err
	}
	if _, err := r.forceMembership(ctx, plan, uint64(metadata.MetadataGroup), encoded.Data); err != nil {
		return err
	}
	_, err = r.recoverer.member.Refresh(ctx)
	return err
}

// describeIn adds the groups that have lost their majority to response.
func (p *recoveryPlan) describeIn(response *lagboundv1.RecoverResponse) {
	if p.isMetadataLost {
		response.MetadataSourceNode = p.getNodeName(p.replicas[uint64(metadata.MetadataGroup)][0])
	}
	for _, id := range p.shardIDs {
		source := p.replicas[id][0]
		response.Shards = append(response.Shards, &lagboundv1.RecoveredShard{
			Id: id, SourceNode: p.getNodeName(source), RecordCount: source.RecordCount, LeaderlessMs: source.LeaderlessMs,
		})
	}
}
