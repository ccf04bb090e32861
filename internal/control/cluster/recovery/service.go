package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/control/cluster/discovery"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

func serveIfRunning[Request, Response any](
	ctx context.Context, c *Recoverer, request *Request, handler func(context.Context, *Request) (*Response, error),
) (*Response, error) {
	if err := c.member.CheckRunning(); err != nil {
		return nil, err
	}
	return handler(ctx, request)
}

// recoveryService is a surviving node's part in Recover.
type recoveryService struct {
	peerpb.UnimplementedRecoveryServer
	recoverer *Recoverer
}

func (s *recoveryService) InspectSurvivor(
	ctx context.Context, request *peerpb.InspectSurvivorRequest,
) (*peerpb.InspectSurvivorResponse, error) {
	return serveIfRunning(ctx, s.recoverer, request, s.recoverer.serveInspectSurvivor)
}

func (s *recoveryService) EnterIncarnation(
	ctx context.Context, request *peerpb.EnterIncarnationRequest,
) (*peerpb.EnterIncarnationResponse, error) {
	return serveIfRunning(ctx, s.recoverer, request, s.recoverer.serveEnterIncarnation)
}

func (s *recoveryService) ForceMembership(
	ctx context.Context, request *peerpb.ForceMembershipRequest,
) (*peerpb.ForceMembershipResponse, error) {
	return serveIfRunning(ctx, s.recoverer, request, s.recoverer.serveForceMembership)
}

func (s *recoveryService) ReadLog(ctx context.Context, request *peerpb.ReadLogRequest) (*peerpb.ReadLogResponse, error) {
	return serveIfRunning(ctx, s.recoverer, request, s.recoverer.serveReadLog)
}

func (c *Recoverer) serveInspectSurvivor(
	ctx context.Context, request *peerpb.InspectSurvivorRequest,
) (*peerpb.InspectSurvivorResponse, error) {
	if c.member.GetState() == nil {
		return nil, metadata.NewUninitializedError()
	}
	unbanned := slices.DeleteFunc(transport.ConvertIDs[transport.NodeID](request.LostNodes), c.member.GetHost().IsBanned)
	responsive := slices.Collect(maps.Keys(c.member.PollNodesWithin(ctx, discovery.GuardTimeout, unbanned, false)))
	response := &peerpb.InspectSurvivorResponse{
		ResponsiveNodes: transport.ConvertIDs[uint64](responsive), HasBanned: len(unbanned) == 0,
		LoggedFieldTypes: map[uint32]uint32{}, ListsFields: true,
	}
	c.inspectStamps(request, response)
	if err := c.inspectMetadata(response); err != nil {
		return nil, err
	}
	report, err := c.config.LocalData.GetReport(ctx, &peerpb.GetReportRequest{})
	for _, reported := range report.GetReplicas() {
		err = errors.Join(err, c.inspectShard(response, reported))
	}
	return response, err
}

func (c *Recoverer) inspectMetadata(response *peerpb.InspectSurvivorResponse) error {
	newest := c.member.GetStoredState()
	survivor, err := c.inspectGroup(metadata.MetadataGroup, func(command []byte) error {
		proposal, err := metadata.DecodeState(command)
		if err == nil && proposal.CanReplace(newest.State) {
			newest = proposal
		}
		return err
	})
	if survivor != nil {
		response.Replicas = append(response.Replicas, survivor)
	}
	response.State = newest.Data
	return err
}

func (c *Recoverer) inspectShard(response *peerpb.InspectSurvivorResponse, reported *peerpb.ReplicaReport) error {
	keyRange := reported.GetShard().GetRange().ToRange()
	var pendingIDs []uint64
	survivor, err := c.inspectGroup(membership.GroupID(reported.GetShard().GetId()), func(command []byte) error {
		remaining, newShardID, err := statemachine.PredictSplit(command, keyRange)
		if newShardID != 0 {
			keyRange, pendingIDs = remaining, append(pendingIDs, newShardID)
		}
		return cmp.Or(err, statemachine.CollectFieldTypes(command, response.LoggedFieldTypes))
	})
	if survivor != nil {
		survivor.Shard.Range, survivor.PendingShardIds = peerpb.NewRange(keyRange), pendingIDs
		survivor.RecordCount, survivor.AppliedRange = reported.RecordCount, reported.GetShard().GetRange()
		response.Replicas = append(response.Replicas, survivor)
	}
	return err
}

// inspectGroup visits the unapplied commands. It returns nil if the node has no replica, or a fenced one.
// A replica that is stopped for the moment gives an error, because it may have the most recent log.
func (c *Recoverer) inspectGroup(id membership.GroupID, visit func(command []byte) error) (*peerpb.SurvivingReplica, error) {
	group := c.member.GetHost().GetGroup(id)
	if group == nil {
		return nil, nil
	}
	tail, err := group.ScanLogTail(visit)
	if errors.Is(err, replica.ErrFenced) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	survivor := &peerpb.SurvivingReplica{
		Shard: group.GetStatus().ToShardInfo(uint64(id), nil), LastIndex: tail.State.Index, LastTerm: tail.State.Term,
		UnconfirmedCopy: group.IsUnconfirmedCopy(), LogOnly: tail.IsLogOnly, FirstIndex: tail.FirstIndex,
		CommitIndex: tail.CommitIndex, LastIndexByTerm: tail.LastIndexByTerm,
	}
	if tail.LeaderlessDuration != nil {
		survivor.LeaderlessMs = new(uint64(tail.LeaderlessDuration.Milliseconds()))
	}
	return survivor, nil
}

func (c *Recoverer) serveEnterIncarnation(
	ctx context.Context, request *peerpb.EnterIncarnationRequest,
) (*peerpb.EnterIncarnationResponse, error) {
	var transition identity.Transition
	if err := json.Unmarshal(request.Transition, &transition); err != nil {
		return nil, fmt.Errorf("decode the transition: %w", err)
	}
	return &peerpb.EnterIncarnationResponse{}, c.member.EnterIncarnation(ctx, request.PreviousIncarnationId, transition)
}

// inspectStamps compares request.WitnessedStamps with the Raft log, and lists those that this node has witnessed.
func (c *Recoverer) inspectStamps(request *peerpb.InspectSurvivorRequest, response *peerpb.InspectSurvivorResponse) {
	witness := c.member.GetHost().GetWitness()
	response.LacksWitnessedStamp = slices.ContainsFunc(request.WitnessedStamps, func(stamp *peerpb.WitnessedStamp) bool {
		return !witness.ContainsStamp(lineage.Stamp{Epoch: stamp.Epoch, Counter: stamp.Counter})
	})
	response.WitnessedStamps = map[uint64]*peerpb.WitnessedStamp{}
	for _, node := range c.member.GetState().Nodes {
		if stamp := witness.GetWitnessedStamp(uint64(node.ID)); stamp != (lineage.Stamp{}) {
			response.WitnessedStamps[uint64(node.ID)] = &peerpb.WitnessedStamp{Epoch: stamp.Epoch, Counter: stamp.Counter}
		}
	}
}

func (c *Recoverer) findGroup(id uint64) (*host.Group, error) {
	if group := c.member.GetHost().GetGroup(membership.GroupID(id)); group != nil {
		return group, nil
	}
	return nil, fmt.Errorf("node %s has no replica of group %d", c.config.Self.Name, id)
}

func (c *Recoverer) serveReadLog(_ context.Context, request *peerpb.ReadLogRequest) (*peerpb.ReadLogResponse, error) {
	group, err := c.findGroup(request.Group)
	if err != nil {
		return nil, err
	}
	entries, err := group.ExportEntries(request.AfterIndex)
	return &peerpb.ReadLogResponse{Entries: entries}, err
}

// copyLog makes the log of group equal to the one on request.LogSource.
func (c *Recoverer) copyLog(ctx context.Context, group *host.Group, request *peerpb.ForceMembershipRequest) error {
	source := peerpb.NewRecoveryClient(c.config.Transport.GetConnection(transport.NodeID(request.LogSource)))
	for index := group.GetStatus().CommitIndex; index < request.LastIndex; {
		response, err := source.ReadLog(ctx, &peerpb.ReadLogRequest{Group: request.Group, AfterIndex: index})
		if err != nil {
			return err
		}
		index, err = group.ImportEntries(response.Entries)
		if err != nil {
			return err
		}
		failpoint.Reach("recover/after-copy")
	}
	c.config.Logger.Info("copied a more recent log", "group", request.Group, "peer", transport.NodeID(request.LogSource))
	return nil
}

func (c *Recoverer) serveForceMembership(
	ctx context.Context, request *peerpb.ForceMembershipRequest,
) (*peerpb.ForceMembershipResponse, error) {
	group, err := c.findGroup(request.Group)
	if err == nil && request.LogSource != 0 {
		err = c.copyLog(ctx, group, request)
	}
	if err != nil {
		return nil, err
	}
	last := wal.EntryID{Index: request.LastIndex, Term: request.LastTerm}
	index, err := group.ForceMembership(last, transport.ConvertIDs[transport.NodeID](request.Survivors), request.Command)
	if err != nil {
		return nil, err
	}
	c.config.Logger.Warn("the group continues without its lost majority", "group", request.Group, "last_index", last.Index)
	failpoint.Reach("recover/after-force")
	for group.GetStatus().AppliedIndex < index {
		if !concurrent.WaitForEvent(ctx, nil, retryInterval) {
			return nil, ctx.Err()
		}
	}
	return &peerpb.ForceMembershipResponse{}, nil
}
