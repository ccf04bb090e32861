package features_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// R978
func TestVerifyRepairsANodeWithADamagedRaftLog(t *testing.T) {
	t.Parallel()
	const id = "the record whose entry is damaged"
	c := startCluster(t, localcluster.Config{NodeCount: 3}, 1)
	c.write([]*lagboundv1.Operation{{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: id}})
	// Every replica has applied the entry afterwards, and so never reads it again.
	c.requireConsistent()
	directory := c.GetNodes()[2].DataDirectory
	paths, err := filepath.Glob(filepath.Join(directory, "current/raft/*.wal"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := bytes.Index(content, []byte(id)); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("x"), int64(offset))
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
	// The first call may fail, or may outlast the repair.
	c.waitUntil("the node has replaced its data, and verify succeeds", func() bool {
		status, _, _ := runCommand(c.addFlags("verify"))
		paths, err := filepath.Glob(filepath.Join(directory, "current/raft/*.wal"))
		require.NoError(t, err)
		for _, path := range paths {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte("x"+id[1:])) {
				return false
			}
		}
		return status == 0
	})
	require.Contains(t, c.requireSuccess("query --consistency strong --json"), id)
}
