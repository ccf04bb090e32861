package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// recoveryService is a surviving node's part in Recover.
type recoveryService struct {
	peerpb.UnimplementedRecoveryServer
	manager *Manager
}

func (s *recoveryService) InspectSurvivor(
	ctx context.Context, request *peerpb.InspectSurvivorRequest,
) (*peerpb.InspectSurvivorResponse, error) {
	return serveIfRunning(ctx, s.manager, request, s.manager.serveInspectSurvivor)
}

func (s *recoveryService) EnterIncarnation(
	ctx context.Context, request *peerpb.EnterIncarnationRequest,
) (*peerpb.EnterIncarnationResponse, error) {
	return serveIfRunning(ctx, s.manager, request, s.manager.serveEnterIncarnation)
}

func (s *recoveryService) ForceMembership(
	ctx context.Context, request *peerpb.ForceMembershipRequest,
) (*peerpb.ForceMembershipResponse, error) {
	return serveIfRunning(ctx, s.manager, request, s.manager.serveForceMembership)
}

func (s *recoveryService) ReadLog(ctx context.Context, request *peerpb.ReadLogRequest) (*peerpb.ReadLogResponse, error) {
	return serveIfRunning(ctx, s.manager, request, s.manager.serveReadLog)
}

func (m *Manager) serveInspectSurvivor(
	ctx context.Context, request *peerpb.InspectSurvivorRequest,
) (*peerpb.InspectSurvivorResponse, error) {
	if m.GetState() == nil {
		return nil, newUninitializedError()
	}
	unbanned := slices.DeleteFunc(convertIDs[transport.NodeID](request.LostNodes), m.host.IsBanned)
	responsive := slices.Collect(maps.Keys(m.pollNodes(ctx, unbanned, false)))
	response := &peerpb.InspectSurvivorResponse{
		ResponsiveNodes: convertIDs[uint64](responsive), HasBanned: len(unbanned) == 0,
		LoggedFieldTypes: map[uint32]uint32{}, ListsFields: true,
	}
	m.inspectStamps(request, response)
	if err := m.inspectMetadata(response); err != nil {
		return nil, err
	}
	report, err := m.config.LocalData.GetReport(ctx, &peerpb.GetReportRequest{})
	for _, reported := range report.GetReplicas() {
		err = errors.Join(err, m.inspectShard(response, reported))
	}
	return response, err
}

func (m *Manager) inspectMetadata(response *peerpb.InspectSurvivorResponse) error {
	newest := m.localCopy.current.Load()
	if stored := m.register.Load(); stored != nil && stored.value.Load().state.Version > newest.Version {
		newest = stored.value.Load().state
	}
	survivor, err := m.inspectGroup(MetadataGroup, func(command []byte) error {
		proposal, err := decodeState(command)
		if err == nil && proposal.canReplace(newest.State) {
			newest = proposal
		}
		return err
	})
	if survivor != nil {
		response.Replicas = append(response.Replicas, survivor)
	}
	response.State = newest.data
	return err
}

func (m *Manager) inspectShard(response *peerpb.InspectSurvivorResponse, reported *peerpb.ReplicaReport) error {
	keyRange := reported.GetShard().GetRange().ToRange()
	var pendingIDs []uint64
	survivor, err := m.inspectGroup(membership.GroupID(reported.GetShard().GetId()), func(command []byte) error {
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
func (m *Manager) inspectGroup(id membership.GroupID, visit func(command []byte) error) (*peerpb.SurvivingReplica, error) {
	group := m.host.GetGroup(id)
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

func (m *Manager) serveEnterIncarnation(
	ctx context.Context, request *peerpb.EnterIncarnationRequest,
) (*peerpb.EnterIncarnationResponse, error) {
	var transition identity.Transition
	if err := json.Unmarshal(request.Transition, &transition); err != nil {
		return nil, fmt.Errorf("decode the transition: %w", err)
	}
	return &peerpb.EnterIncarnationResponse{}, m.EnterIncarnation(ctx, request.PreviousIncarnationId, transition)
}

// inspectStamps compares request.WitnessedStamps with the Raft log, and lists those that this node has witnessed.
func (m *Manager) inspectStamps(request *peerpb.InspectSurvivorRequest, response *peerpb.InspectSurvivorResponse) {
	witness := m.host.GetWitness()
	response.LacksWitnessedStamp = slices.ContainsFunc(request.WitnessedStamps, func(stamp *peerpb.WitnessedStamp) bool {
		return !witness.ContainsStamp(lineage.Stamp{Epoch: stamp.Epoch, Counter: stamp.Counter})
	})
	response.WitnessedStamps = map[uint64]*peerpb.WitnessedStamp{}
	for _, node := range m.GetState().Nodes {
		if stamp := witness.GetWitnessedStamp(uint64(node.ID)); stamp != (lineage.Stamp{}) {
			response.WitnessedStamps[uint64(node.ID)] = &peerpb.WitnessedStamp{Epoch: stamp.Epoch, Counter: stamp.Counter}
		}
	}
}

func (m *Manager) findGroup(id uint64) (*host.Group, error) {
	if group := m.host.GetGroup(membership.GroupID(id)); group != nil {
		return group, nil
	}
	return nil, fmt.Errorf("node %s has no replica of group %d", m.config.Self.Name, id)
}

func (m *Manager) serveReadLog(_ context.Context, request *peerpb.ReadLogRequest) (*peerpb.ReadLogResponse, error) {
	group, err := m.findGroup(request.Group)
	if err != nil {
		return nil, err
	}
	entries, err := group.ExportEntries(request.AfterIndex)
	return &peerpb.ReadLogResponse{Entries: entries}, err
}

// copyLog makes the log of group equal to the one on request.LogSource.
func (m *Manager) copyLog(ctx context.Context, group *host.Group, request *peerpb.ForceMembershipRequest) error {
	source := peerpb.NewRecoveryClient(m.config.Transport.GetConnection(transport.NodeID(request.LogSource)))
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
	m.config.Logger.Info("copied a more recent log", "group", request.Group, "peer", transport.NodeID(request.LogSource))
	return nil
}

func (m *Manager) serveForceMembership(
	ctx context.Context, request *peerpb.ForceMembershipRequest,
) (*peerpb.ForceMembershipResponse, error) {
	group, err := m.findGroup(request.Group)
	if err == nil && request.LogSource != 0 {
		err = m.copyLog(ctx, group, request)
	}
	if err != nil {
		return nil, err
	}
	last := wal.EntryID{Index: request.LastIndex, Term: request.LastTerm}
	index, err := group.ForceMembership(last, convertIDs[transport.NodeID](request.Survivors), request.Command)
	if err != nil {
		return nil, err
	}
	m.config.Logger.Warn("the group continues without its lost majority", "group", request.Group, "last_index", last.Index)
	failpoint.Reach("recover/after-force")
	for group.GetStatus().AppliedIndex < index {
		if !waitForEvent(ctx, nil, exchangeRetryInterval) {
			return nil, ctx.Err()
		}
	}
	return &peerpb.ForceMembershipResponse{}, nil
}
