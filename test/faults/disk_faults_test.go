package faults

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/test/driver"
	"github.com/lagbound/lagbound/test/testtier"
)

func (n *testNode) removeData() {
	n.cluster.logEvent("remove the data directory of %s", n)
	require.NoError(n.cluster.t, os.RemoveAll(n.DataDirectory))
}

// editFile replaces the content of a stopped node's file.
func (c *testCluster) editFile(path string, edit func(content []byte) []byte) {
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	c.logEvent("damage %s, which has %d bytes", path, len(content))
	require.NoError(c.t, os.WriteFile(path, edit(content), 0o600))
}

// listFiles returns the paths that match pattern, in order of name.
func (c *testCluster) listFiles(pattern string) []string {
	paths, err := filepath.Glob(pattern)
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths, "files that match %s", pattern)
	return paths
}

// selectOffset maps a fraction that the seed chose to an offset, so that the length
// of a file does not affect later choices.
func selectOffset(fraction float64, length int) int { return int(fraction * float64(length)) }

func (c *testCluster) corruptCheckpoint() {
	victim, fraction, isTruncated := c.chooseVictim(), c.random.Float64(), c.random.IntN(3) == 0
	require.NoError(c.t, victim.stop())
	// Half of the faults damage the manifest, and the others a segment. The choice takes further digits of fraction.
	path := victim.getPath("checkpoint")
	segments, err := filepath.Glob(victim.getPath("checkpoint-segments/*"))
	require.NoError(c.t, err)
	if choice := int(fraction * 1e9); choice%2 == 0 && len(segments) > 0 {
		path = segments[choice/2%len(segments)]
	}
	c.editFile(path, func(content []byte) []byte {
		if isTruncated {
			return content[:selectOffset(fraction, len(content))]
		}
		content[selectOffset(fraction, len(content))] ^= 0x10
		return content
	})
	victim.start()
}

func (c *testCluster) removeCheckpoint() {
	victim := c.chooseVictim()
	require.NoError(c.t, victim.stop())
	require.NoError(c.t, os.Remove(victim.getPath("checkpoint")))
	victim.start()
}

// editLog kills a node and edits its newest log segment that has entries. usedLength
// excludes the zeros of preallocated space.
func (c *testCluster) editLog(edit func(content []byte, usedLength int) []byte) {
	const minUsedLength = 64
	victim := c.chooseVictim()
	victim.kill()
	for _, path := range slices.Backward(c.listFiles(victim.getPath("raft", "*.wal"))) {
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		if usedLength := len(bytes.TrimRight(content, "\x00")); usedLength >= minUsedLength {
			c.editFile(path, func(content []byte) []byte { return edit(content, usedLength) })
			victim.start()
			return
		}
	}
	c.t.Fatalf("%s has no log segment with %d bytes", victim, minUsedLength)
}

// tearLog leaves a partial frame after the last one, or loses the end of the log,
// which the node may have acknowledged.
func (c *testCluster) tearLog() {
	fraction, isAppended := c.random.Float64(), c.random.IntN(2) == 0
	c.editLog(func(content []byte, usedLength int) []byte {
		tornLength := 1 + selectOffset(fraction, min(usedLength/2, 3000))
		if isAppended {
			// The gap keeps any zeros with which the last frame ends.
			const gap = 16
			return slices.Concat(content[:min(len(content), usedLength+gap)], bytes.Repeat([]byte{0xa5}, tornLength))
		}
		clear(content[usedLength-tornLength:])
		return content
	})
}

func (c *testCluster) corruptLog() {
	fraction := c.random.Float64()
	c.editLog(func(content []byte, usedLength int) []byte {
		content[selectOffset(fraction, usedLength)] ^= 0x10
		return content
	})
}

// corruptBlocks flips a bit in every 2 KiB of the first three quarters of each file
// that matches pattern. fraction selects the offset within them.
func (c *testCluster) corruptBlocks(pattern string, fraction float64) {
	const stride = 2048
	for _, path := range c.listFiles(pattern) {
		c.editFile(path, func(content []byte) []byte {
			for offset := selectOffset(fraction, stride); offset < len(content)*3/4; offset += stride {
				content[offset] ^= 0x10
			}
			return content
		})
	}
}

// corruptTable damages blocks throughout the base store. The node counts as failed
// until Verify has read them all.
func (c *testCluster) corruptTable() {
	victim, fraction := c.chooseVictim(), c.random.Float64()
	require.NoError(c.t, victim.stop())
	c.corruptBlocks(victim.getPath("store", "log", "*.segment"), fraction)
	victim.start()
	c.WaitUntil("verify is consistent", func(context.Context) error {
		response, err := c.Verify()
		if err == nil && !response.Consistent {
			err = errors.New(response.String())
		}
		return err
	})
}

// fillDisk allows the node to exit, and then restarts it as a supervisor would.
func (c *testCluster) fillDisk() {
	victim, isFailing := c.chooseVictim(), c.random.IntN(4) > 0
	victim.inject(faultinject.Faults{IsDiskFull: isFailing, IsDiskReportedFull: true})
	if isFailing {
		c.holdFault(victim)
	} else {
		// A node that is low on space may refuse everything but deletes.
		time.Sleep(2 * time.Second)
	}
	victim.heal()
	if !victim.IsRunning() {
		victim.start()
	}
}

func (c *testCluster) slowDisk() {
	victim := c.chooseVictim()
	victim.inject(faultinject.Faults{SyncDelay: chooseOne(c, 50*time.Millisecond, 400*time.Millisecond, time.Hour)})
	c.holdFault(victim)
	victim.heal()
}

func (c *testCluster) wipeDirectory() {
	victim := c.chooseVictim()
	victim.kill()
	victim.removeData()
	if c.random.IntN(2) == 0 {
		c.holdFault(victim)
	}
	victim.start()
}

func (n *testNode) copyData() (copyDirectory string) {
	copyDirectory = n.DataDirectory + ".copy-" + driver.GenerateToken()
	n.cluster.logEvent("copy the data directory of %s", n)
	// A pause takes effect asynchronously, so a file can disappear during the first attempt.
	require.NoError(n.cluster.t, n.cluster.PollUntil(func() error {
		return errors.Join(os.RemoveAll(copyDirectory), os.CopyFS(copyDirectory, os.DirFS(n.DataDirectory)))
	}))
	return copyDirectory
}

// restoreData lets the node acknowledge writes that copyDirectory lacks, and then restores that copy.
func (n *testNode) restoreData(copyDirectory string) {
	n.cluster.WaitUntilRepaired()
	n.cluster.RequireProgress(n.cluster.getNodes())
	n.cluster.sleepBetween(50*time.Millisecond, time.Second)
	n.kill()
	n.removeData()
	require.NoError(n.cluster.t, os.Rename(copyDirectory, n.DataDirectory))
	n.start()
}

func (c *testCluster) restoreColdCopy() {
	victim := c.chooseVictim()
	victim.kill()
	copyDirectory := victim.copyData()
	victim.start()
	victim.restoreData(copyDirectory)
}

// restoreLiveCopy restores a copy from the same process lifetime, like a volume snapshot.
func (c *testCluster) restoreLiveCopy() {
	victim := c.chooseVictim()
	victim.pause()
	time.Sleep(20 * time.Millisecond)
	copyDirectory := victim.copyData()
	victim.resume()
	victim.restoreData(copyDirectory)
}

// createResultTables writes until the saved results of node's idempotency keys are in
// Pebble's tables. The node moves them there from memory when they reach a size limit.
func (c *testCluster) createResultTables(node *testNode) {
	const maxRoundCount, batchesPerRound = 20, 500
	for range maxRoundCount {
		for range batchesPerRound {
			c.Write(c.getNodes(), generateDeletes(driver.GenerateToken(), driver.GenerateToken(),
				driver.GenerateToken(), driver.GenerateToken(), driver.GenerateToken())...)
		}
		// Pebble turns its log into tables when it opens.
		require.NoError(c.t, node.stop())
		node.start()
		c.WaitUntilRepaired()
		paths, err := filepath.Glob(node.getPath("store", "results", "*.sst"))
		require.NoError(c.t, err)
		if len(paths) > 0 {
			return
		}
	}
	c.t.Fatalf("%s has no table of saved results after %d batches", node, maxRoundCount*batchesPerRound)
}

// TestCorruptFilesChangeNoAnswer damages each kind of file that the catalog's faults leave intact.
// Every replica then looks up the saved results of a retry, which must not re-create its records.
func TestCorruptFilesChangeNoAnswer(t *testing.T) {
	testtier.RequireLong(t)
	t.Parallel()
	for i, pattern := range []string{
		"store/results/*.sst", "store/results/*.blob", "store/results/MANIFEST-*",
		"store/directory.checkpoint", "store/log/manifest", "identity", "cluster/*",
	} {
		t.Run(pattern, func(t *testing.T) {
			c, nodes := startScenario(t, clusterConfig{seed: uint64(6000 + i)})
			puts := driver.Batch{Key: driver.GenerateToken(), Writes: generatePuts(1, driver.MaxBatchSize)}
			c.Settle(nodes, puts)
			c.Write(nodes, generateDeletes(listWriteIDs(puts.Writes[1:])...)...)
			victim := c.findLeader()
			c.createResultTables(victim)
			require.NoError(t, victim.stop())
			c.corruptBlocks(victim.getPath(pattern), 0.01)
			victim.start()
			c.WaitUntilRepaired()
			driver.RunWithTimeout(recoveryTimeout, func(ctx context.Context) { victim.client.Write(ctx, puts.Key, puts.Writes) })
			c.Settle(nodes, puts)
			require.Equal(t, []string{puts.Writes[0].ID}, driver.ListIDs(c.Query(victim, newSearch(1, 10, true))))
			c.Converge()
		})
	}
}
