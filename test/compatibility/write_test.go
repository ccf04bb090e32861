package compatibility

import (
	"flag"
	"fmt"
	"maps"
	"math"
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
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/store"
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
	// cellRecordCount further listings make the index create cells.
	cellRecordCount = 2800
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
	w := &fixtureWriter{testNode: startNode(t, directory), random: rand.New(rand.NewPCG(1, 2)), records: map[string]*lagboundv1.Record{}}
	w.runCommand("init", "--replicas=1", "--metric=l2",
		"--shards", strconv.Itoa(shardCount-1), "--dimensions", strconv.Itoa(dimensions))
	w.runCommand("index", "add", "brand", "keyword")
	w.runCommand("index", "drop", "seller")
	w.runCommand("index", "add", "sizes", "keyword_list")
	w.expected.ExpiryTime = "03:30"
	w.runCommand("expiry", "set", "expires_at", "--daily-at", w.expected.ExpiryTime)
	w.writeRound(0)
	w.splitShard()
	w.createListings(1000, cellRecordCount)
	w.writeIdempotently()
	w.forceStoreCheckpoint()
	w.purgeCategory("c0")
	require.NoError(t, w.Stop(t.Context()))
	earlierCopy := t.TempDir()
	copyIndexCheckpoint(t, w.DataDirectory, earlierCopy)

	w.restartNode()
	response, err := w.client.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{})
	require.NoError(t, err)
	w.expected.ChangeCursor, w.expected.Changes = response.Cursor, map[string][]uint64{}
	w.writeRound(1)
	require.NoError(t, w.Stop(t.Context()))

	w.restartNode()
	w.writeRound(2)
	// This matches no record, and leaves every operator of a filter's version 2 in the Raft log.
	w.runPurge(client.Filter{"$or": client.AnyOf(
		client.Filter{"sizes": client.All("z0", "absent")}, client.Filter{
			"$id": client.In("absent"), "brand": client.Exists(false),
		},
	)})
	w.runCommand("backup", filepath.Join(directory, backupName))
	// The store ignores the part of its log that it has not synced.
	w.Kill()
	requireStoredRoundCount(t, directory, 2)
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

// requireStoredRoundCount requires that the store has roundCount rounds, so that the next is only in the Raft log.
func requireStoredRoundCount(t *testing.T, directory string, roundCount int) {
	require.NoError(t, openStoreCopy(t, directory).WithView(func(view *store.View) error {
		for _, round := range []int{roundCount - 1, roundCount} {
			encoded, err := view.GetRecord(record.NewKey(fmt.Sprint("m", firstUpsertNumber+round)))
			require.NoError(t, err)
			require.Equal(t, round < roundCount, encoded != nil, "whether the store has round %d", round)
		}
		return nil
	}))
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
	random   *rand.Rand
	records  map[string]*lagboundv1.Record
	expected expectations
}

func (w *fixtureWriter) restartNode() {
	require.NoError(w.t, w.Start())
	w.requireReady()
}

func (w *fixtureWriter) generateEmbedding() []float32 {
	embedding := make([]float32, randomDimensions)
	for i := range embedding {
		embedding[i] = float32(w.random.NormFloat64())
	}
	embedding = slices.Repeat(embedding, dimensions/randomDimensions)
	switch w.random.IntN(5) {
	case 0: // An outlier needs an extended code.
		embedding[0] += 2000
	case 1: // An offset in every dimension needs a center.
		for i := range embedding {
			embedding[i] += 100
		}
	}
	return embedding
}

func (w *fixtureWriter) generatePut(number int) *lagboundv1.Operation {
	put := &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m", number), Fields: map[string]*lagboundv1.Value{
		"price": client.Int64(int64(number - 50)), "expires_at": client.Int64(math.MaxInt64 - int64(number)),
		"seller": client.Keyword(fmt.Sprint("s", number%13)), "category": client.Keyword(fmt.Sprint("c", number%10)),
		"brand": client.Keyword(fmt.Sprint("é", number%3)),
	}}
	if number%4 != 0 {
		put.Fields["sizes"] = w.generateList()
	}
	if number%7 != 0 {
		put.Embedding = w.generateEmbedding()
	}
	if number%101 == 1 {
		put.Payload = strconv.Quote(strings.Repeat(fmt.Sprint("text ", number), 7000))
	} else if number%3 != 0 {
		put.Payload = fmt.Sprintf(`{"title":  "Listing %d"}`, number)
	}
	return put
}

// generateList returns up to two blocks of the index, from more keywords than have a bitmap.
func (w *fixtureWriter) generateList() *lagboundv1.Value {
	keywords := make([]string, 1+w.random.IntN(9))
	for i := range keywords {
		keywords[i] = fmt.Sprint("z", w.random.IntN(80))
	}
	return client.KeywordList(keywords...)
}

func (w *fixtureWriter) createListings(firstNumber, count int) {
	var operations []*lagboundv1.Operation
	for i := range count {
		operations = append(operations, w.generatePut(firstNumber+i))
	}
	for batch := range slices.Chunk(operations, roundSize) {
		w.writeBatch(&lagboundv1.WriteRequest{Operations: batch})
	}
}

// writeRound creates listings, then patches and deletes some of every round so far.
func (w *fixtureWriter) writeRound(round int) {
	w.createListings(round*roundSize, roundSize)
	upsert := w.generatePut(firstUpsertNumber + round)
	upsert.Op, upsert.Upsert = lagboundv1.OperationKind_OPERATION_KIND_PATCH, true
	operations := []*lagboundv1.Operation{upsert}
	for number := range (round + 1) * roundSize {
		operation := &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: fmt.Sprint("m", number)}
		switch w.random.IntN(20) {
		case 0:
			operation.Op = lagboundv1.OperationKind_OPERATION_KIND_DELETE
		case 1:
			operation.Fields = map[string]*lagboundv1.Value{"price": client.Int64(w.random.Int64N(1000)), "brand": client.Null()}
		case 2:
			operation.Embedding, operation.ClearPayload = w.generateEmbedding(), true
		case 3:
			operation.Payload, operation.ClearEmbedding = "[1.50]", true
		case 4:
			operation.Fields, operation.ReplaceFields = client.Fields{"sizes": w.generateList()}, true
		default:
			continue
		}
		if w.records[operation.Id] != nil {
			operations = append(operations, operation)
		}
	}
	w.writeBatch(&lagboundv1.WriteRequest{Operations: operations})
}

func (w *fixtureWriter) writeIdempotently() {
	operations := []*lagboundv1.Operation{w.generatePut(9001), w.generatePut(9002)}
	request := &lagboundv1.WriteRequest{Operations: operations, IdempotencyKey: "fixture"}
	w.expected.IdempotentRequest = encodeMessage(w.t, request)
	w.expected.IdempotentResponse = encodeMessage(w.t, w.writeBatch(request))
	w.writeBatch(&lagboundv1.WriteRequest{Operations: []*lagboundv1.Operation{w.generatePut(9001), {Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: "m9002"}}})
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

func (w *fixtureWriter) writeBatch(request *lagboundv1.WriteRequest) *lagboundv1.WriteResponse {
	response, err := w.client.Write(w.t.Context(), request)
	require.NoError(w.t, err)
	for i, operation := range request.Operations {
		result := response.Results[i]
		require.Nil(w.t, result.Error)
		w.applyOperation(operation, result.Version)
		if w.expected.Changes != nil {
			w.expected.Changes[operation.Id] = append(w.expected.Changes[operation.Id], result.Version)
		}
	}
	return response
}

func (w *fixtureWriter) removeRecord(id string) {
	delete(w.records, id)
	w.expected.DeletedIDs = append(w.expected.DeletedIDs, id)
}

func (w *fixtureWriter) applyOperation(operation *lagboundv1.Operation, version uint64) {
	if operation.Op == lagboundv1.OperationKind_OPERATION_KIND_DELETE {
		w.removeRecord(operation.Id)
		return
	}
	if operation.Op == lagboundv1.OperationKind_OPERATION_KIND_PUT || w.records[operation.Id] == nil {
		w.records[operation.Id] = &lagboundv1.Record{Id: operation.Id, Fields: map[string]*lagboundv1.Value{}}
	}
	record := w.records[operation.Id]
	record.Version = version
	if operation.ReplaceFields {
		clear(record.Fields)
	}
	maps.Copy(record.Fields, operation.Fields)
	maps.DeleteFunc(record.Fields, func(_ string, value *lagboundv1.Value) bool { return value.Kind == nil })
	if operation.Embedding != nil || operation.ClearEmbedding {
		record.Embedding = operation.Embedding
	}
	if operation.Payload != "" || operation.ClearPayload {
		record.Payload = operation.Payload
	}
}
