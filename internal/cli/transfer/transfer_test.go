package transfer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

// fakeCluster stores each id's price. It ignores idempotency keys, as a cluster does after 10 minutes.
type fakeCluster struct {
	mutex  sync.Mutex
	prices map[string]int64
	// regressionCount counts the writes that lowered a price or were not elastic.
	regressionCount int
	// selectCode, if set, returns the error code of an operation, or 0.
	selectCode func(*lagboundv1.Operation) client.Code
	// recordCount is the number of records that Query returns, and queryBudget the calls that succeed.
	recordCount, queryBudget int
	// maxPageLimit, unless 0, is the highest limit that Query accepts.
	maxPageLimit int
}

func (c *fakeCluster) Write(_ context.Context, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
	// Uneven delays reorder concurrent batches.
	time.Sleep(time.Duration(request.IdempotencyKey[len(request.IdempotencyKey)-1]%4) * time.Millisecond)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	response, errorsByID := &lagboundv1.WriteResponse{}, map[string]*lagboundv1.Error{}
	for _, operation := range request.Operations {
		// A node refuses the operations that follow a refused one on its id.
		result := &lagboundv1.OperationResult{Error: errorsByID[operation.Id]}
		if response.Results = append(response.Results, result); result.Error != nil {
			continue
		}
		if c.selectCode != nil {
			if code := c.selectCode(operation); code != 0 {
				result.Error = &lagboundv1.Error{Code: code, Message: "injected"}
				errorsByID[operation.Id] = result.Error
				continue
			}
		}
		price := operation.Fields["price"].GetInt64()
		if price < c.prices[operation.Id] || !request.Elastic {
			c.regressionCount++
		}
		c.prices[operation.Id] = price
	}
	return response, nil
}

func (c *fakeCluster) Read(_ context.Context, request *lagboundv1.ReadRequest) (*lagboundv1.ReadResponse, error) {
	response := &lagboundv1.ReadResponse{}
	for _, id := range request.Ids {
		if _, exists := c.prices[id]; exists {
			response.Records = append(response.Records, &lagboundv1.ReadResult{Record: &lagboundv1.Record{Id: id}})
		}
	}
	return response, nil
}

func (c *fakeCluster) Query(_ context.Context, request *lagboundv1.QueryRequest) (*lagboundv1.QueryResponse, error) {
	if c.queryBudget--; c.queryBudget < 0 {
		return nil, &client.Error{Code: client.Unavailable}
	}
	if c.maxPageLimit != 0 && int(request.GetLimit()) > c.maxPageLimit {
		return nil, &client.Error{Code: client.InvalidArgument, Message: "the response is too large"}
	}
	start, _ := strconv.Atoi(request.Cursor)
	end, response := start+int(request.GetLimit()), &lagboundv1.QueryResponse{}
	for index := start; index < min(end, c.recordCount); index++ {
		response.Records = append(response.Records, &lagboundv1.Record{
			Id: fmt.Sprint("m", index), Fields: client.Fields{"price": client.Int64(int64(index))},
		})
	}
	if end <= c.recordCount {
		response.NextCursor = strconv.Itoa(end)
	}
	return response, nil
}

type importFixture struct {
	t                    *testing.T
	cluster              *fakeCluster
	path, checkpointPath string
	rejections           []Rejection
	maxRejections        int64
}

func newSchema(t *testing.T) *record.Schema {
	schema, err := record.NewSchema(2, vector.L2, record.DefaultFieldTypes)
	require.NoError(t, err)
	return schema
}

// newImportFixture writes a CSV file whose prices rise, and returns each id's last price.
func newImportFixture(t *testing.T, rowCount int, selectID func(index int) int) (*importFixture, map[string]int64) {
	directory, expected := t.TempDir(), map[string]int64{}
	f := &importFixture{
		t: t, cluster: &fakeCluster{prices: map[string]int64{}}, path: filepath.Join(directory, "in.csv"),
		checkpointPath: filepath.Join(directory, "checkpoint"),
	}
	data := []byte("id,price\n")
	for index := range rowCount {
		id := fmt.Sprint("m", selectID(index))
		data, expected[id] = fmt.Appendf(data, "%s,%d\n", id, index), int64(index)
	}
	require.NoError(t, os.WriteFile(f.path, data, 0o600))
	return f, expected
}

func (f *importFixture) runImport(resume bool) (ImportSummary, error) {
	file, err := os.Open(f.path)
	require.NoError(f.t, err)
	defer file.Close()
	schema := newSchema(f.t)
	input, err := OpenInput(file, rowformat.CSV, rowformat.ReadOptions{Schema: schema})
	require.NoError(f.t, err)
	return Import(f.t.Context(), ImportConfig{
		Cluster: f.cluster, Schema: schema, Input: input, CheckpointPath: f.checkpointPath, Resume: resume, Concurrency: 4,
		MaxRejections: f.maxRejections,
		OnRejection:   func(rejection Rejection) { f.rejections = append(f.rejections, rejection) },
		OnProgress:    func(int64, float64) {},
	})
}

func refusePrice(price int64, code client.Code) func(*lagboundv1.Operation) client.Code {
	return func(operation *lagboundv1.Operation) client.Code {
		if operation.Fields["price"].GetInt64() == price {
			return code
		}
		return 0
	}
}

func TestImportKeepsFileOrderUnderOverloadAndAfterCrash(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	f, expected := newImportFixture(t, 20_000, func(index int) int {
		if random.IntN(1500) == 0 {
			return random.IntN(index + 1)
		}
		return index
	})
	f.cluster.selectCode = func(*lagboundv1.Operation) client.Code {
		return []client.Code{0, client.Overloaded}[random.IntN(2)]
	}
	// A crash leaves the checkpoint as it was at that moment.
	var checkpoints [][]byte
	removeHook := failpoint.SetHook(func(name string) {
		if name == "import/before-batch" {
			content, err := os.ReadFile(f.checkpointPath)
			require.NoError(t, err)
			checkpoints = append(checkpoints, content)
		}
	})
	summary, err := f.runImport(false)
	removeHook()
	require.NoError(t, err)
	require.Equal(t, ImportSummary{ImportedCount: 20_000, LastPosition: 20_001, IsComplete: true}, summary)
	require.NoFileExists(t, f.checkpointPath)

	require.NoError(t, os.WriteFile(f.checkpointPath, checkpoints[len(checkpoints)-1], 0o600))
	summary, err = f.runImport(true)
	require.NoError(t, err)
	require.Positive(t, summary.ResumedCount)
	require.EqualValues(t, 20_000, summary.ImportedCount)
	require.Equal(t, expected, f.cluster.prices)
	require.Zero(t, f.cluster.regressionCount)
}

func TestImportStopsAndResumes(t *testing.T) {
	for _, code := range []client.Code{client.CapacityExceeded, client.OutcomeUnknown} {
		f, expected := newImportFixture(t, 6000, func(index int) int { return index % 2500 })
		f.cluster.selectCode = refusePrice(3500, code)
		summary, err := f.runImport(false)
		require.Equal(t, code, client.GetCode(err))
		require.False(t, summary.IsComplete)
		require.EqualValues(t, 3001, summary.LastPosition)
		require.Positive(t, summary.UncertainCount)

		f.cluster.selectCode = nil
		summary, err = f.runImport(true)
		require.NoError(t, err)
		require.Equal(t, ImportSummary{ImportedCount: 6000, ResumedCount: 3000, LastPosition: 6001, IsComplete: true}, summary)
		require.Equal(t, expected, f.cluster.prices)
		require.Zero(t, f.cluster.regressionCount)
	}
}

func TestResumeRefusesOtherInputOrCluster(t *testing.T) {
	f, _ := newImportFixture(t, 3000, func(index int) int { return index })
	f.cluster.selectCode = refusePrice(2500, client.Unavailable)
	_, err := f.runImport(false)
	require.Error(t, err)
	original := f.cluster
	f.cluster = &fakeCluster{}
	_, err = f.runImport(true)
	require.ErrorContains(t, err, "this cluster has none")

	f.cluster = original
	info, err := os.Stat(f.path)
	require.NoError(t, err)
	data, err := os.ReadFile(f.path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(f.path, []byte(strings.Replace(string(data), "m7,7", "m7,8", 1)), 0o600))
	require.NoError(t, os.Chtimes(f.path, time.Time{}, info.ModTime().Add(time.Second)))
	_, err = f.runImport(true)
	require.ErrorContains(t, err, "the input has changed")
	require.NoError(t, os.Chtimes(f.path, time.Time{}, info.ModTime()))
	_, err = f.runImport(true)
	require.ErrorContains(t, err, "the first 2000 rows differ")

	f.checkpointPath = f.path
	_, err = f.runImport(false)
	require.ErrorContains(t, err, "not a valid checkpoint")
}

func TestImportReportsEveryRejectedRow(t *testing.T) {
	f, _ := newImportFixture(t, 0, nil)
	require.NoError(t, os.WriteFile(f.path, []byte("id,price,embedding\na,1,\nb,2,\na,3,[1]\n,4,\nc,5.5,\n"), 0o600))
	f.cluster.selectCode = refusePrice(2, client.InvalidArgument)
	summary, err := f.runImport(false)
	require.NoError(t, err)
	require.Equal(t, ImportSummary{ImportedCount: 1, RejectedCount: 4, LastPosition: 6, IsComplete: true}, summary)
	require.Equal(t, map[string]int64{"a": 1}, f.cluster.prices)
	require.Regexp(t, `{3 injected} {4 embedding has 1 dimensions.*{5 id is empty.*{6 price is "5.5"`, fmt.Sprint(f.rejections))

	require.NoError(t, os.WriteFile(f.path, []byte("id,price\n"+strings.Repeat("a,x\n", 20_000)), 0o600))
	f.maxRejections = 10
	summary, err = f.runImport(false)
	require.ErrorContains(t, err, "--max-errors")
	require.False(t, summary.IsComplete)
}

func TestResumedExportEqualsUninterruptedExport(t *testing.T) {
	for _, format := range []rowformat.Format{rowformat.JSONLines, rowformat.CSV, rowformat.Parquet} {
		cluster, path := &fakeCluster{recordCount: 3000, queryBudget: 100}, filepath.Join(t.TempDir(), "output")
		config := ExportConfig{Cluster: cluster, Schema: newSchema(t), Format: format, Delimiter: ',', OnProgress: func(int64) {}}
		var expected strings.Builder
		_, err := ExportStream(t.Context(), config, &expected)
		require.NoError(t, err)

		for _, cluster.queryBudget = range []int{0, 2, 1} {
			_, err = ExportFile(t.Context(), config, path, true)
			require.Equal(t, client.Unavailable, client.GetCode(err))
			require.NoFileExists(t, path)
		}
		filtered := config
		filtered.Filter = client.Filter{"price": client.Equal(1)}
		_, err = ExportFile(t.Context(), filtered, path, true)
		require.ErrorIs(t, err, ErrNotResumable)
		partial, err := os.ReadFile(path + ".partial")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path+".partial", partial[1:], 0o600))
		_, err = ExportFile(t.Context(), config, path, true)
		require.ErrorIs(t, err, ErrNotResumable)

		require.NoError(t, os.WriteFile(path+".partial", append(partial, "a torn write"...), 0o600))
		cluster.queryBudget = 100
		count, err := ExportFile(t.Context(), config, path, true)
		require.NoError(t, err)
		require.EqualValues(t, 3000, count)
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected.String(), string(actual))
		entries, err := os.ReadDir(filepath.Dir(path))
		require.NoError(t, err)
		require.Len(t, entries, 1)
	}
}
