package features_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli"
	"github.com/lagbound/lagbound/internal/cli/backup"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// hookedStream calls hook before each write.
type hookedStream struct {
	bytes.Buffer
	hook func()
}

func (s *hookedStream) Write(data []byte) (int, error) {
	s.hook()
	return s.Buffer.Write(data)
}

// hookReader calls its function, and has no content.
type hookReader func()

func (r hookReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func (c *testCluster) runWithStreams(commandLine string, stdin io.Reader, stdout io.Writer) (isDone bool, stderr string) {
	var output strings.Builder
	status := cli.Run(strings.Fields(c.addFlags(commandLine)), stdin, stdout, &output)
	return status == 0, output.String()
}

// replaceEmbedding drops the embedding name, and declares it again with the same parameters.
func (c *testCluster) replaceEmbedding(name string) {
	c.requireSuccess("embedding drop " + name)
	c.requireSuccess(fmt.Sprintf("embedding add %s --dimensions %d", name, dimensions))
}

func (c *testCluster) countEmbeddingValues(name string, recordCount int) (valueCount int) {
	for _, stored := range c.readListings(recordCount) {
		if len(stored.GetEmbeddingValues(name)) > 0 {
			valueCount++
		}
	}
	return valueCount
}

func formatEmbeddingRows(name string, start, end int) string {
	var rows strings.Builder
	for i := start; i < end; i++ {
		if name == lagboundv1.DefaultEmbeddingName {
			fmt.Fprintf(&rows, `{"id": "m%d", "embedding": [1, 2, 3, %[1]d]}`+"\n", i)
		} else {
			fmt.Fprintf(&rows, `{"id": "m%d", "embeddings": {%q: [1, 2, 3, %[1]d]}}`+"\n", i, name)
		}
	}
	return rows.String()
}

// A random embedding is replaced during or between the runs of a command. The command must fail exactly if its
// result cannot be read back whole.
func TestWhatACommandReportsAsDoneIsWhole(t *testing.T) {
	t.Parallel()
	const recordCount = 2200
	c, random := startCluster(t, localcluster.Config{NodeCount: 1}, 2), rand.New(rand.NewPCG(1, 7))
	c.requireSuccess(fmt.Sprint("embedding add image --dimensions ", dimensions))
	names := []string{lagboundv1.DefaultEmbeddingName, "image"}
	for _, round := range random.Perm(12) {
		scenario, writtenName, replacedName := round%3, names[round/3%2], names[round/6]
		c.replaceEmbedding(writtenName)
		replace := sync.OnceFunc(func() { c.replaceEmbedding(replacedName) })
		splitIndex := 1100 + random.IntN(recordCount-1100)
		head := formatEmbeddingRows(writtenName, 0, splitIndex)
		tail := formatEmbeddingRows(writtenName, splitIndex, recordCount)
		importCommand := "import - --resume --checkpoint " + filepath.Join(t.TempDir(), "checkpoint")
		requireImport := func(rows string) {
			isDone, stderr := c.runWithStreams(importCommand, strings.NewReader(rows), io.Discard)
			require.True(t, isDone, stderr)
		}
		var isDone bool
		var stderr string
		switch scenario {
		case 0:
			requireImport(head)
			replace()
			isDone, stderr = c.runWithStreams(importCommand, strings.NewReader(head+tail), io.Discard)
		case 1:
			isDone, stderr = c.runWithStreams(importCommand, io.MultiReader(strings.NewReader(head), hookReader(func() {
				c.waitUntil("a batch is imported", func() bool { return c.countEmbeddingValues(writtenName, 1) > 0 })
				replace()
			}), strings.NewReader(tail)), io.Discard)
		default:
			requireImport(head + tail)
			isDone, stderr = c.runWithStreams("export -", nil, &hookedStream{hook: replace})
			require.False(t, isDone)
			require.Contains(t, stderr, fmt.Sprintf("embedding %q was dropped", replacedName))
			output := &strings.Builder{}
			isDone, stderr = c.runWithStreams("export -", nil, output)
			require.True(t, isDone, stderr)
			require.Equal(t, recordCount, strings.Count(output.String(), "\n"))
			continue
		}
		require.Equal(t, c.countEmbeddingValues(writtenName, recordCount) == recordCount, isDone, "round %d: %s", round, stderr)
		require.Equal(t, writtenName != replacedName, isDone, "round %d: %s", round, stderr)
	}
}

func TestImportIsNotResumedInARestoredCluster(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, localcluster.Config{NodeCount: 1}, 1), t.TempDir()
	c.requireSuccess("put m0 -f price=1")
	c.requireSuccess("backup " + directory)
	const row = `{"id": "m0", "price": 2}` + "\n"
	command := "import - --resume --checkpoint " + filepath.Join(directory, "import")
	isDone, stderr := c.runWithStreams(command, strings.NewReader(row), io.Discard)
	require.True(t, isDone, stderr)
	restored := startNodes(t, localcluster.Config{NodeCount: 1})
	restored.requireSuccess("restore --replicas 1 " + directory)
	isDone, stderr = restored.runWithStreams(command, strings.NewReader(row), io.Discard)
	require.False(t, isDone)
	require.Contains(t, stderr, "the rows were imported into cluster")
}

func TestRestoreAppliesOrRefusesTheTextSettings(t *testing.T) {
	t.Parallel()
	source, directory := startNodes(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	request := &lagboundv1.InitRequest{Replicas: 1, Schema: &lagboundv1.Schema{
		Fields:       map[string]string{"title": "text"},
		FieldOptions: map[string]*lagboundv1.FieldOptions{"title": {Weight: new(3.0)}},
		Text: &lagboundv1.TextSettings{
			Language: "en", Synonyms: []*lagboundv1.SynonymGroup{{Phrases: []string{"sofa", "couch"}}},
		},
	}}
	_, err := source.Init(t.Context(), request)
	require.NoError(t, err)
	source.requireSuccess("put m0 -f title=sofas")
	source.requireSuccess("backup " + directory)

	target := startNodes(t, localcluster.Config{NodeCount: 1})
	_, err = target.Init(t.Context(), &lagboundv1.InitRequest{
		Replicas: 1, Schema: &lagboundv1.Schema{Fields: request.Schema.Fields},
	})
	require.NoError(t, err)
	_, err = target.client.Init(t.Context(), request)
	require.ErrorContains(t, err, `without the language, the synonyms, the weight and mean_length of "title"`)
	for _, test := range []struct{ path, body, emptyBody, expectedMessage string }{
		{"/v1/text", `{"language": "de"}`, `{}`, `the language is "en"`},
		{"/v1/text", `{"synonyms": [["a", "b"]]}`, `{}`, "synonyms differ"},
		{"/v1/indexes/title", `{"type": "text", "weight": 2}`, `{"type": "text"}`, "the weight 3"},
	} {
		target.requireHTTP("PUT", test.path, test.body)
		target.requireFailure("restore "+directory, test.expectedMessage)
		require.Empty(t, target.getStatus().RestoringBackupId)
		target.requireHTTP("PUT", test.path, test.emptyBody)
	}
	target.requireSuccess("restore " + directory)
	require.True(t, proto.Equal(source.getStatus().Schema, target.getStatus().Schema), "%v", target.getStatus().Schema)
	require.EqualValues(t, 3, target.getStatus().Schema.FieldOptions["title"].GetWeight())
	target.waitForIndexes()
	target.requireWordCount(1, "couch")

	target.requireSuccess("restore " + directory)
	target.requireHTTP("PUT", "/v1/text", `{}`)
	target.requireFailure("restore "+directory, "the cluster has changed")
}

func TestRepeatedRestoreNoticesADroppedEmbedding(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, localcluster.Config{NodeCount: 1}, 1), t.TempDir()
	c.requireSuccess("put m0 --embedding 1,2,3,4")
	c.requireSuccess("backup " + directory)
	c.requireSuccess("delete m0")
	c.requireSuccess("restore " + directory)
	c.replaceEmbedding(lagboundv1.DefaultEmbeddingName)
	c.requireFailure("restore "+directory, "expected an empty cluster")
	c.requireSuccess("delete m0")
	c.requireSuccess("restore " + directory)
	require.Equal(t, 1, c.countEmbeddingValues(lagboundv1.DefaultEmbeddingName, 1))
}

func TestBackupNeedsTheRecordFormatForSettingsThatEarlierClientsDrop(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	for _, test := range []struct {
		path, body     string
		expectedStatus int
	}{
		{"/v1/expiry", `{"field": "expires_at", "interval_seconds": 60, "suspended": true}`, 400},
		{"/v1/expiry", `{"field": "expires_at", "interval_seconds": 60}`, 200},
		{"/v1/text", `{"language": "en"}`, 400},
	} {
		c.requireHTTP("PUT", test.path, test.body)
		status, response := c.sendHTTP("POST", "/v1/backup/read", "{}")
		require.Equal(t, test.expectedStatus, status, response)
		c.requireSuccess("backup " + t.TempDir())
	}
}

func TestExportFailsIfALimitCutsTheMatchesOfItsText(t *testing.T) {
	t.Parallel()
	c, path := startCluster(t, localcluster.Config{NodeCount: 1}, 1), filepath.Join(t.TempDir(), "export.jsonl")
	c.requireSuccess("index add title text")
	var puts []*lagboundv1.Operation
	for i := range 1000 {
		puts = append(puts, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m", i),
			Fields: client.Fields{"title": client.Text(fmt.Sprint("jacket sku", i))},
		})
	}
	c.write(puts)
	c.requireFailure("export "+path+` --filter {"$text":{"query":"sku","prefix":true}}`, "a limit on completions")
	require.NoFileExists(t, path)
	c.waitUntil("the term statistics yield a correction", func() bool {
		var rows strings.Builder
		isDone, stderr := c.runWithStreams(`export - --filter {"$text":"jackot"}`, nil, &rows)
		require.True(t, isDone, stderr)
		require.Equal(t, rows.Len() > 0, strings.Contains(stderr, `"jackot" also matches jacket`), stderr)
		return rows.Len() > 0
	})
}

// A restore stores records verbatim, as release 0.3.0 stored every write.
func TestStoredReservedValuesAreReturnedOrReported(t *testing.T) {
	t.Parallel()
	c := startNodes(t, localcluster.Config{NodeCount: 1})
	schema := &lagboundv1.Schema{Dimensions: 5, Metric: "l2"}
	_, err := c.Init(t.Context(), &lagboundv1.InitRequest{Replicas: 1, Schema: schema})
	require.NoError(t, err)
	_, err = c.client.BeginRestore(t.Context(), &lagboundv1.BeginRestoreRequest{BackupId: "b", Schema: schema, MaxVersion: 1})
	require.NoError(t, err)
	_, err = c.client.RestoreRecords(t.Context(), &lagboundv1.RestoreRecordsRequest{BackupId: "b", Records: []*lagboundv1.Record{
		{Id: "m0", Version: 1, Embedding: lagboundv1.NewUnreadEmbedding()},
		{Id: "m1", Version: 1, Payload: lagboundv1.UnreadPayload},
	}})
	require.NoError(t, err)
	_, err = c.client.FinishRestore(t.Context(), &lagboundv1.FinishRestoreRequest{BackupId: "b", RecordCount: 2})
	require.NoError(t, err)

	const embedding = `"embedding":[-7.401593e+37`
	require.Contains(t, c.requireHTTP("GET", "/v1/records/m0", ""), embedding)
	require.Contains(t, c.requireSuccess("get m0 --json"), embedding)
	require.Contains(t, c.requireSuccess("query --json --consistency strong --with-embedding"), embedding)
	require.NotContains(t, c.requireSuccess("query --json --consistency strong"), `"embedding"`)
	for _, id := range []string{"m0", "m1"} {
		c.requireFailure(`export - --filter {"$id":"`+id+`"}`, "stores the reserved value")
	}
}

func TestCopyOfExistingRecordsIsRefusedDuringARestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 2)
	stub := c.newStub()
	readChanges := func(request *lagboundv1.ReadChangesRequest) *lagboundv1.ReadChangesResponse {
		page, err := stub.ReadChanges(t.Context(), request)
		require.NoError(t, err)
		return page
	}
	first := &lagboundv1.ReadChangesRequest{WithExisting: true}
	copying := &lagboundv1.ReadChangesRequest{Cursor: readChanges(first).Cursor}
	following := &lagboundv1.ReadChangesRequest{Cursor: readChanges(&lagboundv1.ReadChangesRequest{}).Cursor}
	_, err := c.client.BeginRestore(t.Context(),
		&lagboundv1.BeginRestoreRequest{BackupId: "b", Schema: c.getStatus().Schema, MaxVersion: 1})
	require.NoError(t, err)
	_, err = c.client.RestoreRecords(t.Context(),
		&lagboundv1.RestoreRecordsRequest{BackupId: "b", Records: []*lagboundv1.Record{{Id: "m0", Version: 1}}})
	require.NoError(t, err)
	for _, request := range []*lagboundv1.ReadChangesRequest{first, copying} {
		_, err := stub.ReadChanges(t.Context(), request)
		require.ErrorContains(t, err, "backup b")
	}
	require.Len(t, readChanges(following).Changes, 1)

	_, err = c.client.FinishRestore(t.Context(), &lagboundv1.FinishRestoreRequest{BackupId: "b", RecordCount: 1})
	require.NoError(t, err)
	require.Len(t, readChanges(copying).Changes, 1)
}

func TestRestoreOfABuildingIndexKeepsTheOptionsOfTheCluster(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, localcluster.Config{NodeCount: 1}, 1), t.TempDir()
	c.requireSuccess("index add title text")
	c.requireSuccess("backup " + directory)
	c.requireSuccess("index add title text --weight 2")
	storage, err := backup.OpenStorage(directory, backup.S3Config{})
	require.NoError(t, err)
	manifest, err := backup.ReadManifest(t.Context(), storage)
	require.NoError(t, err)
	manifest.BuildingFields = []string{"title"}
	_, err = backup.Restore(t.Context(), backup.Config{Storage: storage, Client: c.client, Concurrency: 1}, manifest)
	require.NoError(t, err)
	require.EqualValues(t, 2, c.getStatus().Schema.FieldOptions["title"].GetWeight())
}
