package cli

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/transfer"
	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
	"github.com/lagbound/lagbound/test/testtier"
)

// interceptedCluster calls onWrite before and after each write. An error from it replaces the response.
type interceptedCluster struct {
	*client.Client
	writeCount int
	onWrite    func(isSent bool) error
}

func (c *interceptedCluster) Write(ctx context.Context, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
	c.writeCount++
	if err := c.onWrite(false); err != nil {
		return nil, err
	}
	response, err := c.Client.Write(ctx, request)
	if err != nil {
		return nil, err
	}
	return response, c.onWrite(true)
}

// R660
func TestImportCombinesTheMergesOfAnID(t *testing.T) {
	testtier.RequireIntegration(t)
	connection, schema := startPropertyCluster(t)
	newCase := func(t *testing.T, mode rowformat.Mode) *importCase {
		return &importCase{
			t: t, connection: connection, storedRecords: make([]*lagboundv1.Operation, 1),
			options: rowformat.ReadOptions{Schema: schema, Mode: mode, PayloadColumns: []string{"title"}},
		}
	}
	formatRow := func(price int, title string) string { return fmt.Sprintf("0,,%d,,,,,,%s", price, title) }
	rows := []string{formatRow(1, "first"), formatRow(2, ""), formatRow(3, "last"), formatRow(4, "")}

	t.Run("one request", func(t *testing.T) {
		for mode, rejectedCount := range map[rowformat.Mode]int{rowformat.Upsert: 0, rowformat.Patch: len(rows)} {
			cluster := &interceptedCluster{Client: connection, onWrite: func(bool) error { return nil }}
			summary, err := newCase(t, mode).importRows(
				transfer.ImportConfig{Cluster: cluster}, string(mode), rows, make([]string, len(rows)))
			require.NoError(t, err)
			require.EqualValues(t, rejectedCount, summary.RejectedCount)
			require.Equal(t, 1, cluster.writeCount)
		}
	})

	t.Run("concurrent edit", func(t *testing.T) {
		cluster := &interceptedCluster{Client: connection}
		cluster.onWrite = func(isSent bool) error {
			if cluster.writeCount == 1 && !isSent {
				requireSuccess(t, `put edited0 --payload {"other":1}`)
			}
			return nil
		}
		c := newCase(t, rowformat.Upsert)
		_, err := c.importRows(transfer.ImportConfig{Cluster: cluster}, "edited", rows, nil)
		require.NoError(t, err)
		require.Contains(t, c.readRecords("edited")[0], `{"other":1,"title":"last"}`)
	})

	t.Run("resume after the payload became no object", func(t *testing.T) {
		cluster := &interceptedCluster{Client: connection}
		checkpointPath := filepath.Join(t.TempDir(), "checkpoint")
		var crashCheckpoint []byte
		cluster.onWrite = func(isSent bool) error {
			if cluster.writeCount > 1 || !isSent {
				return nil
			}
			crashCheckpoint, _ = os.ReadFile(checkpointPath)
			return &client.Error{Code: client.PermissionDenied}
		}
		c := newCase(t, rowformat.Upsert)
		config := transfer.ImportConfig{Cluster: cluster, CheckpointPath: checkpointPath, Resume: true}
		_, err := c.importRows(config, "resumed", rows, nil)
		require.Error(t, err)
		require.NoError(t, os.WriteFile(checkpointPath, crashCheckpoint, 0o600))
		requireSuccess(t, "patch resumed0 --field price=9 --payload 7")
		expected := c.readRecords("resumed")
		summary, err := c.importRows(config, "resumed", rows, make([]string, len(rows)))
		require.NoError(t, err)
		require.Zero(t, summary.RejectedCount)
		require.Equal(t, expected, c.readRecords("resumed"))
	})

	t.Run("row above a limit", func(t *testing.T) {
		half := strings.Repeat("x", record.MaxPayloadBytes/2)
		c := newCase(t, rowformat.Upsert)
		c.storedRecords[0] = &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Payload: `{"a":"` + half + `"}`}
		for seed := range 20 {
			prefix := fmt.Sprint("limit", seed, "-")
			summary, causes := c.importWithFaults(rand.New(rand.NewPCG(uint64(seed), 1)), prefix,
				[]string{formatRow(1, "first"), formatRow(2, half), "0,,,,,,,,last"})
			require.EqualValues(t, 1, summary.RejectedCount, seed)
			require.Contains(t, causes[1], "payload", seed)
			content := strings.Replace(c.readRecords(prefix)[0], half, "", 1)
			require.Contains(t, content, `{"a":"","title":"last"}`, seed)
			require.Contains(t, content, `"price":1`, seed)
		}
	})
}
