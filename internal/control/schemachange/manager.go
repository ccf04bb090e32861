// Package schemachange adds and drops field indexes and embeddings on a running cluster.
//
// A change is an update of the schema in the cluster's metadata, which each
// node's builder follows by itself. A node refuses queries on a field until its
// own backfill is complete, so no answer depends on the state recorded here.
package schemachange

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/index/textindex/textschema"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	requestTimeout  = 10 * time.Second
	estimateTimeout = 2 * time.Second
)

// Cluster is the part of *cluster.Manager that a Manager uses.
type Cluster interface {
	GetState() *metadata.State
	Update(context.Context, func(*metadata.State) error) (*metadata.State, error)
	IsLeader() bool
}

// Manager changes the schema from any node, and marks indexes ready while its
// node leads the metadata group. Its errors are *apierror.Error.
type Manager struct {
	cluster Cluster
	router  *routing.Router
	logger  *slog.Logger
	tasks   *concurrent.Group
}

// NewManager returns a manager that must be closed.
func NewManager(metadata Cluster, router *routing.Router, logger *slog.Logger) *Manager {
	manager := &Manager{cluster: metadata, router: router, logger: logger, tasks: concurrent.NewGroup()}
	manager.tasks.Start(manager.superviseBackfills)
	return manager
}

// Close stops the manager. Backfills continue.
func (m *Manager) Close() { m.tasks.Stop() }

// updateSchema raises the schema's version if change modifies the schema.
func (m *Manager) updateSchema(ctx context.Context, change func(context.Context, *metadata.State) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := m.cluster.Update(ctx, func(state *metadata.State) error {
		previous := *state.Clone().Schema
		err := change(ctx, state)
		inheritTextGuard(state, &previous)
		if !reflect.DeepEqual(*state.Schema, previous) {
			state.Schema.Version++
		}
		return err
	})
	if err != nil {
		return apierror.From(err, apierror.OutcomeUnknown)
	}
	return nil
}

// AddIndex declares a field, or takes one whose index was dropped, and starts
// its backfill. It does nothing if the field has an index of that type.
func (m *Manager) AddIndex(ctx context.Context, name, typeName string) error {
	if typeName == string(record.Text) {
		return m.AddTextIndex(ctx, name, textschema.FieldOptions{})
	}
	return m.updateSchema(ctx, func(ctx context.Context, state *metadata.State) error {
		schema := state.Schema
		_, wasDeclared := schema.FindField(name)
		field, err := declareField(schema, name, typeName)
		if err != nil || wasDeclared && !schema.Dropped.Contains(field.ID) {
			return err
		}
		if err := m.checkBuildLimit(ctx, state); err != nil {
			return err
		}
		startFieldBuild(state, field.ID)
		return m.checkMemory(ctx, state, field)
	})
}

// startFieldBuild counts a repeated add also before an upgrade is finalized. Release 0.6.0 only drops the counts.
func startFieldBuild(state *metadata.State, id record.FieldID) {
	schema := state.Schema
	if schema.Dropped.Contains(id) {
		counts := map[record.FieldID]uint32{}
		maps.Copy(counts, schema.AddCounts)
		counts[id]++
		schema.AddCounts = counts
	}
	schema.Building, schema.Dropped = record.NewFieldSet(id), schema.Dropped&^record.NewFieldSet(id)
}

// declareField returns the field called name, which it adds to schema if necessary.
func declareField(schema *record.Schema, name, typeName string) (record.Field, error) {
	field, isDeclared := schema.FindField(name)
	if !isDeclared {
		if err := schema.AddField(name, typeName); err != nil {
			return field, apierror.New(apierror.InvalidArgument, "%.300s", err)
		}
		return schema.Fields[len(schema.Fields)-1], nil
	}
	if field.GetTypeName() != typeName {
		return field, apierror.New(apierror.InvalidArgument,
			"type is %.16q, but field %q is declared as %s, which cannot change", typeName, name, field.GetTypeName())
	}
	return field, nil
}

// checkMemory asks the nodes whether field fits.
func (m *Manager) checkMemory(ctx context.Context, state *metadata.State, field record.Field) error {
	request := &peerpb.EstimateFieldRequest{
		FieldId: uint32(field.ID), FieldType: uint32(field.Type), IsText: field.LogicalType == record.Text,
		TextAnalyzer: state.Schema.Text.Analyzer,
	}
	subject := fmt.Sprintf("an index on %q", field.Name)
	if request.IsText {
		subject = "the new text index, which is built beside the present one,"
	}
	return m.askNodes(ctx, state,
		func(ctx context.Context, node metadata.Node, client peerpb.BackfillClient) (refusal, err error) {
			estimate, err := client.EstimateField(ctx, request)
			if err == nil && estimate.RequiredBytes > estimate.AvailableBytes {
				refusal = apierror.New(apierror.CapacityExceeded,
					"%s needs about %d bytes on node %s, and --memory-limit leaves %d; drop an index, delete records or add nodes",
					subject, estimate.RequiredBytes, node.Name, estimate.AvailableBytes)
			}
			return refusal, err
		})
}

// listNodesWithReplicas also returns the nodes that are about to get one.
func listNodesWithReplicas(state *metadata.State) []metadata.Node {
	return slices.DeleteFunc(state.ListNonVacantNodes(), func(node metadata.Node) bool {
		return !slices.ContainsFunc(state.Shards, func(shard metadata.Shard) bool {
			return slices.Contains(shard.Members, node.ID) || slices.Contains(shard.Target, node.ID)
		})
	})
}

// askNodes returns the first refusal of a new index, which ask gets from each node with replicas. One that does not
// answer is left to its own backfill, which stops before memory runs out.
func (m *Manager) askNodes(
	ctx context.Context, state *metadata.State,
	ask func(context.Context, metadata.Node, peerpb.BackfillClient) (refusal, err error),
) error {
	ctx, cancel := context.WithTimeout(ctx, estimateTimeout)
	defer cancel()
	nodes := listNodesWithReplicas(state)
	refusals, errs := make([]error, len(nodes)), make([]error, len(nodes))
	concurrent.RunParallel(len(nodes), func(i int) {
		refusals[i], errs[i] = ask(ctx, nodes[i], peerpb.NewBackfillClient(m.router.GetConnection(nodes[i].ID)))
	})
	var failure error
	failureCount := 0
	for i, refusal := range refusals {
		if refusal != nil {
			return refusal
		} else if errs[i] != nil {
			failure, failureCount = errs[i], failureCount+1
		}
	}
	if 2*failureCount >= len(nodes) {
		return apierror.New(apierror.Unavailable, "%d of %d nodes did not report their free memory: %s",
			failureCount, len(nodes), apierror.From(failure, apierror.Unavailable).Message)
	}
	return nil
}

// DropIndex frees a field's index. The field stays declared, and its values stored.
func (m *Manager) DropIndex(ctx context.Context, name string) error {
	return m.updateSchema(ctx, func(_ context.Context, state *metadata.State) error {
		field, isDeclared := state.Schema.FindField(name)
		if !isDeclared {
			return apierror.New(apierror.NotFound, "name %.64q names no field", name)
		}
		if state.Expiry.Field == name {
			return apierror.New(apierror.InvalidArgument,
				"the expiry schedule uses the index on %q; run `lagbound expiry clear` first", name)
		}
		// Only a purge that is active keeps its filter.
		for _, job := range state.Purges {
			filter, err := record.DecodeFilter(job.Filter)
			if err != nil {
				return err
			}
			if filter.GetFieldSet().Contains(field.ID) {
				return apierror.New(apierror.InvalidArgument,
					"%s %d uses the index on %q; wait for it or cancel it", job.GetKind(), job.ID, name)
			}
		}
		state.Schema.Dropped |= record.NewFieldSet(field.ID)
		state.Schema.Building &^= record.NewFieldSet(field.ID)
		if field.LogicalType != record.Text {
			return nil
		}
		if state.Schema.OmitDroppedTextFields(); state.Schema.Text.Index != nil && state.Schema.Text.Index.Omitted != 0 {
			return state.CheckActive(version.OmittedTextFields)
		}
		return nil
	})
}
