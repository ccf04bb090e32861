package faults

import (
	"cmp"
	"context"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
)

// restoredBackupCount is how many backups of a run are restored. The faster ones are deleted.
const restoredBackupCount = 2

// backupRun is a successful run of the backup command.
type backupRun struct {
	directory  string
	start, end time.Duration
}

func (c *testCluster) runCommand(arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	return exec.CommandContext(ctx, c.binary, arguments...).CombinedOutput()
}

// runBackup allows a failure, since a shard may have no majority.
func (f *featureWorkload) runBackup(context.Context, driver.Generator, *testNode) {
	run := backupRun{directory: filepath.Join(f.directory, "backup-"+driver.GenerateToken()), start: f.Recorder.ReadClock()}
	var endpoints []string
	for _, node := range f.getNodes() {
		endpoints = append(endpoints, node.GRPCAddress)
	}
	if output, err := f.runCommand("backup", run.directory, "--endpoints", strings.Join(endpoints, ",")); err != nil {
		f.logEvent("a backup failed: %v: %.300s", err, output)
		return
	}
	run.end = f.Recorder.ReadClock()
	f.backups = append(f.backups, run)
	slices.SortStableFunc(f.backups, func(a, b backupRun) int { return cmp.Compare(b.end-b.start, a.end-a.start) })
	for _, faster := range f.backups[min(len(f.backups), restoredBackupCount):] {
		assert.NoError(f.t, os.RemoveAll(faster.directory))
	}
}

// restoreSlowestBackups restores the backups that faults delayed most. Shards never
// merge, so each final shard's range was copied from one snapshot.
func (f *featureWorkload) restoreSlowestBackups() {
	require.NotEmpty(f.t, f.backups)
	hashes := f.listFirstHashes()
	for _, run := range f.backups[:min(len(f.backups), restoredBackupCount)] {
		f.logEvent("restore the backup of [%s, %s]", run.start, run.end)
		records := f.readRestoredRecords(run.directory)
		for i, firstHash := range hashes {
			snapshot := checker.Snapshot{Start: run.start, End: run.end, FirstHash: firstHash, LastHash: math.MaxUint64}
			if i+1 < len(hashes) {
				snapshot.LastHash = hashes[i+1] - 1
			}
			snapshot.Records = slices.DeleteFunc(slices.Clone(records), func(record checker.Record) bool {
				return !snapshot.Contains(record.ID)
			})
			f.Recorder.RecordSnapshot(snapshot)
		}
	}
}

// readRestoredRecords restores a backup into a new node, and returns all its records.
func (c *testCluster) readRestoredRecords(directory string) (records []checker.Record) {
	target, err := localcluster.Start(localcluster.Config{
		Binary: c.binary, Directory: directory + "-restored", NodeCount: 1, MemoryLimit: c.memoryLimit,
	})
	require.NoError(c.t, err)
	defer os.RemoveAll(directory + "-restored")
	defer target.Kill()
	endpoint := target.GetEndpoints()[0]
	output, err := c.runCommand("restore", directory, "--endpoints", endpoint,
		"--replicas", "1", "--shards", "2", "--connect-timeout", recoveryTimeout.String())
	require.NoError(c.t, err, "%s", output)
	reader, err := checker.NewRecorder(c.seed, c.lagBound, c.memoryLimit).Connect("restored", endpoint)
	require.NoError(c.t, err)
	defer reader.Close()
	for chunk := range slices.Chunk(c.ListWrittenIDs(), driver.MaxBatchSize) {
		c.WaitUntil("restored records are read", func(ctx context.Context) error {
			read := reader.Read(ctx, chunk)
			records = append(records, slices.DeleteFunc(read.Records, func(record checker.Record) bool {
				return record.Version == 0
			})...)
			return driver.ConvertCall(read.Call)
		})
	}
	c.WaitUntil("restored records are counted", func(ctx context.Context) error {
		query := reader.Query(ctx, checker.QueryRequest{Kind: checker.Count, IsStrong: true})
		if query.Pages[0].Code == "" {
			require.Equal(c.t, len(records), query.Pages[0].Count, "count of the restored records")
		}
		return driver.ConvertCall(query.Pages[0].Call)
	})
	return records
}
