package cluster

import (
	"cmp"
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/placement"
	"github.com/lagbound/lagbound/internal/index/textindex/textschema"
)

const (
	defaultReplicaCount = 3
	maxReplicaCount     = 7
	defaultLagBound     = 5 * time.Second
	minLagBound         = 100 * time.Millisecond
	maxLagBound         = time.Hour

	initRetryInterval = 50 * time.Millisecond
	// After replicaTimeout, init accepts a majority of serving replicas.
	replicaTimeout = 5 * time.Second
)

// initOptions is a validated InitRequest, with its defaults applied.
type initOptions struct {
	schema       *record.Schema
	replicaCount int
	// shardCount is 0 for one shard per node.
	shardCount        int
	lagBound          time.Duration
	expectedNodeCount int
	// expectedRecordCounts divides the key space into equal ranges, or is empty.
	expectedRecordCounts []uint64
}

func parseInitRequest(request *lagboundv1.InitRequest) (*initOptions, error) {
	schema, err := parseSchema(request.GetSchema())
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	for _, name := range request.GetUnindexedFields() {
		field, isDeclared := schema.FindField(name)
		if !isDeclared {
			return nil, apierror.New(apierror.InvalidArgument, "unindexed_fields has %.100q, which is not in the schema", name)
		}
		schema.Dropped |= record.NewFieldSet(field.ID)
	}
	if err := textschema.InitializeIndex(schema, version.Current); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	replicaCount := cmp.Or(request.GetReplicas(), defaultReplicaCount)
	nodeCount := cmp.Or(request.GetExpectNodes(), replicaCount)
	lagBoundMs := cmp.Or(request.GetLagBoundMs(), uint64(defaultLagBound.Milliseconds()))
	switch {
	case replicaCount > maxReplicaCount:
		return nil, apierror.New(apierror.InvalidArgument, "replicas is %d, expected 1 to %d", replicaCount, maxReplicaCount)
	case nodeCount > metadata.MaxNodeCount:
		return nil, apierror.New(apierror.InvalidArgument, "expect_nodes is %d, expected at most %d",
			nodeCount, metadata.MaxNodeCount)
	case nodeCount < replicaCount:
		return nil, apierror.New(apierror.InvalidArgument,
			"replicas is %d, but expect_nodes is %d, and each replica needs its own node", replicaCount, nodeCount)
	case request.GetShards() > placement.MaxShardCount:
		return nil, apierror.New(apierror.InvalidArgument, "shards is %d, expected 1 to %d",
			request.GetShards(), placement.MaxShardCount)
	case len(request.GetExpectedRecordCounts()) > record.MaxHashRangeCount:
		return nil, apierror.New(apierror.InvalidArgument, "expected_record_counts has %d elements, expected at most %d",
			len(request.GetExpectedRecordCounts()), record.MaxHashRangeCount)
	case lagBoundMs < uint64(minLagBound.Milliseconds()) || lagBoundMs > uint64(maxLagBound.Milliseconds()):
		return nil, apierror.New(apierror.InvalidArgument, "lag_bound_ms is %d, expected %d to %d",
			lagBoundMs, minLagBound.Milliseconds(), maxLagBound.Milliseconds())
	}
	return &initOptions{
		schema: schema, replicaCount: int(replicaCount), shardCount: int(request.GetShards()),
		lagBound: time.Duration(lagBoundMs) * time.Millisecond, expectedNodeCount: int(nodeCount),
		expectedRecordCounts: request.GetExpectedRecordCounts(),
	}, nil
}

func parseSchema(message *lagboundv1.Schema) (*record.Schema, error) {
	embeddings, err := metadata.ParseEmbeddings(message)
	if err != nil {
		return nil, err
	}
	fieldTypes := maps.Clone(message.GetFields())
	delete(fieldTypes, lagboundv1.InitReleaseKey)
	if len(fieldTypes) == 0 {
		fieldTypes = record.DefaultFieldTypes
	}
	schema := &record.Schema{}
	return schema, cmp.Or(schema.SetInitialEmbeddings(embeddings), schema.AddFields(fieldTypes),
		textschema.ParseSchema(schema, message))
}

// Init creates a cluster from the nodes that it can reach, once there are at
// least expect_nodes, unless one of them is in a cluster already. It returns
// when every shard has a leader and its replicas serve. Repeating it is safe.
func (m *Manager) Init(ctx context.Context, request *lagboundv1.InitRequest) (created bool, err error) {
	options, err := parseInitRequest(request)
	if err != nil {
		return false, err
	}
	clusterID := 1 + rand.Uint64N(math.MaxUint64)
	proposer := proposer{manager: m}
	var refusal *apierror.Error
	for m.GetState() == nil {
		err := m.createCluster(ctx, &proposer, clusterID, options)
		if err == nil {
			continue
		}
		// An attempt that ctx cut short says less than the previous one.
		if refusal == nil || ctx.Err() == nil {
			refusal = apierror.From(err, apierror.Unavailable)
		}
		if refusal.Code != apierror.Unavailable || m.lifetime.Err() != nil ||
			!concurrent.WaitForEvent(ctx, nil, initRetryInterval+rand.N(initRetryInterval<<min(proposer.conflictCount, 5))) {
			return false, refusal
		}
	}
	state, err := m.Refresh(ctx)
	if err != nil {
		return false, err
	}
	if err := cmp.Or(checkSchema(state.Schema, options.schema), checkTextSettings(state.Schema, request.GetSchema()),
		checkExplicitOptions(state, request)); err != nil {
		return false, err
	}
	if created = state.ClusterID == clusterID; !created {
		if err := m.placeEmptyShards(ctx, options.expectedRecordCounts); err != nil {
			return false, err
		}
	}
	return created, m.waitUntilServing(ctx)
}

// createCluster makes one attempt to give this node a state.
func (m *Manager) createCluster(ctx context.Context, proposer *proposer, clusterID uint64, options *initOptions) error {
	if !m.isStarted.Load() {
		return apierror.New(apierror.Unavailable, "node %s is starting", m.config.Self.Name)
	}
	nodes, hasAnswered, hasFoundCluster := m.discoverer.CollectReachableNodes(ctx)
	if hasFoundCluster {
		return apierror.New(apierror.Unavailable, "the cluster exists already, but node %s has not joined it yet",
			m.config.Self.Name)
	}
	// Shorter names first, so that n2 precedes n10.
	slices.SortFunc(nodes, func(a, b metadata.Node) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	for i := 1; i < len(nodes); i++ {
		if nodes[i].Name == nodes[i-1].Name {
			return apierror.New(apierror.InvalidArgument, "the nodes at %s and %s both have the name %s; give each its own --name",
				nodes[i-1].PeerAddress, nodes[i].PeerAddress, nodes[i].Name)
		}
	}
	nodeCount := countRegularNodes(nodes)
	if nodeCount < options.expectedNodeCount {
		return apierror.New(apierror.Unavailable, "found %d nodes, expected %d; check that the others run, and their --join, "+
			"and that they have no --spare", nodeCount, options.expectedNodeCount)
	}
	if err := m.discoverer.CheckSeedQuorum(ctx, hasAnswered); err != nil {
		return err
	}
	state := newInitialState(clusterID, nodes, options)
	if err := textschema.InitializeIndex(state.Schema, state.GetClusterVersion()); err != nil {
		return apierror.From(err, apierror.InvalidArgument)
	}
	proposal, err := metadata.EncodeState(state)
	if err != nil {
		return err
	}
	return proposer.chooseState(ctx, nodes, proposal)
}

func countRegularNodes(nodes []metadata.Node) int {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(node metadata.Node) bool { return node.IsSpare }))
}

func newInitialState(clusterID uint64, nodes []metadata.Node, options *initOptions) *metadata.State {
	state := &metadata.State{
		Version: 1, ClusterID: clusterID, Schema: options.schema, LagBound: options.lagBound, ReplicaCount: options.replicaCount,
		Nodes: nodes, InitialNodeCount: countRegularNodes(nodes), NextShardID: 1, NextPurgeID: 1,
		ClusterVersion: version.Previous,
	}
	if len(state.ListNodesBelow(version.Current)) == 0 {
		state.ClusterVersion = version.Current
	}
	for _, keyRange := range record.FullRange.Divide(cmp.Or(options.shardCount, state.InitialNodeCount)) {
		state.Shards = append(state.Shards, metadata.Shard{ID: state.AllocateShardID(), Range: keyRange})
	}
	model := metadata.NewModel(state, nil, nil)
	setExpectedRecordCounts(model, state, options.expectedRecordCounts)
	model.PlaceInitially()
	state.ApplyModel(model)
	for _, shard := range state.ListGroups() {
		// The first initial node campaigns at once.
		shard.InitialNodes = slices.Clone(shard.Target)
		if index := slices.Index(shard.InitialNodes, shard.PreferredLeader); index > 0 {
			shard.InitialNodes[0], shard.InitialNodes[index] = shard.InitialNodes[index], shard.InitialNodes[0]
		}
		shard.Members = slices.Sorted(slices.Values(shard.Target))
	}
	return state
}

// checkSchema accepts an existing schema that has gained fields or embeddings since init.
func checkSchema(existing, requested *record.Schema) error {
	if err := metadata.CheckEmbeddings(existing, requested.ListEmbeddings(), "the schema"); err != nil {
		return err
	}
	for _, field := range requested.Fields {
		if declared, _ := existing.FindField(field.Name); declared.GetTypeName() != field.GetTypeName() {
			return apierror.New(apierror.InvalidArgument, "the cluster exists already, without the %s field %q",
				field.GetTypeName(), field.Name)
		}
	}
	return nil
}

// checkTextSettings accepts an existing schema that has gained a language, synonyms or field options since init.
func checkTextSettings(existing *record.Schema, requested *lagboundv1.Schema) error {
	missingNames, err := textschema.ListMissingSettings(existing, requested)
	if err != nil {
		return apierror.New(apierror.InvalidArgument, "%v", err)
	}
	if len(missingNames) > 0 {
		return apierror.New(apierror.InvalidArgument, "the cluster exists already, without %s", strings.Join(missingNames, ", "))
	}
	return nil
}

// checkExplicitOptions ignores the counts of shards and nodes, which change after init.
func checkExplicitOptions(existing *metadata.State, request *lagboundv1.InitRequest) error {
	if count := int(request.GetReplicas()); count != 0 && count != existing.ReplicaCount {
		return apierror.New(apierror.InvalidArgument, "replicas is %d, but the cluster exists already with %d",
			count, existing.ReplicaCount)
	}
	if boundMs := int64(request.GetLagBoundMs()); boundMs != 0 && boundMs != existing.LagBound.Milliseconds() {
		return apierror.New(apierror.InvalidArgument, "lag_bound_ms is %d, but the cluster exists already with %d",
			boundMs, existing.LagBound.Milliseconds())
	}
	return nil
}

func (m *Manager) waitUntilServing(ctx context.Context) error {
	for start := time.Now(); ; {
		state, err := m.Refresh(ctx)
		if err != nil {
			return err
		}
		replicas := metadata.GroupReplicas(m.CollectReports(ctx))
		isMajorityEnough := time.Since(start) > replicaTimeout
		unready := metadata.FindElement(state.Shards, func(shard *metadata.Shard) bool {
			servingCount := len(metadata.ListServingNodes(replicas[shard.ID]))
			return metadata.FindLeader(replicas[shard.ID]) == 0 ||
				(servingCount < len(shard.Members) && (!isMajorityEnough || 2*servingCount <= len(shard.Members)))
		})
		if unready == nil {
			return nil
		}
		if !concurrent.WaitForEvent(ctx, nil, initRetryInterval) {
			return apierror.New(apierror.Unavailable, "the cluster exists, but shard %d does not serve yet", unready.ID)
		}
	}
}
