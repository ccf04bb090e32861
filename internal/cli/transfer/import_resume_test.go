package transfer

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

const resumedRowCount, importedPrice, editedPrice = 6000, 100, 7

// priceCluster is a fakeCluster whose reads return the prices.
type priceCluster struct{ *fakeCluster }

func (c priceCluster) Read(_ context.Context, request *lagboundv1.ReadRequest) (*lagboundv1.ReadResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	response := &lagboundv1.ReadResponse{}
	for _, id := range request.Ids {
		result := &lagboundv1.ReadResult{}
		if price, exists := c.prices[id]; exists {
			result.Record = &lagboundv1.Record{Id: id, Fields: client.Fields{"price": client.Int64(price)}}
		}
		response.Records = append(response.Records, result)
	}
	return response, nil
}

// delayedCluster delays the write that starts with id until released is closed.
type delayedCluster struct {
	Cluster
	id       string
	released chan struct{}
}

func (c delayedCluster) Write(ctx context.Context, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
	if request.Operations[0].Id == c.id {
		<-c.released
	}
	return c.Cluster.Write(ctx, request)
}

// resumeFixture imports a stream that gives resumedRowCount ids one price.
type resumeFixture struct {
	ImportConfig
	*fakeCluster
	t      *testing.T
	rows   string
	format rowformat.Format
}

func newResumeFixture(t *testing.T) *resumeFixture {
	rows := []byte("id,price\n")
	for index := range resumedRowCount {
		rows = fmt.Appendf(rows, "m%d,%d\n", index, importedPrice)
	}
	cluster := &fakeCluster{prices: map[string]int64{}}
	return &resumeFixture{t: t, rows: string(rows), format: rowformat.CSV, fakeCluster: cluster, ImportConfig: ImportConfig{
		Cluster: priceCluster{cluster}, Schema: newSchema(t), CheckpointPath: filepath.Join(t.TempDir(), "checkpoint"),
		Resume: true, Concurrency: 2, MaxRejections: 1, OnRejection: func(Rejection) {}, OnProgress: func(int64, float64) {},
	}}
}

func (f *resumeFixture) runImport() (summary ImportSummary, err error) {
	config := f.ImportConfig
	config.Input, err = OpenInput(strings.NewReader(f.rows), f.format, rowformat.ReadOptions{Schema: f.Schema})
	require.NoError(f.t, err)
	return Import(f.t.Context(), config)
}

// crashImport leaves the checkpoint and the records of a run that was killed with the rows from m2000 to m3999
// in flight, which were all applied.
func (f *resumeFixture) crashImport() {
	var checkpoints [][]byte
	// Otherwise the third batch may finish while the fourth is being read.
	delayed := delayedCluster{f.Cluster, "m2000", make(chan struct{})}
	f.Cluster = delayed
	defer func() { f.Cluster = delayed.Cluster }()
	defer failpoint.SetHook(func(name string) {
		if name == "import/before-batch" {
			content, err := os.ReadFile(f.CheckpointPath)
			require.NoError(f.t, err)
			if checkpoints = append(checkpoints, content); len(checkpoints) == 4 {
				close(delayed.released)
			}
		}
	})()
	_, err := f.runImport()
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(f.CheckpointPath, checkpoints[3], 0o600))
	for index := 4000; index < resumedRowCount; index++ {
		delete(f.prices, fmt.Sprint("m", index))
	}
}

// expireKeys moves the checkpoint into the past, and stores it in the given version.
func (f *resumeFixture) expireKeys(version uint32) {
	file, sentAt := checkpointFile{path: f.CheckpointPath, format: importCheckpointFormat}, time.Now().Add(-time.Hour)
	var state importState
	_, err := file.loadState(&state)
	require.NoError(f.t, err)
	for start, sent := range state.Sent {
		sent.SentAt = sentAt
		state.Sent[start] = sent
	}
	if file.format.Version = version; version == 1 {
		state.Sent = nil
	}
	require.NoError(f.t, file.saveState(state))
	require.NoError(f.t, os.Chtimes(file.path, sentAt, sentAt))
}

func TestLateResumeUndoesNoEditUnlessAsked(t *testing.T) {
	for policy, expectedPrice := range map[UncertainPolicy]int64{RejectUncertain: editedPrice, SendUncertain: importedPrice} {
		f := newResumeFixture(t)
		f.crashImport()
		f.prices["m0"], f.prices["m2000"] = editedPrice, editedPrice
		delete(f.prices, "m2001")
		f.expireKeys(2)
		summary, err := f.runImport()
		require.ErrorContains(t, err, `2 rows, from id "m2000" on`)
		require.EqualValues(t, 2000, summary.UncertainCount)
		require.Len(t, f.prices, 3999)

		f.UncertainPolicy = policy
		summary, err = f.runImport()
		require.NoError(t, err)
		require.Equal(t, []int64{editedPrice, expectedPrice}, []int64{f.prices["m0"], f.prices["m2000"]})
		if policy == RejectUncertain {
			require.EqualValues(t, 2, summary.RejectedCount)
			require.Len(t, f.prices, resumedRowCount-1)
		} else {
			require.Len(t, f.prices, resumedRowCount)
		}
	}
}

func TestLateResumeFromAVersion1CheckpointUndoesNoEdit(t *testing.T) {
	f := newResumeFixture(t)
	f.crashImport()
	f.prices["m3000"] = editedPrice
	f.expireKeys(1)
	for range 2 {
		_, err := f.runImport()
		require.ErrorContains(t, err, `from id "m3000" on`)
	}
}

func TestLateResumeAfterAFullClusterSendsOnlyTheRefusedRows(t *testing.T) {
	f := newResumeFixture(t)
	f.selectCode = func(*lagboundv1.Operation) client.Code {
		if len(f.prices) >= 2500 {
			return client.CapacityExceeded
		}
		return 0
	}
	_, err := f.runImport()
	require.Equal(t, client.CapacityExceeded, client.GetCode(err))
	for id := range f.prices {
		f.prices[id] = 2 * importedPrice
	}
	f.expireKeys(2)
	f.selectCode = nil
	_, err = f.runImport()
	require.NoError(t, err)
	require.Len(t, f.prices, resumedRowCount)
	require.Zero(t, f.regressionCount)
}

func TestResumeAfterAFailureAtTheEndRepeatsNoRow(t *testing.T) {
	for _, hasInvalidRow := range []bool{false, true} {
		f := newResumeFixture(t)
		if hasInvalidRow {
			f.rows += "invalid,x\n"
		} else {
			f.OnComplete = func(ImportSummary) error { return syscall.EPIPE }
		}
		for range 2 {
			summary, _ := f.runImport()
			require.True(t, summary.IsComplete)
			require.Zero(t, f.regressionCount)
			f.prices["m0"] = 2 * importedPrice
		}
		f.rows = "id,price\nnext,1\n"
		_, err := f.runImport()
		require.ErrorIs(t, err, ErrNotResumable)
		f.Resume = false
		summary, _ := f.runImport()
		require.Equal(t, ImportSummary{ImportedCount: 1, LastPosition: 2, IsComplete: true}, summary)
	}
}

func TestTwoImportsCannotShareACheckpoint(t *testing.T) {
	f := newResumeFixture(t)
	other := *f
	runOther := sync.OnceValues(other.runImport)
	f.OnProgress = func(int64, float64) { _, _ = runOther() }
	_, err := f.runImport()
	require.NoError(t, err)
	_, err = runOther()
	require.ErrorContains(t, err, "another import is using it")
	require.NoFileExists(t, f.CheckpointPath+".lock")
}

// keyRecorder records the idempotency keys of writes.
type keyRecorder struct {
	Cluster
	keys []string
}

func (r *keyRecorder) Write(ctx context.Context, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
	r.keys = append(r.keys, request.IdempotencyKey)
	return r.Cluster.Write(ctx, request)
}

func TestMergeAfterAConflictTakesTheNextKey(t *testing.T) {
	cluster := &keyRecorder{Cluster: &scriptedCluster{payloads: make([]string, 3), failures: []*lagboundv1.Error{
		{Code: client.VersionConflict},
		{Code: client.InvalidArgument, Reason: lagboundv1.ErrorReason_ERROR_REASON_KEY_REUSED_AFTER_FAILURE}, nil,
	}}}
	require.Empty(t, importTitle(t, cluster))
	require.Equal(t, []string{cluster.keys[0], cluster.keys[0], cluster.keys[0] + "/1"}, cluster.keys)
}

// W520
func TestLateResumeSendsARowWithASourceVersionAgain(t *testing.T) {
	f := newResumeFixture(t)
	f.rows, f.prices["a"] = "id,price,source_version\na,5,20\n", 5
	f.selectCode = refusePrice(5, client.OutcomeUnknown)
	_, err := f.runImport()
	require.Equal(t, client.OutcomeUnknown, client.GetCode(err))
	f.expireKeys(importCheckpointFormat.Version)

	var sentVersions []uint64
	f.selectCode = func(operation *lagboundv1.Operation) client.Code {
		sentVersions = append(sentVersions, operation.GetSourceVersion())
		return 0
	}
	_, err = f.runImport()
	require.NoError(t, err)
	require.Equal(t, []uint64{20}, sentVersions)
}
