package builder_test

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	checkpointPath = "/store/checkpoint"
	waitTimeout    = time.Minute
)

// testNode is a store, a state machine for shard 1 and a builder.
type testNode struct {
	t       *testing.T
	store   *store.Store
	builder *builder.Builder
	machine *statemachine.Machine
	state   *store.ShardState
	// feeds[0] belongs to shard 1, and the others to shards split from it.
	feeds []*builder.Feed
}

func startNode(t *testing.T, fs vfs.FS) *testNode {
	return startNodeWithRetention(t, fs, builder.Retention{})
}

func startNodeWithRetention(t *testing.T, fs vfs.FS, retention builder.Retention) *testNode {
	return startNodeWithBudget(t, fs, retention, 64<<20)
}

func startNodeWithBudget(t *testing.T, fs vfs.FS, retention builder.Retention, budgetBytes int64) *testNode {
	return startNodeWithWorkers(t, fs, retention, budgetBytes, 2)
}

func startNodeWithWorkers(
	t *testing.T, fs vfs.FS, retention builder.Retention, budgetBytes int64, workerCount int,
) *testNode {
	return startNodeWithIndex(t, fs, retention, index.Config{
		Schema: machinetest.Schema, Budget: memory.NewBudget("index", budgetBytes), Workers: workerCount,
	})
}

func startNodeWithIndex(t *testing.T, fs vfs.FS, retention builder.Retention, config index.Config) *testNode {
	return startNodeWithConfig(t, builder.Config{FS: fs, Retention: retention, Index: config, Logger: newErrorLogger(t)})
}

func startNodeWithConfig(t *testing.T, config builder.Config) *testNode {
	n := &testNode{t: t, store: machinetest.OpenStore(t, config.FS)}
	n.state = machinetest.LoadState(t, n.store)
	config.CheckpointPath, config.Store = checkpointPath, n.store
	config.CheckpointInterval = cmp.Or(config.CheckpointInterval, time.Hour)
	n.builder = builder.New(config)
	n.feeds = []*builder.Feed{n.builder.Attach(n.state)}
	n.machine = machinetest.NewMachine(n.store, n.state, func(commit statemachine.Commit) {
		if n.state = commit.State; commit.Child != nil {
			n.feeds = append(n.feeds, n.feeds[0].Split(commit.State, commit.Child))
		} else {
			n.feeds[0].Publish(commit.State)
		}
	})
	n.builder.Start()
	return n
}

// newErrorLogger shows why a run failed.
func newErrorLogger(t *testing.T) *slog.Logger {
	return slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelError}))
}

func (n *testNode) close() {
	n.builder.Close()
	require.NoError(n.t, n.store.Close())
}

func (n *testNode) apply(entries []statemachine.Entry) {
	for batch := range slices.Chunk(entries, 5) {
		_, err := n.machine.Apply(batch, nil)
		require.NoError(n.t, err)
	}
}

func (n *testNode) waitUntilIndexed() {
	require.Eventually(n.t, func() bool {
		return !slices.ContainsFunc(n.feeds, func(feed *builder.Feed) bool {
			progress := feed.GetProgress()
			return !progress.Ready || progress.Lag > 0
		})
	}, waitTimeout, time.Millisecond)
}

func newVerifySource(feed *builder.Feed, snapshot *store.Snapshot) builder.VerifySource {
	return builder.VerifySource{Feed: feed, ScanRecords: func(visit store.RecordVisitor) error {
		_, err := snapshot.ComputeChecksum(visit)
		return err
	}}
}

func (n *testNode) verify() builder.Findings {
	view := n.store.NewView()
	states, err := view.ListStates()
	require.NoError(n.t, errors.Join(err, view.Close()))
	var sources []builder.VerifySource
	for i, feed := range n.feeds {
		if len(states) == 0 { // A crash preceded the first commit.
			sources = append(sources, builder.VerifySource{
				Feed: feed, ScanRecords: func(store.RecordVisitor) error { return nil },
			})
			continue
		}
		snapshot, err := n.store.OpenSnapshot(states[i].ID)
		require.NoError(n.t, err)
		defer snapshot.Close()
		sources = append(sources, newVerifySource(feed, snapshot))
	}
	findings, err := n.builder.Verify(n.t.Context(), sources)
	require.NoError(n.t, err)
	return findings
}

// requireConsistent also counts the rows, independently of Verify.
func (n *testNode) requireConsistent() {
	n.waitUntilIndexed()
	require.Zero(n.t, n.verify())
	require.NoError(n.t, n.store.WithView(func(view *store.View) error {
		recordCount, err := view.CountRecords(record.FullRange)
		require.EqualValues(n.t, recordCount, n.builder.GetIndexStats().RowCount)
		return err
	}))
}
