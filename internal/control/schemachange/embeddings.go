package schemachange

import (
	"context"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	// A change of the embeddings waits for every node that answers, and after stragglerTimeout only for those that it needs.
	stragglerTimeout = 2 * time.Second
	adoptionTimeout  = 5 * time.Second
	adoptionInterval = 20 * time.Millisecond
)

// AddEmbedding declares an embedding that no record has, and returns once every shard can search it.
// It changes nothing if the name has the same parameters.
func (m *Manager) AddEmbedding(ctx context.Context, embedding record.EmbeddingSpec) error {
	err := m.updateSchema(ctx, func(ctx context.Context, state *metadata.State) error {
		if _, isDeclared := state.Schema.FindEmbedding(embedding.Name); isDeclared {
			return metadata.CheckEmbeddings(state.Schema, []record.EmbeddingSpec{embedding}, "the request")
		}
		previous := state.Clone()
		added, err := state.Schema.AddEmbedding(embedding)
		if err != nil {
			return apierror.New(apierror.InvalidArgument, "%v", err)
		}
		if err := state.CheckEmbeddingChangeRate(time.Now()); err != nil {
			return err
		}
		if err := m.checkBuildLimit(ctx, previous); err != nil {
			return err
		}
		if previous.Schema.DropCount > 0 && !m.waitForAdoption(ctx, previous, reports.refusesDroppedEmbeddings) {
			// A node with an older schema could otherwise store a write to this name as the dropped embedding.
			return apierror.New(apierror.Unavailable, "some shard has yet to commit the previous drop of an embedding")
		}
		return m.checkEmbeddingMemory(ctx, state, added)
	})
	if err != nil {
		return err
	}
	isSearchable := func(r reports, state *metadata.State) bool {
		added, isDeclared := state.Schema.FindEmbedding(embedding.Name)
		return !isDeclared || r.isMajorityOfEachShard(state, func(report *peerpb.GetProgressResponse) bool {
			return hasComponent(report, record.ComponentID(added.PartID))
		})
	}
	if !m.waitForAdoption(ctx, m.cluster.GetState(), isSearchable) {
		return apierror.New(apierror.OutcomeUnknown,
			"embedding %q is declared, but some shard has no majority that indexes it yet; repeat the request", embedding.Name)
	}
	return nil
}

func (m *Manager) checkEmbeddingMemory(ctx context.Context, state *metadata.State, embedding record.EmbeddingSpec) error {
	request := &peerpb.EstimateEmbeddingRequest{Dimensions: uint32(embedding.Dimensions), Metric: uint32(embedding.Metric)}
	return m.askNodes(ctx, state,
		func(ctx context.Context, node metadata.Node, client peerpb.BackfillClient) (refusal, err error) {
			estimate, err := client.EstimateEmbedding(ctx, request)
			if err == nil && estimate.RecordCount > estimate.RecordCapacity {
				refusal = apierror.New(apierror.CapacityExceeded, "embedding %q needs about %d bytes on node %s, and --memory-limit "+
					"leaves %d: the node holds %d records, and would have room for %d; drop an embedding, delete records or add nodes",
					embedding.Name, estimate.RequiredBytes, node.Name, estimate.AvailableBytes, estimate.RecordCount,
					estimate.RecordCapacity)
			}
			return refusal, err
		})
}

// DropEmbedding undeclares an embedding. The nodes free its index at once, and the shards' leaders remove its values
// in the background.
func (m *Manager) DropEmbedding(ctx context.Context, name string) error {
	err := m.updateSchema(ctx, func(_ context.Context, state *metadata.State) error {
		embedding, isDeclared := state.Schema.FindEmbedding(name)
		if !isDeclared && slices.Contains(state.Schema.DroppedEmbeddingNames, name) {
			return nil
		} else if !isDeclared {
			return apierror.New(apierror.InvalidArgument, "name %.64q names no embedding", name)
		}
		if backupID := state.GetRestoringBackupID(); backupID != "" {
			return apierror.New(apierror.InvalidArgument, "backup %s is being restored; wait for that or abort it", backupID)
		}
		// The removal of the values would make a condition with exists false match every record.
		for _, job := range state.Purges {
			filter, err := record.DecodeFilter(job.Filter)
			if err != nil {
				return err
			}
			if slices.Contains(filter.ListEmbeddingParts(), embedding.PartID) {
				return apierror.New(apierror.InvalidArgument,
					"job %d filters by the embedding %q; wait for it or cancel it", job.ID, name)
			}
		}
		state.Schema.DropEmbedding(embedding)
		// The drop changes records without new versions, so a repeat of the finished restore could not detect it.
		state.Restore = metadata.Restore{}
		return nil
	})
	if err == nil {
		// The drop is committed. A shard without a leader follows later, and AddEmbedding waits for that.
		m.waitForAdoption(ctx, m.cluster.GetState(), reports.refusesDroppedEmbeddings)
	}
	return err
}

// refusesDroppedEmbeddings reports whether every shard has committed the drops in state.
func (r reports) refusesDroppedEmbeddings(state *metadata.State) bool {
	var ranges []record.Range
	for _, report := range r {
		for _, drop := range report.GetEmbeddingDrops() {
			if drop.DropCount >= state.Schema.DropCount {
				ranges = append(ranges, record.Range{First: drop.FirstHash, Last: drop.LastHash})
			}
		}
	}
	return len(record.Complement(ranges)) == 0
}

// waitForAdoption reports whether the nodes have adopted the schema of state, so that isEnough holds.
func (m *Manager) waitForAdoption(
	ctx context.Context, state *metadata.State, isEnough func(reports, *metadata.State) bool,
) bool {
	for start := time.Now(); ; {
		collected := m.collectReports(ctx, state)
		answerCount := len(collected)
		collected.removeOutdated(state)
		if (len(collected) == answerCount || time.Since(start) > stragglerTimeout) && isEnough(collected, state) {
			return true
		}
		if time.Since(start) > adoptionTimeout || !concurrent.Sleep(ctx, adoptionInterval) {
			return false
		}
	}
}
