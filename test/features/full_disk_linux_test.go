package features_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
)

const (
	unprivilegedUserID = 65532
	// expiredAt is a Unix time in 2017.
	expiredAt = 1_500_000_000
	// XFS needs 300 MiB.
	loopDiskBytes = 320 << 20
)

// loopDiskCluster is one node that runs without privileges on its own file system.
type loopDiskCluster struct {
	*testCluster
	mountPoint string
	// recordCount is the next index of an id, and deletedCount the lowest that may exist.
	recordCount, deletedCount int
}

// startOnLoopDisk formats the disk with mkfsCommand. It skips the test if this process cannot mount one.
func startOnLoopDisk(t *testing.T, mkfsCommand string, diskBytes int) *loopDiskCluster {
	return startFirstNodeOnLoopDisk(t, mkfsCommand, diskBytes, 1)
}

// startFirstNodeOnLoopDisk gives each of nodeCount nodes a replica of every shard.
func startFirstNodeOnLoopDisk(t *testing.T, mkfsCommand string, diskBytes, nodeCount int) *loopDiskCluster {
	directory, err := os.MkdirTemp("", "lagbound-loop-disk")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	runScript := func(script string) ([]byte, error) {
		command := exec.Command("sh", "-ec", script, os.Args[0])
		command.Dir, command.Env = directory, append(os.Environ(), "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
		return command.CombinedOutput()
	}
	output, err := runScript(fmt.Sprintf("command -v setpriv; truncate -s %d image; %s -q image; mkdir disk; mount -o loop image disk",
		diskBytes, mkfsCommand))
	if err != nil {
		t.Skipf("could not mount a loop disk: %v: %s", err, output)
	}
	t.Cleanup(func() {
		output, err := runScript("umount --lazy disk")
		require.NoError(t, err, "%s", output)
	})
	output, err = runScript(fmt.Sprintf(`chmod 755 .; cp "$0" lagbound; mkdir run disk/data disk/other; chown %[1]d run disk/data
		printf '#!/bin/sh\nexec setpriv --reuid %[1]d --regid %[1]d --clear-groups %%s/lagbound "$@"\n' "$PWD" > start; chmod 755 start`,
		unprivilegedUserID))
	require.NoError(t, err, "%s", output)

	nodes := clustertest.NewCluster(t, localcluster.Config{NodeCount: nodeCount})
	node := nodes.GetNodes()[0]
	node.Binary = filepath.Join(directory, "start")
	node.DataDirectory, node.RunDirectory = filepath.Join(directory, "disk/data"), filepath.Join(directory, "run")
	require.NoError(t, nodes.StartNodes())
	config := nodes.GetClientConfig()
	config.Timeout = clustertest.WaitTimeout
	c := &testCluster{Cluster: nodes, t: t, client: clustertest.NewClient(t, config)}
	_, err = c.Init(t.Context(), &lagboundv1.InitRequest{Replicas: uint32(nodeCount), Shards: uint32(max(nodeCount, 2)), Schema: &lagboundv1.Schema{
		Dimensions: dimensions,
		Fields:     map[string]string{"title": "text", "tags": "keyword_list", "price": "int64", "expires_at": "int64"},
	}})
	require.NoError(t, err)
	return &loopDiskCluster{testCluster: c, mountPoint: filepath.Join(directory, "disk")}
}

// recordKinds completes the put of one record, or replaces it.
var recordKinds = map[string]func(*lagboundv1.Operation, *rand.Rand){
	"short texts": func(put *lagboundv1.Operation, random *rand.Rand) {
		put.Fields["title"] = client.Text(fmt.Sprint("red coat ", random.IntN(50)))
		addTags(put, 24, random)
	},
	"lists": func(put *lagboundv1.Operation, random *rand.Rand) { addTags(put, 10+random.IntN(50), random) },
	"blobs": func(put *lagboundv1.Operation, random *rand.Rand) {
		put.Payload = `"` + strings.Repeat("x", 600+random.IntN(30_000)) + `"`
	},
	"delete markers": func(put *lagboundv1.Operation, random *rand.Rand) {
		if random.IntN(100) > 0 {
			put.Op, put.Fields, put.SourceVersion = lagboundv1.OperationKind_OPERATION_KIND_DELETE, nil, new(uint64(1))
			put.Id += strings.Repeat("x", 240)
		}
	},
}

func addTags(put *lagboundv1.Operation, count int, random *rand.Rand) {
	tags := make([]string, count)
	for i, number := range random.Perm(100)[:count] {
		tags[i] = fmt.Sprintf("%0200d", number)
	}
	put.Fields["tags"] = client.KeywordList(tags...)
}

// tryPuts reports whether a batch of puts succeeded. Otherwise it requires CAPACITY_EXCEEDED.
func (c *loopDiskCluster) tryPuts(kind string, count int, random *rand.Rand) bool {
	operations := make([]*lagboundv1.Operation, count)
	for i := range operations {
		operations[i] = &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m", c.recordCount),
			Fields: client.Fields{"price": client.Int64(int64(random.IntN(100)))},
		}
		operations[i].Fields["expires_at"] = client.Int64(time.Now().Add(time.Hour).Unix())
		if c.recordCount++; random.IntN(10) == 0 {
			operations[i].Fields["expires_at"] = client.Int64(expiredAt)
		}
		recordKinds[kind](operations[i], random)
	}
	response, err := c.client.Write(c.t.Context(), &lagboundv1.WriteRequest{Operations: operations})
	if err == nil {
		err = client.GetFirstError(response)
	}
	if err != nil {
		require.ErrorContains(c.t, err, "CAPACITY_EXCEEDED")
	}
	return err == nil
}

func (c *loopDiskCluster) deleteRecords(batchCount, batchSize int) {
	for range batchCount {
		operations := make([]*lagboundv1.Operation, batchSize)
		for i := range operations {
			operations[i] = &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: fmt.Sprint("m", c.deletedCount)}
			c.deletedCount++
		}
		c.write(operations)
	}
}

func (c *loopDiskCluster) restartNode() {
	c.Kill()
	require.NoError(c.t, c.StartNodes())
	ctx, cancel := context.WithTimeout(c.t.Context(), clustertest.WaitTimeout)
	defer cancel()
	require.NoError(c.t, c.WaitUntilReady(ctx))
}

func (c *loopDiskCluster) waitForReserveFiles(fileCount int) {
	c.waitUntil("the reserve is complete", func() bool {
		files, _ := os.ReadDir(filepath.Join(c.mountPoint, "data/reserve"))
		return len(files) >= fileCount
	})
}

func (c *loopDiskCluster) restartOnDiskThatRootHasFilled() {
	c.Kill()
	c.fillDiskAsRoot()
	c.restartNode()
}

func (c *loopDiskCluster) fillDiskAsRoot() {
	// The second write takes the blocks that delayed allocation returns at the sync.
	const script = `cat /dev/zero > "$0/other/file"; sync -f "$0"; cat /dev/zero >> "$0/other/file"`
	output, err := exec.Command("sh", "-c", script, c.mountPoint).CombinedOutput()
	require.Error(c.t, err, "%s", output)
}

// requireRemedies applies each remedy that the error of a full disk names.
func (c *loopDiskCluster) requireRemedies() {
	c.deleteRecords(20, 20)
	c.restartNode()
	c.requireSuccess(`purge --wait --filter {"price":{"lt":20}}`)
	c.requireSuccess("expiry set expires_at --every 1s")
	c.waitUntil("the expiry has deleted its records", func() bool {
		return strings.TrimSpace(c.requireSuccess(fmt.Sprintf(`count --filter {"expires_at":{"lte":%d}}`, expiredAt))) == "0"
	})
	c.requireSuccess("index drop tags")
	c.requireSuccess("embedding drop default")
	c.restartNode()
	c.deleteRecords(20, 20)
	require.Equal(c.t, "0", strings.TrimSpace(c.requireSuccess(`count --filter {"price":{"lt":20}}`)))
}

// H381 and H385
func TestRemediesWorkOnADiskThatRecordsHaveFilled(t *testing.T) {
	t.Parallel()
	for _, mkfsCommand := range []string{"mkfs.ext4", "mkfs.xfs"} {
		for kind := range recordKinds {
			t.Run(mkfsCommand+"/"+kind, func(t *testing.T) {
				t.Parallel()
				c, random := startOnLoopDisk(t, mkfsCommand, loopDiskBytes), rand.New(rand.NewPCG(45, 2))
				// Another file leaves less to fill.
				require.NoError(t, os.WriteFile(filepath.Join(c.mountPoint, "other/file"), make([]byte, loopDiskBytes/2), 0o600))
				for refusalCount := 0; refusalCount < 3; {
					if !c.tryPuts(kind, 200, random) {
						refusalCount++
						time.Sleep(time.Second)
					}
				}
				c.requireRemedies()
				if kind != "delete markers" {
					c.waitUntil("a create succeeds", func() bool { return c.tryPuts(kind, 1, random) })
				}
			})
		}
	}
}

// H380 and H386. This process is root, and so may use the blocks that ext4 keeps from the node.
func TestRemediesWorkOnADiskThatAnotherProgramKeepsFull(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		mkfsCommand          string
		diskBytes, fileBytes int
	}{
		"blocks of ext4": {"mkfs.ext4", loopDiskBytes, 1 << 20},
		"blocks of XFS":  {"mkfs.xfs", loopDiskBytes, 1 << 20},
		// The first index checkpoint takes about 40 inodes, and the smallest disk has only 60 reserve files.
		"inodes of ext4": {"mkfs.ext4 -N 2000", 4 * loopDiskBytes, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, random := startOnLoopDisk(t, test.mkfsCommand, test.diskBytes), rand.New(rand.NewPCG(45, 3))
			for range 20 {
				require.True(t, c.tryPuts("short texts", 200, random))
			}
			c.waitForReserveFiles(48)
			fillDisk := func() {
				for err := error(nil); err == nil; {
					err = os.WriteFile(filepath.Join(c.mountPoint, "other", fmt.Sprint(rand.Uint64())), make([]byte, test.fileBytes), 0o600)
				}
			}
			fillDisk()
			ctx, stopFiller := context.WithCancel(t.Context())
			var filler sync.WaitGroup
			filler.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(time.Second) {
					fillDisk()
				}
			})
			defer filler.Wait()
			defer stopFiller()

			c.waitUntil("creates are refused", func() bool { return !c.tryPuts("short texts", 1, random) })
			// The Raft log and the store start new files.
			c.deleteRecords(100, 20)
			c.requireRemedies()

			stopFiller()
			filler.Wait()
			require.NoError(t, os.RemoveAll(filepath.Join(c.mountPoint, "other")))
			c.waitUntil("a create succeeds", func() bool { return c.tryPuts("short texts", 1, random) })
			c.restartNode()
			c.requireConsistent()
		})
	}
}

// H700 and H1020
func TestPurgeFreesSpaceAfterRootHasUsedAPartOfItsShare(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isStopped    bool
		deficitBytes int
	}{
		"running node":                      {false, 4 << 20},
		"stopped node":                      {true, 4 << 20},
		"deficit above half of the reserve": {false, 18 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, random := startOnLoopDisk(t, "mkfs.ext4", 2*loopDiskBytes), rand.New(rand.NewPCG(45, 700))
			for range 50 {
				require.True(t, c.tryPuts("blobs", 200, random))
			}
			c.waitForReserveFiles(120) // They have 256 KiB each.
			if test.isStopped {
				c.Kill()
			}
			output, err := exec.Command("sh", "-ec", fmt.Sprintf(`fallocate -l $(($(stat -f -c '%%a * %%S' "$0") + %d)) "$0/other/file"`,
				test.deficitBytes), c.mountPoint).CombinedOutput()
			require.NoError(t, err, "%s", output)
			if test.isStopped {
				c.restartNode()
			}
			c.waitUntil("creates are refused", func() bool { return !c.tryPuts("short texts", 1, random) })
			// Every segment keeps live records, so only the cleaner's copies free space.
			c.requireSuccess(`purge --wait --filter {"price":{"gte":20}}`)
			c.waitUntil("a create succeeds", func() bool { return c.tryPuts("short texts", 1, random) })
		})
	}
}

// H701
func TestLargeBatchesAreReplayedOnADiskThatRootHasFilled(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"blobs", "short texts"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c, random := startOnLoopDisk(t, "mkfs.ext4", 2*loopDiskBytes), rand.New(rand.NewPCG(45, 701))
			c.waitForReserveFiles(60)
			require.True(t, c.tryPuts(kind, 150, random))
			c.restartOnDiskThatRootHasFilled()
			c.deleteRecords(2, 10)
			require.Equal(t, "130", strings.TrimSpace(c.requireSuccess("count")))
		})
	}
}

// R1021
func TestBackupWorksOnADiskThatRootHasFilled(t *testing.T) {
	t.Parallel()
	c, random := startOnLoopDisk(t, "mkfs.ext4", 2*loopDiskBytes), rand.New(rand.NewPCG(45, 1021))
	c.waitForReserveFiles(60)
	require.True(t, c.tryPuts("lists", 50, random))
	c.restartOnDiskThatRootHasFilled()
	location := filepath.Join(t.TempDir(), "backup")
	c.requireSuccess("backup " + location)
	require.Contains(t, c.requireSuccess("restore --verify-only "+location), "Records: 50.")
}

// H1022. Each reserve file has 256 KiB.
func TestLargeBatchesStopNoDeleteOnADiskThatRootHasFilled(t *testing.T) {
	t.Parallel()
	c := startOnLoopDisk(t, "mkfs.ext4", 2*loopDiskBytes)
	c.waitForReserveFiles(60)
	c.restartOnDiskThatRootHasFilled()
	sendDeletes := func(ctx context.Context, deleteCount, payloadCount int) error {
		var operations []*lagboundv1.Operation
		for i := range deleteCount {
			operations = append(operations, &lagboundv1.Operation{
				Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: fmt.Sprintf("%0256d", i),
			})
		}
		for range payloadCount {
			operations = append(operations, &lagboundv1.Operation{
				Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: "large", Payload: `"` + strings.Repeat("x", 60_000) + `"`,
			})
		}
		response, err := c.client.Write(ctx, &lagboundv1.WriteRequest{Operations: operations})
		if err != nil {
			return err
		}
		return client.GetFirstError(response)
	}
	// The client would retry this batch until its timeout.
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.Error(t, sendDeletes(ctx, 20, 10))

	// H1108. The metadata cannot compress these keywords to less than a reserve file.
	keywords, random := make([]string, 2000), rand.NewChaCha8([32]byte{})
	for i := range keywords {
		content := make([]byte, 150)
		_, _ = random.Read(content)
		keywords[i] = `"` + base64.URLEncoding.EncodeToString(content) + `"`
	}
	filter := fmt.Sprintf(`{"tags":{"in":[%s],"not_in":[%s]}}`,
		strings.Join(keywords[:1000], ","), strings.Join(keywords[1000:], ","))
	status, _, stderr := runCommand("purge --timeout 2s --filter " + filter + " --endpoints " + c.GetEndpoints()[0])
	require.NotZero(t, status)
	require.NotContains(t, stderr, "INVALID_ARGUMENT")

	errs := make([]error, 8)
	var writers sync.WaitGroup
	for i := range errs {
		writers.Go(func() { errs[i] = sendDeletes(t.Context(), 600, 0) })
	}
	writers.Wait()
	require.NoError(t, errors.Join(errs...))
}

// R1182
func TestLeaderOnADiskThatRootHasFilledTakesLargeBatchesBesideAHealthyMajority(t *testing.T) {
	t.Parallel()
	c := startFirstNodeOnLoopDisk(t, "mkfs.ext4", 2*loopDiskBytes, 3)
	c.waitForReserveFiles(60)
	c.fillDiskAsRoot()
	c.waitUntil("the node has noticed root's use of its share", func() bool {
		log, _ := os.ReadFile(c.GetNodes()[0].LogPath)
		return strings.Contains(string(log), "goes to the file system's share for root")
	})
	// Each of the three shards gets deletes, and more than a reserve file of puts.
	var operations []*lagboundv1.Operation
	for i := range 450 {
		operations = append(operations,
			&lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: fmt.Sprint("absent", i)},
			&lagboundv1.Operation{
				Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m", i), Payload: `"` + strings.Repeat("x", 3000) + `"`,
			})
	}
	c.write(operations)
}
