package store

import (
	"encoding/binary"
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

// removeCheckpointStamp returns files with their checkpoint in version 1, as release 0.3.0 wrote it.
func removeCheckpointStamp(t *testing.T, files fileSet) *vfs.MemFS {
	fs, path := files.newFS(t), "/store/"+checkpointName
	content, err := safefile.ReadBytes(fs, path, checkpointFormat)
	require.NoError(t, err)
	format := safefile.Format{Name: checkpointFormat.Name, Version: 1}
	require.NoError(t, safefile.WriteBytes(fs, path, format, content[:len(content)-binary.Size(lineage.Stamp{})]))
	return fs
}

func TestUnstampedCheckpointOpensWithItsOwnResults(t *testing.T) {
	r := newCopyRun(t)
	for _, saved := range r.copies {
		t.Run(saved.name, func(t *testing.T) {
			opened := openTestStore(t, removeCheckpointStamp(t, saved.files))
			defer opened.Close()
			require.Equal(t, saved.indexes, r.checkContent(t, opened))
		})
	}
}

func TestUnstampedCheckpointRefusesOlderResults(t *testing.T) {
	for _, test := range []struct {
		name, key string
		// laterSegmentCount segments without results lie between the result and the checkpoint.
		laterSegmentCount int
		isExpired         bool
	}{
		{name: "new key", key: "second"},
		{name: "longer value", key: "first"},
		{name: "earlier segment", key: "second", laterSegmentCount: 3},
		{name: "expired generation", key: "second", isExpired: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fs, state := vfs.NewCrashableMem(), NewShardState(1, record.FullRange)
				opened := openTestStore(t, fs)
				commit := func(fill func(*Batch)) {
					batch := opened.NewBatch()
					fill(batch)
					batch.SetState(state)
					require.NoError(t, errors.Join(batch.Commit(), opened.Flush()))
					synctest.Wait() // The maintenance goroutine reads what saveCheckpoint writes.
				}
				commit(func(batch *Batch) { batch.SetResults(state.Generations[0], record.NewKey("first"), []byte("a")) })
				require.NoError(t, opened.saveCheckpoint())
				older := copyFiles(t, fs)
				commit(func(batch *Batch) {
					batch.SetResults(state.Generations[0], record.NewKey(test.key), []byte("ab"))
					// A live record keeps the cleaner from deleting the segment.
					batch.SetRecord(record.NewKey("live"), &record.Record{ID: make([]byte, testSegmentBytes/2)})
				})
				for i := range test.laterSegmentCount {
					commit(func(batch *Batch) {
						batch.SetRecord(record.Key{byte(i)}, &record.Record{ID: make([]byte, testSegmentBytes)})
					})
				}
				if test.isExpired {
					commit(func(*Batch) { state.Generations[0].Number++ })
				}
				require.NoError(t, errors.Join(opened.saveCheckpoint(), opened.Close()))

				isResult := func(path string) bool { return strings.HasPrefix(path, "/store/results/") }
				mixed := mixFiles(copyFiles(t, fs), older, false, isResult)
				reopened, err := Open(newTestConfig(t, removeCheckpointStamp(t, mixed)))
				if err == nil {
					require.NoError(t, reopened.Close())
				}
				if test.isExpired {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, safefile.ErrMixedFiles)
				}
			})
		})
	}
}
