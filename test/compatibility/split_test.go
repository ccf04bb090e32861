package compatibility

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/control/cluster"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/storage/store"
	"github.com/lagbound/lagbound/test/clustertest"
)

const metadataPath, storePath = "n1/current/cluster", "n1/current/store"

// storedSplit is what the metadata and the parent's state record of a split.
type storedSplit struct {
	ParentID uint64 `json:"parent_id"`
	ChildID  uint64 `json:"child_id"`
	Index    uint64 `json:"index"`
	Term     uint64 `json:"term"`
}

// splitShard adds a node until a shard has split for balance, and then removes that node.
func (w *fixtureWriter) splitShard() {
	added, err := w.cluster.AddNode()
	require.NoError(w.t, err)
	require.NoError(w.t, added.Start())
	require.Eventually(w.t, func() bool {
		status, err := w.client.Status(w.t.Context(), &lagboundv1.StatusRequest{})
		return err == nil && len(status.Shards) == shardCount
	}, clustertest.WaitTimeout, 50*time.Millisecond, "no shard split")
	w.runCommand("decommission", added.Name)
	added.Kill()
	require.NoError(w.t, os.RemoveAll(added.DataDirectory))
	require.NoError(w.t, os.Remove(added.LogPath))
}

// markSplitIncomplete sets the child's ParentID in both metadata files of a stopped node.
// A single replica clears it within one poll, so no kill reliably leaves it set.
func markSplitIncomplete(t *testing.T, directory string) {
	rewriteFile := func(name string, version uint32, convertContent func([]byte) []byte) {
		path, format := filepath.Join(directory, metadataPath, name), safefile.Format{Name: name, Version: version}
		content, err := safefile.ReadBytes(vfs.Default, path, format)
		require.NoError(t, err)
		require.NoError(t, safefile.WriteBytes(vfs.Default, path, format, convertContent(content)))
	}
	rewriteFile("cluster-state", 1, func(content []byte) []byte {
		file := &peerpb.LocalCopy{}
		require.NoError(t, proto.Unmarshal(content, file))
		file.State = setParentID(t, file.State)
		return encodeMessage(t, file)
	})
	rewriteFile("cluster-register", 2, func(content []byte) []byte {
		decoder := wire.NewDecoder(content)
		stampCounter := wire.AppendUvarints(nil, decoder.ReadUvarint())
		applied := wire.AppendBytes(stampCounter, decoder.ReadBytes())
		return append(applied, setParentID(t, decoder.Remaining())...)
	})
}

// setParentID converts an encoded cluster.State, which is a version byte and compressed JSON.
func setParentID(t *testing.T, encoded []byte) []byte {
	reader, err := gzip.NewReader(bytes.NewReader(encoded[1:]))
	require.NoError(t, err)
	var state metadata.State
	require.NoError(t, json.NewDecoder(reader).Decode(&state))
	for i := range state.Shards {
		// The child has the highest ID, and its range follows its parent's.
		if state.Shards[i].ID == shardCount {
			state.Shards[i].ParentID = state.Shards[i-1].ID
		}
	}
	buffer := bytes.NewBuffer([]byte{encoded[0]})
	writer := gzip.NewWriter(buffer)
	require.NoError(t, json.NewEncoder(writer).Encode(&state))
	require.NoError(t, writer.Close())
	return buffer.Bytes()
}

// readSplit returns the zero value if the fixture in directory has no incomplete split.
func readSplit(t *testing.T, directory string) (split storedSplit) {
	metadata, err := cluster.ReadStoredState(vfs.Default, filepath.Join(directory, metadataPath))
	require.NoError(t, err)
	for _, shard := range metadata.Shards {
		if shard.ParentID != 0 {
			entries := readShardState(t, directory, shard.ParentID).Splits
			require.Len(t, entries, 1)
			split = storedSplit{ParentID: shard.ParentID, ChildID: shard.ID, Index: entries[0].Index, Term: entries[0].Term}
		}
	}
	return split
}

func readShardState(t *testing.T, directory string, shardID uint64) *store.ShardState {
	state, _ := openStoreCopy(t, directory).GetDigest(shardID)
	require.NotNil(t, state)
	return state
}

// openStoreCopy opens a copy, because store.Open modifies its files.
func openStoreCopy(t *testing.T, directory string) *store.Store {
	storeCopy := t.TempDir()
	require.NoError(t, os.CopyFS(storeCopy, os.DirFS(filepath.Join(directory, storePath))))
	opened, err := store.Open(store.Config{FS: vfs.Default, Directory: storeCopy, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}
