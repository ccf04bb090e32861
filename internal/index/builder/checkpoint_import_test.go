package builder_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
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
	"github.com/lagbound/lagbound/test/testtier"
)

const (
	rebuildMessage   = "rebuilt from the base store"
	validMessage     = "watermark_count=1"
	invalidMessage   = "watermark_count=0"
	importedIDCount  = 2500
	importBudgetSize = 64 << 20
)

// fakeSource provides one stream, and records the recipient's log.
type fakeSource struct {
	stream  io.Reader
	diskErr error

	mutex sync.Mutex
	log   strings.Builder
}

func (s *fakeSource) FetchCheckpoint(_ context.Context, receive func(io.Reader) error) error {
	return receive(s.stream)
}

func (s *fakeSource) CheckDiskSpace(int64) error { return s.diskErr }

func (s *fakeSource) Write(line []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.log.Write(line)
}

func (s *fakeSource) hasLogged(message string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return strings.Contains(s.log.String(), message)
}

func (s *fakeSource) waitForMessage(t *testing.T, message string) {
	require.Eventually(t, func() bool { return s.hasLogged(message) }, waitTimeout, time.Millisecond, message)
}

func exportCheckpoint(t *testing.T, entries []statemachine.Entry) []byte {
	sender := startNode(t, vfs.NewMem())
	defer sender.close()
	sender.apply(entries)
	sender.waitUntilIndexed()
	var stream bytes.Buffer
	require.NoError(t, sender.builder.ExportCheckpoint(t.Context(), &stream))
	return stream.Bytes()
}

// storeRecords returns a file system with the records of entries, and without a checkpoint.
func storeRecords(t *testing.T, entries []statemachine.Entry, keepsChanges bool) vfs.FS {
	fs := vfs.NewMem()
	node := startNode(t, fs)
	node.apply(entries)
	if !keepsChanges {
		require.NoError(t, node.store.DeleteGarbage(func(state *store.ShardState) uint64 { return state.Sequence }))
	}
	require.NoError(t, node.store.Flush())
	node.close()
	return fs
}

func startRecipient(t *testing.T, fs vfs.FS, source *fakeSource) *testNode {
	return startNodeWithConfig(t, builder.Config{
		FS: fs, Source: source, Logger: slog.New(slog.NewTextHandler(source, nil)),
		Index: index.Config{Schema: machinetest.Schema, Budget: memory.NewBudget("index", importBudgetSize), Workers: 2},
	})
}

func TestImportedCheckpointIsReplayedAndSurvivesARestart(t *testing.T) {
	entries := machinetest.GenerateLog(t, 1, 100, importedIDCount)
	fs, source := storeRecords(t, entries, true), &fakeSource{stream: bytes.NewReader(exportCheckpoint(t, entries[:60]))}
	node := startRecipient(t, fs, source)
	node.requireConsistent()
	node.close()
	require.True(t, source.hasLogged(validMessage) && source.hasLogged("loaded the index checkpoint"), source.log.String())
	require.False(t, source.hasLogged("reconciling"), source.log.String())

	source = &fakeSource{}
	node = startRecipient(t, fs, source)
	defer node.close()
	node.requireConsistent()
	require.False(t, source.hasLogged(rebuildMessage))
}

func TestImportWaitsForTheChangesThatTheCheckpointHolds(t *testing.T) {
	entries := machinetest.GenerateLog(t, 1, 100, importedIDCount)
	source := &fakeSource{stream: bytes.NewReader(exportCheckpoint(t, entries))}
	node := startRecipient(t, storeRecords(t, entries[:60], true), source)
	defer node.close()
	require.Never(t, func() bool { return node.feeds[0].GetProgress().Ready }, 200*time.Millisecond, time.Millisecond)
	node.apply(entries[60:])
	node.requireConsistent()
	require.True(t, source.hasLogged(validMessage))
}

func TestImportedCheckpointIsReconciledAfterAGap(t *testing.T) {
	entries := machinetest.GenerateLog(t, 1, 100, importedIDCount)
	source := &fakeSource{stream: bytes.NewReader(exportCheckpoint(t, entries[:60]))}
	node := startRecipient(t, storeRecords(t, entries, false), source)
	defer node.close()
	node.requireConsistent()
	require.True(t, source.hasLogged("reconciling"))
}

// After a rollback, the recipient has other changes under the checkpoint's sequences, in another epoch.
func TestImportedCheckpointOfAnotherHistoryIsReconciled(t *testing.T) {
	source := &fakeSource{stream: bytes.NewReader(exportCheckpoint(t, machinetest.GenerateLog(t, 1, 60, importedIDCount)))}
	entries := machinetest.GenerateLogInEpochs(t, 2, 100, importedIDCount, 1000)
	node := startRecipient(t, storeRecords(t, entries, true), source)
	defer node.close()
	node.requireConsistent()
	require.True(t, source.hasLogged(invalidMessage))
}

func TestImportedCheckpointContinuesAcrossASplit(t *testing.T) {
	const splitIndex = 70
	entries := machinetest.GenerateLog(t, 1, 100, importedIDCount)
	entries[splitIndex].Data = statemachine.EncodeEntry(machinetest.Unlimited,
		[]statemachine.Command{&statemachine.Split{Range: record.FullRange, NewShardID: 2}})
	for name, exportedCount := range map[string]int{"before the split": 60, "after the split": 90} {
		t.Run(name, func(t *testing.T) {
			reader, writer := io.Pipe()
			source := &fakeSource{stream: reader}
			node := startRecipient(t, storeRecords(t, entries[:50], true), source)
			defer node.close()
			defer writer.Close()
			stream := exportCheckpoint(t, entries[:exportedCount])
			// The sender's split reaches the recipient only after the transfer, and a later split during it.
			if exportedCount <= splitIndex {
				node.apply(entries[50:])
			}
			_, err := writer.Write(stream)
			require.NoError(t, errors.Join(err, writer.Close()))
			if exportedCount > splitIndex {
				node.apply(entries[50:])
			}
			node.requireConsistent()
			require.True(t, source.hasLogged("watermark_count=2"))
		})
	}
}

func TestIndexIsRebuiltAfterAFailedImport(t *testing.T) {
	entries := machinetest.GenerateLog(t, 1, 60, importedIDCount)
	stream := exportCheckpoint(t, entries)
	corrupt := bytes.Clone(stream)
	corrupt[len(corrupt)/2] ^= 1
	for name, source := range map[string]*fakeSource{
		"truncated": {stream: bytes.NewReader(stream[:len(stream)/2])},
		"corrupt":   {stream: bytes.NewReader(corrupt)},
		"disputed":  {stream: io.MultiReader(bytes.NewReader(stream), iotest.ErrReader(errors.New("disputed")))},
		"full disk": {stream: bytes.NewReader(stream), diskErr: errors.New("the disk is full")},
	} {
		t.Run(name, func(t *testing.T) {
			fs := storeRecords(t, entries, true)
			node := startRecipient(t, fs, source)
			source.waitForMessage(t, rebuildMessage)
			node.requireConsistent()
			node.close()
			require.False(t, source.hasLogged("installed"))
			_, err := fs.Stat(checkpointPath + builder.ImportSuffix)
			require.Error(t, err, "the import directory remains")
		})
	}
}

// hookWriter calls onFirstWrite before it accepts any byte.
type hookWriter struct {
	bytes.Buffer
	onFirstWrite func()
}

func (w *hookWriter) Write(data []byte) (int, error) {
	if w.Len() == 0 {
		w.onFirstWrite()
	}
	return w.Buffer.Write(data)
}

func TestExportOutlastsLaterCheckpoints(t *testing.T) {
	entries, fs := machinetest.GenerateLog(t, 1, 200, 300), vfs.NewMem()
	sender := startNode(t, fs)
	defer sender.close()
	sender.apply(entries[:40])
	sender.waitUntilIndexed()
	stream := &hookWriter{onFirstWrite: func() {
		require.ErrorContains(t, sender.builder.ExportCheckpoint(t.Context(), io.Discard), "in progress")
		sender.apply(entries[40:])
		sender.waitUntilIndexed()
		require.NoError(t, sender.builder.SaveCheckpoint(t.Context()))
		require.NoError(t, fs.RemoveAll(checkpointPath+builder.SegmentsSuffix))
	}}
	require.NoError(t, sender.builder.ExportCheckpoint(t.Context(), stream))

	source := &fakeSource{stream: stream}
	node := startRecipient(t, storeRecords(t, entries, true), source)
	defer node.close()
	node.requireConsistent()
	require.True(t, source.hasLogged(validMessage))
	require.False(t, source.hasLogged(rebuildMessage))
}

// A schema without the keyword field stands for any index that is smaller than the sender's.
func TestIndexIsRebuiltIfTheImportedCheckpointExceedsTheBudget(t *testing.T) {
	testtier.RequireIntegration(t)
	var stream bytes.Buffer
	fs, dropped := vfs.NewMem(), *machinetest.Schema
	dropped.Dropped = record.NewFieldSet(1)
	sender := startNode(t, fs)
	sender.applyInBatches(newKeywordPuts(20_000))
	sender.waitUntilIndexed()
	require.NoError(t, errors.Join(sender.builder.ExportCheckpoint(t.Context(), &stream), fs.Remove(checkpointPath)))
	sender.close()

	source := &fakeSource{stream: &stream}
	node := startNodeWithConfig(t, builder.Config{
		FS: fs, Source: source, Logger: slog.New(slog.NewTextHandler(source, nil)),
		Index: index.Config{Schema: &dropped, Budget: memory.NewBudget("index", 8<<20), Workers: 2},
	})
	defer node.close()
	source.waitForMessage(t, memory.ErrExhausted.Error())
	node.requireConsistent()
	require.True(t, source.hasLogged(validMessage) && source.hasLogged(rebuildMessage))
}
