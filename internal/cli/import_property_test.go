package cli

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/transfer"
	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
	"github.com/lagbound/lagbound/test/testtier"
)

const propertySchema = `{"dimensions": 1, "embeddings": {"image": {"dimensions": 1, "element_type": "float16"}},
	"fields": {"price": "float64", "sizes": "keyword_list", "location": "geo_point", "name": "text"}}`

// propertyCells has the values of the columns after id and source_version. Some are stored in another form.
var propertyCells = [][]string{
	{"", "1", "-0", "2.5", "2.5"}, {"", "[]", "b|a|b"}, {"", `"52.123456789, 13.1"`}, {"", "Red boots"},
	{"", "[1]", "[2]"}, {"", "", "[0.1]"}, {"", "1", "{}"},
}

// faultyCluster refuses operations, loses responses, and saves the checkpoint that a crash would leave.
type faultyCluster struct {
	*client.Client
	random          *rand.Rand
	checkpointPath  string
	crashCheckpoint []byte
}

func (c *faultyCluster) Write(ctx context.Context, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
	fault, sentCount := c.random.IntN(8), len(request.Operations)
	if c.crashCheckpoint != nil {
		return nil, &client.Error{Code: client.PermissionDenied}
	} else if fault < 4 {
		sentCount = c.random.IntN(sentCount + 1)
	}
	// Invalid operations keep the indexes of the others among those on their id.
	sent := &lagboundv1.WriteRequest{IdempotencyKey: request.IdempotencyKey, Operations: slices.Clone(request.Operations)}
	for index := sentCount; index < len(sent.Operations); index++ {
		sent.Operations[index] = &lagboundv1.Operation{Id: sent.Operations[index].Id}
	}
	response, err := c.Client.Write(ctx, sent)
	if err != nil {
		return nil, err
	}
	response.Results = response.Results[:sentCount]
	code := client.Overloaded
	switch fault {
	case 0:
		c.crashCheckpoint, _ = os.ReadFile(c.checkpointPath)
		return nil, &client.Error{Code: client.PermissionDenied}
	case 1:
		code, response.Results = client.OutcomeUnknown, response.Results[:c.random.IntN(sentCount+1)]
	case 2:
		code = client.CapacityExceeded
	}
	for len(response.Results) < len(request.Operations) {
		response.Results = append(response.Results, &lagboundv1.OperationResult{Error: &lagboundv1.Error{Code: code}})
	}
	return response, nil
}

// importCase imports the same rows in several ways, each under an id prefix of its own.
type importCase struct {
	t          *testing.T
	connection *client.Client
	options    rowformat.ReadOptions
	// storedRecords has the initial record of each id, or nil.
	storedRecords []*lagboundv1.Operation
}

func (c *importCase) createRecords(prefix string) {
	for index, put := range c.storedRecords {
		if put != nil {
			put.Id = fmt.Sprint(prefix, index)
			response, err := c.connection.Write(c.t.Context(), &lagboundv1.WriteRequest{Operations: []*lagboundv1.Operation{put}})
			require.NoError(c.t, err)
			require.Nil(c.t, response.Results[0].Error)
		}
	}
}

func (c *importCase) readRecords(prefix string) (contents []string) {
	for index := range c.storedRecords {
		response, err := c.connection.Read(c.t.Context(),
			&lagboundv1.ReadRequest{Ids: []string{fmt.Sprint(prefix, index)}, WithEmbedding: true})
		require.NoError(c.t, err)
		content := "absent"
		if stored := response.Records[0].Record; stored != nil {
			stored.Id, stored.Version = "", 0
			content = string(jsonapi.AppendRecord(nil, stored))
		}
		contents = append(contents, content)
	}
	return contents
}

// importRows sets the element of causes for each rejected row.
func (c *importCase) importRows(
	config transfer.ImportConfig, prefix string, rows, causes []string,
) (summary transfer.ImportSummary, err error) {
	text := "id,source_version,price,sizes,location,name,embedding,embeddings.image," +
		append(c.options.PayloadColumns, "payload")[0] + "\n"
	for _, row := range rows {
		text += prefix + row + "\n"
	}
	config.Input, err = transfer.OpenInput(strings.NewReader(text), rowformat.CSV, c.options)
	require.NoError(c.t, err)
	config.Schema, config.Concurrency, config.OnProgress = c.options.Schema, 1, func(int64, float64) {}
	config.OnRejection = func(rejection transfer.Rejection) {
		causes[rejection.Position-2] = strings.ReplaceAll(rejection.Cause, prefix, "")
	}
	return transfer.Import(c.t.Context(), config)
}

// importWithFaults resumes until all rows are imported. The stream ends at random rows, and so do the batches.
func (c *importCase) importWithFaults(random *rand.Rand, prefix string, rows []string) (transfer.ImportSummary, []string) {
	c.createRecords(prefix)
	cluster := &faultyCluster{Client: c.connection, random: random, checkpointPath: filepath.Join(c.t.TempDir(), "checkpoint")}
	config := transfer.ImportConfig{Cluster: cluster, CheckpointPath: cluster.checkpointPath, Resume: true}
	causes := make([]string, len(rows))
	for rowCount := 1 + random.IntN(len(rows)); ; {
		summary, err := c.importRows(config, prefix, rows[:rowCount], causes)
		switch {
		case cluster.crashCheckpoint != nil:
			require.NoError(c.t, os.WriteFile(cluster.checkpointPath, cluster.crashCheckpoint, 0o600))
			cluster.crashCheckpoint = nil
		case err != nil:
			require.Contains(c.t, []client.Code{client.OutcomeUnknown, client.CapacityExceeded}, client.GetCode(err), err)
		case rowCount == len(rows):
			return summary, causes
		default:
			rowCount += 1 + random.IntN(len(rows)-rowCount)
		}
	}
}

// generateRows returns rows that start with an index below idCount. Rows with one id and source version are equal.
func generateRows(random *rand.Rand, idCount int, versionedShare float64) (rows []string) {
	for _, version := range random.Perm(12) {
		cells := []string{fmt.Sprint(random.IntN(idCount)), ""}
		if random.Float64() < versionedShare {
			cells[1] = fmt.Sprint(2 * (version + 1))
		}
		for _, values := range propertyCells {
			cells = append(cells, values[random.IntN(len(values))])
		}
		rows = append(rows, strings.Join(cells, ","))
	}
	if versionedShare == 1 {
		rows = append(rows, rows[:6]...)
	}
	return rows
}

func startPropertyCluster(t *testing.T) (*client.Client, *record.Schema) {
	schemaPath := filepath.Join(t.TempDir(), "schema.json")
	require.NoError(t, os.WriteFile(schemaPath, []byte(propertySchema), 0o600))
	startDev(t, "--nodes", "1", "--schema", schemaPath)
	connection, err := client.New(client.Config{Endpoints: strings.Split(os.Getenv("LAGBOUND_ENDPOINTS"), ",")})
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	status, err := connection.Status(t.Context(), &lagboundv1.StatusRequest{})
	require.NoError(t, err)
	schema, err := transfer.ParseSchema(status.GetSchema())
	require.NoError(t, err)
	return connection, schema
}

// L301, R91, W322, W630
func TestImportEqualsOneImportForEachRow(t *testing.T) {
	testtier.RequireIntegration(t)
	connection, schema := startPropertyCluster(t)

	modes := []rowformat.ReadOptions{
		{Mode: rowformat.Upsert}, {Mode: rowformat.Patch}, {Mode: rowformat.Replace},
		{Mode: rowformat.Replace, ClearsEmbeddings: true},
		{Mode: rowformat.Upsert, PayloadColumns: []string{"title"}}, {Mode: rowformat.Patch, PayloadColumns: []string{"title"}},
	}
	for seed := range 72 {
		random := rand.New(rand.NewPCG(uint64(seed), 1))
		c := &importCase{t: t, connection: connection, options: modes[seed%len(modes)]}
		c.options.Schema, c.storedRecords = schema, make([]*lagboundv1.Operation, 3)
		for index := range 2 {
			c.storedRecords[index] = &lagboundv1.Operation{
				Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Fields: client.Fields{"price": client.Float64(9)},
				Embedding: []float32{3}[:random.IntN(2)], Payload: []string{`"text"`, `{"a":1}`}[index],
				SourceVersion: []*uint64{nil, new(uint64(11))}[random.IntN(2)],
			}
		}
		versionedShare := []float64{0, 0.5, 1}[seed/len(modes)%3]
		rows := generateRows(random, len(c.storedRecords), versionedShare)
		description := fmt.Sprintf("seed %d, rows:\n%s", seed, strings.Join(rows, "\n"))

		prefix := fmt.Sprint("single", seed, "-")
		c.createRecords(prefix)
		expectedCauses := make([]string, len(rows))
		var expectedSummary transfer.ImportSummary
		for index := range rows {
			summary, err := c.importRows(transfer.ImportConfig{Cluster: connection}, prefix, rows[index:index+1], expectedCauses[index:])
			require.NoError(t, err)
			expectedSummary.RejectedCount += summary.RejectedCount
			expectedSummary.SkippedCount += summary.SkippedCount
		}
		expected := c.readRecords(prefix)
		require.NotContains(t, fmt.Sprint(expectedCauses), "other values", description)

		prefix = fmt.Sprint("batched", seed, "-")
		summary, causes := c.importWithFaults(random, prefix, rows)
		require.Equal(t, expected, c.readRecords(prefix), description)
		require.Equal(t, expectedCauses, causes, description)
		require.Equal(t, expectedSummary.RejectedCount, summary.RejectedCount, description)
		require.Equal(t, expectedSummary.SkippedCount, summary.SkippedCount, description)

		// Without --clear-embeddings, the earlier rows decide whether replace rejects a row.
		if versionedShare == 1 && (c.options.Mode != rowformat.Replace || c.options.ClearsEmbeddings) {
			prefix = fmt.Sprint("reversed", seed, "-")
			slices.Reverse(rows)
			c.importWithFaults(random, prefix, rows)
			require.Equal(t, expected, c.readRecords(prefix), description)
		}
	}
}

// R661
func TestRepeatedSnapshotContinuesAfterWritesOfOtherPrograms(t *testing.T) {
	testtier.RequireIntegration(t)
	startPropertyCluster(t)
	const header = "id,source_version,price,embedding,embeddings.image\n"
	importRows := func(rows, flags string) commandResult {
		return runCommand(header+rows, strings.Fields("import - --format csv --max-errors 1 "+flags)...)
	}
	const rows = "a,1,5,,\nb,1,5,,\n"
	require.Zero(t, importRows(rows, "").status)
	requireSuccess(t, "patch a --embedding 1")
	requireSuccess(t, "patch b --named-embedding image=1")
	for _, flags := range []string{"", "--mode replace", "--mode replace --clear-embeddings"} {
		result := importRows(rows, flags)
		require.Zero(t, result.status, result.stderr)
		require.Contains(t, result.stdout, "2 of the imported rows changed nothing")
	}
	result := importRows("a,1,5,[2],\nb,1,5,,[2]\n", "")
	require.Equal(t, 2, strings.Count(result.stderr, "and other values"), result.stderr)

	requireSuccess(t, "patch a --field price=6")
	requireSuccess(t, "patch b --field price=6")
	result = importRows(rows+strings.Repeat("c,1,5,,\n", record.MaxBatchSize)+"last,1,5,,\n", "")
	require.Equal(t, 1, result.status)
	require.Equal(t, 2, strings.Count(result.stderr, "and other values"), result.stderr)
	requireSuccess(t, "get last")
}

func TestEditedRowWithTheStoredSourceVersionIsRejected(t *testing.T) {
	testtier.RequireIntegration(t)
	startDev(t, "--nodes", "1", "--dimensions", "2")
	requireSuccess(t, "put a --source-version 5 {"+storedContent+"}")
	for _, format := range []string{"jsonl", "csv"} {
		export := requireSuccess(t, "export --format "+format)
		result := runCommand(export, "import", "-", "--format", format)
		require.Zero(t, result.status, result.stderr)
		require.Contains(t, result.stdout, "1 of the imported rows changed nothing")

		result = runCommand(strings.Replace(export, "1.50", "2.50", 1), "import", "-", "--format", format)
		require.Equal(t, 1, result.status)
		require.Contains(t, result.stderr, "the record has this source_version, 5, and other values")
	}
}
