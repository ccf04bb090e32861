package compatibility

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

// A fixture is a ZIP archive of the data directory n1 and these entries.
const (
	backupName       = "backup"
	expectationsName = "expectations.json"
)

// expectations describes a fixture's contents. The byte slices are protobuf
// messages of the public API.
type expectations struct {
	// Records has a Record for each id that exists.
	Records    map[string][]byte `json:"records"`
	DeletedIDs []string          `json:"deleted_ids"`
	ShardCount int               `json:"shard_count"`
	// IdempotentRequest is a WriteRequest whose records were changed afterwards.
	IdempotentRequest  []byte `json:"idempotent_request"`
	IdempotentResponse []byte `json:"idempotent_response"`
	PurgeID            string `json:"purge_id"`
	PurgedCount        uint64 `json:"purged_count"`
	// Changes has the versions of each id that follow ChangeCursor.
	ChangeCursor string              `json:"change_cursor"`
	Changes      map[string][]uint64 `json:"changes"`
	// ExpiryTime is the daily_at of the expiry schedule, which fixtures have since 0.4.0.
	ExpiryTime string `json:"expiry_time"`
	// Split is set in fixtures since 0.4.0.
	Split storedSplit `json:"split"`

	// The remaining members are set since 0.6.0.
	Schema []byte `json:"schema"`
	// DeleteMarkers has the source version of each deleted id that has one.
	DeleteMarkers map[string]uint64 `json:"delete_markers"`
	// UpdatedCounts has the updated_count of each update ID.
	UpdatedCounts map[string]uint64 `json:"updated_counts"`
	// PartitionCursors together have the changes of ChangeCursor.
	PartitionCursors []string `json:"partition_cursors"`
}

func encodeMessage(t *testing.T, message proto.Message) []byte {
	data, err := proto.Marshal(message)
	require.NoError(t, err)
	return data
}

func packFixture(t *testing.T, directory string, expected expectations, path string) {
	encoded, err := json.Marshal(expected)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, expectationsName), encoded, 0o600))
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	require.NoError(t, writer.AddFS(os.DirFS(directory)))
	require.NoError(t, writer.Close())
	require.NoError(t, os.WriteFile(path, archive.Bytes(), 0o600))
}

func unpackFixture(t *testing.T, path string) (directory string, expected expectations) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	require.NoError(t, archive.Close())
	encoded, err := os.ReadFile(filepath.Join(directory, expectationsName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &expected))
	require.NotEmpty(t, expected.Records)
	return directory, expected
}
