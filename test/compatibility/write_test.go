package compatibility

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/store"
	"github.com/lagbound/lagbound/test/clustertest"
)

var shouldSave = flag.Bool("save", false, "save this version's fixture as testdata/VERSION.zip")

const (
	// An embedding repeats randomDimensions values, so that the archive is small although the store packs it in a blob.
	dimensions, randomDimensions = 136, 8
	// shardCount includes the child of one split.
	shardCount = 4
	// roundSize is the number of listings that each round of writes creates.
	roundSize = 200
	// Each round upserts one listing, whose numbers start at firstUpsertNumber.
	firstUpsertNumber = 8000
	// cellRecordCount further listings make the index create cells, and are enough for 4-bit codes.
	cellRecordCount = 4200
	// imageName is a float16 embedding, whose index has 4-bit codes. It repeats randomImageDimensions values.
	imageName, imageDimensions, randomImageDimensions = "image", 256, 16
	// droppedName is an embedding that fills the index memory until it is dropped.
	droppedName, droppedDimensions = "dropped", 1536
)

func TestWriteFixture(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "fixture.zip")
	if *shouldSave {
		path = filepath.Join("testdata", strings.Fields(runCommand(t, "version"))[1]+".zip")
		require.NoFileExists(t, path, "the fixture of a release must not change")
	}
	writeFixture(t, path)
	checkFixture(t, path)
}

// writeFixture leaves a node as a power loss would. Its first round of writes is
// in the checkpoints, the second in the data log, and the third only in the Raft log.
func writeFixture(t *testing.T, path string) {
	directory := t.TempDir()
	w := &fixtureWriter{
		testNode:       startNodeWithLimit(t, directory, memory.MinLimit),
		random:         rand.New(rand.NewPCG(1, 2)),
		records:        map[string]*lagboundv1.Record{},
		sourceVersions: map[string]uint64{},
		expected:       expectations{DeleteMarkers: map[string]uint64{}, UpdatedCounts: map[string]uint64{}},
	}
	w.createSchema()
	w.writeRound(0)
	w.splitShard()
	w.createListings(1000, cellRecordCount)
	w.writeIdempotently()
	w.convertImageCodes()
	w.forceStoreCheckpoint()
	// The blobs of these listings follow the payloads in a file of the Raft log, which the store shares.
	w.createListings(6000, roundSize)
	w.purgeCategory("c0")
	w.promoteCategory("c1")
	require.NoError(t, w.Stop(t.Context()))
	earlierCopy := t.TempDir()
	copyIndexCheckpoint(t, w.DataDirectory, earlierCopy)

	w.restartNode()
	w.expected.ChangeCursor, w.expected.Changes = w.getCursor(nil), map[string][]uint64{}
	for index := range uint32(2) {
		w.expected.PartitionCursors = append(w.expected.PartitionCursors,
			w.getCursor(&lagboundv1.Partition{Index: index, Count: 2}))
	}
	w.writeRound(1)
	require.NoError(t, w.Stop(t.Context()))

	w.restartNode()
	w.writeRound(2)
	// This matches no record, and leaves every operator of a filter's version 2 in the Raft log.
	w.runPurge(client.Filter{"$or": client.AnyOf(
		client.Filter{"sizes": client.All("z0", "absent")}, client.Filter{
			"$id": client.In("absent"), "brand": client.Exists(false),
			"$embedding": client.HasEmbedding(imageName, true), "location": client.Within(0, 0, 1000),
		},
	)})
	w.promoteCategory("c2")
	w.expected.Schema = encodeMessage(t, w.getStatus().Schema)
	w.runCommand("backup", filepath.Join(directory, backupName))
	// The store ignores the part of its log that it has not synced.
	w.Kill()
	require.True(t, isRoundStored(t, directory, 1))
	// On a slow machine, a periodic flush may have stored the last round too. Only a saved fixture must not have that.
	require.False(t, *shouldSave && isRoundStored(t, directory, 2), "the store was flushed; run the test again")
	sharedFiles, err := filepath.Glob(filepath.Join(directory, storePath, "log/*.shared"))
	require.NoError(t, err)
	require.NotEmpty(t, sharedFiles)
	copyIndexCheckpoint(t, earlierCopy, w.DataDirectory)
	markSplitIncomplete(t, directory)
	w.expected.Split = readSplit(t, directory)
	require.NotZero(t, w.expected.Split.Term)

	require.NoError(t, os.Remove(w.LogPath))
	w.expected.ShardCount, w.expected.Records = shardCount, map[string][]byte{}
	for id, record := range w.records {
		w.expected.Records[id] = encodeMessage(t, record)
	}
	packFixture(t, directory, w.expected, path)
}

// isRoundStored reports whether the writes of round are in the store, and not only in the Raft log.
func isRoundStored(t *testing.T, directory string, round int) (isStored bool) {
	require.NoError(t, openStoreCopy(t, directory).WithView(func(view *store.View) error {
		encoded, err := view.GetRecord(record.NewKey(fmt.Sprint("m", firstUpsertNumber+round)))
		isStored = encoded != nil
		return err
	}))
	return isStored
}

// copyIndexCheckpoint replaces the index checkpoint of the destination data directory.
func copyIndexCheckpoint(t *testing.T, source, destination string) {
	const manifestPath, segmentsPath = "current/checkpoint", "current/checkpoint-segments"
	require.NoError(t, os.RemoveAll(filepath.Join(destination, segmentsPath)))
	require.NoError(t, os.CopyFS(filepath.Join(destination, segmentsPath), os.DirFS(filepath.Join(source, segmentsPath))))
	manifest, err := os.ReadFile(filepath.Join(source, manifestPath))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(destination, manifestPath), manifest, 0o600))
}

// fixtureWriter derives the expected records from its writes, without reading them.
type fixtureWriter struct {
	*testNode
	random  *rand.Rand
	records map[string]*lagboundv1.Record
	// sourceVersions includes those of deleted ids.
	sourceVersions map[string]uint64
	expected       expectations
}

func (w *fixtureWriter) restartNode() {
	require.NoError(w.t, w.Start())
	w.requireReady()
}

func (w *fixtureWriter) createSchema() {
	w.runCommand("init", "--replicas=1", "--metric=l2",
		"--shards", strconv.Itoa(shardCount-1), "--dimensions", strconv.Itoa(dimensions))
	w.runCommand("text", "set", "--language=en", "--synonyms=blazer,jacket")
	for _, field := range []string{
		"brand keyword", "sizes keyword_list", "rating float64", "promoted bool", "listed_at timestamp",
		"location geo_point", "title text --weight=3 --mean-length=4", "description text", "notes text",
	} {
		w.runCommand(strings.Fields("index add " + field)...)
	}
	w.runCommand("index", "drop", "seller")
	// These leave an omitted field in the text index, and a count of repeated adds, in the metadata.
	w.runCommand("index", "drop", "notes")
	w.runCommand("index", "drop", "brand")
	w.runCommand("index", "add", "brand", "keyword")
	w.runCommand("embedding", "add", imageName, "--element-type=float16", "--dimensions", strconv.Itoa(imageDimensions))
	w.expected.ExpiryTime = "03:30"
	w.runCommand("expiry", "set", "expires_at", "--daily-at", w.expected.ExpiryTime)
}

func (w *fixtureWriter) getCursor(partition *lagboundv1.Partition) string {
	response, err := w.client.ReadChanges(w.t.Context(), &lagboundv1.ReadChangesRequest{Partition: partition})
	require.NoError(w.t, err)
	return response.Cursor
}

// convertImageCodes writes another embedding until the index memory is so full that the codes of imageName
// are converted, and then drops it.
func (w *fixtureWriter) convertImageCodes() {
	const batchSize = 20
	w.runCommand("embedding", "add", droppedName, "--dimensions", strconv.Itoa(droppedDimensions))
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(w.records)), batchSize) {
		if w.hasShortImageCodes() {
			break
		}
		request := &lagboundv1.WriteRequest{}
		for _, id := range ids {
			request.Operations = append(request.Operations, &lagboundv1.Operation{
				Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: id,
				Embeddings: map[string]*lagboundv1.Embedding{droppedName: w.generateNamedEmbedding(droppedDimensions)},
			})
		}
		w.writeBatch(request)
	}
	require.Eventually(w.t, w.hasShortImageCodes, clustertest.WaitTimeout, clustertest.PollInterval)
	w.runCommand("embedding", "drop", droppedName)
	for _, record := range w.records {
		delete(record.Embeddings, droppedName)
	}
}

// promoteCategory runs an update by filter. It reads the new versions, which the update does not return.
func (w *fixtureWriter) promoteCategory(category string) {
	fields := client.Fields{"promoted": client.Bool(true)}
	response, err := w.client.CreateUpdate(w.t.Context(), &lagboundv1.CreateUpdateRequest{
		Filter: client.Filter{"category": client.Equal(category)}, Fields: fields,
	})
	require.NoError(w.t, err)
	w.runCommand("update", "status", response.UpdateId, "--wait")
	for id, record := range w.records {
		if record.Fields["category"].GetKeyword() == category {
			current, err := w.client.Get(w.t.Context(), &lagboundv1.GetRequest{Id: id})
			require.NoError(w.t, err)
			patch := &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: id, Fields: fields}
			w.applyOperation(patch, current.Record.Version)
			w.expected.UpdatedCounts[response.UpdateId]++
		}
	}
}

func (w *fixtureWriter) writeIdempotently() {
	operations := []*lagboundv1.Operation{w.generatePut(9001), w.generatePut(9002)}
	request := &lagboundv1.WriteRequest{Operations: operations, IdempotencyKey: "fixture"}
	w.expected.IdempotentRequest = encodeMessage(w.t, request)
	w.expected.IdempotentResponse = encodeMessage(w.t, w.writeBatch(request))
	w.writeBatch(&lagboundv1.WriteRequest{Operations: []*lagboundv1.Operation{
		w.generatePut(9001), {Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: "m9002"},
	}})
}

// forceStoreCheckpoint writes the 64 MiB of data log after which the store saves
// its directory. The payloads compress to almost nothing, and are purged as category c0.
func (w *fixtureWriter) forceStoreCheckpoint() {
	path := filepath.Join(w.DataDirectory, "current/store/directory.checkpoint")
	initial, err := os.Stat(path)
	require.NoError(w.t, err)
	// The ids differ, because the cleaner removes overwritten payloads without a checkpoint.
	// The store packs them to 7/8 of their size. If a shard has moved back to the node and so caused
	// a checkpoint, the first 32 MiB go to a blob segment from before it, which does not count.
	for batchIndex := range 37 {
		request := &lagboundv1.WriteRequest{}
		for i := range 50 {
			request.Operations = append(request.Operations, &lagboundv1.Operation{
				Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("filler", 50*batchIndex+i),
				Fields:  map[string]*lagboundv1.Value{"category": client.Keyword("c0")},
				Payload: strconv.Quote(strings.Repeat("x", 64<<10-2)),
			})
		}
		w.writeBatch(request)
	}
	require.Eventually(w.t, func() bool {
		current, err := os.Stat(path)
		return err == nil && current.Size() > initial.Size()
	}, time.Minute, 50*time.Millisecond, "the store saved no checkpoint")
}

func (w *fixtureWriter) runPurge(filter client.Filter) (purgeID string) {
	response, err := w.client.CreatePurge(w.t.Context(), &lagboundv1.CreatePurgeRequest{Filter: filter})
	require.NoError(w.t, err)
	w.runCommand("purge", "status", response.PurgeId, "--wait")
	return response.PurgeId
}

func (w *fixtureWriter) purgeCategory(category string) {
	w.expected.PurgeID = w.runPurge(client.Filter{"category": client.Equal(category)})
	for id, record := range w.records {
		if record.Fields["category"].GetKeyword() == category {
			w.removeRecord(id)
			w.expected.PurgedCount++
		}
	}
}
