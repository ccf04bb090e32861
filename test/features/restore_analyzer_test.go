package features_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// fillWithInflectedText writes titles that need twice the memory with version 2 of the analyzer, until one is refused.
func (c *searchCluster) fillWithInflectedText() {
	const batchSize = 200
	random, roots := rand.New(rand.NewPCG(1, 1)), make([]string, 5000)
	for i := range roots {
		for _, letters := range []string{"bcdfgl", "mnprst", "bcdfgl", "aou", "bdgmnpk", "bdgmnpk"} {
			roots[i] += string(letters[random.IntN(len(letters))])
		}
	}
	for start := 0; ; start += batchSize {
		request := &lagboundv1.WriteRequest{}
		for number := start; number < start+batchSize; number++ {
			words := []string{"coat"}
			for range 160 {
				words = append(words, roots[random.IntN(len(roots))]+[]string{"ing", "s", "ed"}[random.IntN(3)])
			}
			request.Operations = append(request.Operations, &lagboundv1.Operation{
				Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m", number),
				Fields: client.Fields{"title": client.Text(strings.Join(words, " ")), "price": client.Int64(int64(number % 100))},
			})
		}
		if !c.writeUnlessFull(request.Operations) {
			return
		}
	}
}

// H672
func TestFullNodeWithTheFirstAnalyzerIsRestoredIntoAnEqualNode(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{NodeCount: 1, MemoryLimit: 128 << 20}
	source, currentBinary := startPreviousEnglishCluster(t, config)
	source.writeOperations(newPut("sizes", object{"title": "sandals 38,39,40 coat"}))
	source.fillWithInflectedText()
	expectedCount, previousBackup, upgradedBackup := int(source.getStatus().RecordCount), t.TempDir(), t.TempDir()
	output, err := source.runEarlierCommand("LAGBOUND_PREVIOUS_BINARY", "backup "+previousBackup, "")
	require.NoError(t, err, output)
	source.restartNode(source.GetNodes()[0], currentBinary)
	source.waitUntil("the rebuild waits for memory", func() bool {
		return strings.Contains(strings.Join(source.getStatus().Warnings, ""), "the index backfill on node n1 is waiting")
	})
	source.requireSuccess("backup " + upgradedBackup)
	source.Kill()

	created := &searchCluster{testCluster: startNodes(t, config)}
	created.requireSuccess("restore --replicas 1 --shards 2 " + previousBackup)
	require.Equal(t, expectedCount, created.requireAllTextsMatch())
	created.Kill()

	existing := startEnglishCluster(t, config, 1)
	existing.requireSuccess("restore " + upgradedBackup)
	require.Equal(t, expectedCount, existing.requireAllTextsMatch())
	require.False(t, existing.findsListedSize())
	existing.requireSuccess(`purge --wait --filter {"price":{"lt":90}}`)
	existing.waitUntil("the index is rebuilt", existing.findsListedSize)
	existing.requireAllTextsMatch()
}

func TestRestoreLoadsWithTheAnalyzerOfTheSchema(t *testing.T) {
	t.Parallel()
	c := startEnglishCluster(t, localcluster.Config{NodeCount: 3}, 3)
	schema := c.getStatus().Schema
	require.EqualValues(t, 2, schema.TextAnalyzerVersion)
	getVersion := func() uint32 {
		status, err := c.client.Status(t.Context(), &lagboundv1.StatusRequest{Linearizable: true})
		require.NoError(t, err)
		return status.Schema.TextAnalyzerVersion
	}
	for requested, expected := range []uint32{0, 0, 2, 2} {
		backupID := fmt.Sprint("b", requested)
		schema.TextAnalyzerVersion = uint32(requested)
		_, err := c.client.BeginRestore(t.Context(), &lagboundv1.BeginRestoreRequest{BackupId: backupID, Schema: schema})
		require.NoError(t, err)
		require.Equal(t, expected, getVersion())
		_, err = c.client.AbortRestore(t.Context(), &lagboundv1.AbortRestoreRequest{BackupId: backupID})
		require.NoError(t, err)
		c.waitUntil("the empty index has the latest analyzer", func() bool { return getVersion() == 2 })
	}
}

func TestRestoreLoadsWithTheLanguageOfTheIndexThatAnswered(t *testing.T) {
	t.Parallel()
	c := startEnglishCluster(t, localcluster.Config{NodeCount: 1}, 1)
	request := &lagboundv1.BeginRestoreRequest{BackupId: "b", Schema: c.getStatus().Schema}
	require.Nil(t, request.Schema.TextIndexLanguage)
	request.Schema.TextIndexLanguage = new("xx")
	_, err := c.client.BeginRestore(t.Context(), request)
	require.ErrorContains(t, err, "text_index_language")

	request.Schema.TextIndexLanguage = new("")
	_, err = c.client.BeginRestore(t.Context(), request)
	require.NoError(t, err)
	status, err := c.client.Status(t.Context(), &lagboundv1.StatusRequest{Linearizable: true})
	require.NoError(t, err)
	require.Equal(t, "en", status.Schema.Text.Language)
	require.Equal(t, new(""), status.Schema.TextIndexLanguage)
	_, err = c.client.FinishRestore(t.Context(), &lagboundv1.FinishRestoreRequest{BackupId: "b"})
	require.NoError(t, err)
	c.waitUntil("the index has the declared language", func() bool { return c.getStatus().Schema.TextIndexLanguage == nil })
}

func TestBackupWithTheSecondAnalyzerIsRestoredBeforeAndAfterTheFinalization(t *testing.T) {
	t.Parallel()
	mixed, currentBinary := startPreviousEnglishCluster(t, localcluster.Config{NodeCount: 3})
	source, directory := startEnglishCluster(t, localcluster.Config{NodeCount: 1}, 1), t.TempDir()
	source.writeOperations(newPut("sizes", object{"title": "sandals 38,39,40 coat"}))
	source.requireSuccess("backup " + directory)
	source.Kill()

	finalized := &searchCluster{testCluster: startNodes(t, localcluster.Config{NodeCount: 1})}
	finalized.requireSuccess("restore --replicas 1 " + directory)
	require.EqualValues(t, 2, finalized.getStatus().Schema.TextAnalyzerVersion)
	finalized.requireWordCount(1, "39")

	mixed.restartNode(mixed.GetNodes()[0], currentBinary)
	mixed.requireSuccess("restore " + directory)
	mixed.requireWordCount(1, "coat")
	require.False(t, mixed.findsListedSize())
	for _, node := range mixed.GetNodes()[1:] {
		mixed.restartNode(node, currentBinary)
	}
	mixed.waitUntil("the index is rebuilt", mixed.findsListedSize)
}

// EXC-67: a finalized cluster can return to the previous release with its later writes.
func TestPreviousReleaseRestoresABackupFromAfterTheFinalization(t *testing.T) {
	t.Parallel()
	source, currentBinary := startPreviousEnglishCluster(t, localcluster.Config{NodeCount: 1})
	config, directory := localcluster.Config{NodeCount: 1, Binary: os.Getenv("LAGBOUND_PREVIOUS_BINARY")}, t.TempDir()
	source.writeOperations(newPut("sizes", object{"title": "sandals 38,39,40"}), newPut("sold", object{"title": "old coats"}))
	source.restartNode(source.GetNodes()[0], currentBinary)
	source.waitUntil("the index is rebuilt", source.findsListedSize)
	source.writeOperations(newPut("later", object{"title": "new coats"}), object{"op": "delete", "id": "sold"})
	source.requireSuccess("backup " + directory)

	returned := &searchCluster{testCluster: startNodes(t, config)}
	output, err := returned.runEarlierCommand("LAGBOUND_PREVIOUS_BINARY", "restore --replicas 1 "+directory, "")
	require.NoError(t, err, output)
	for _, id := range []string{"sizes", "later"} {
		require.Equal(t, source.requireSuccess("get "+id), returned.requireSuccess("get "+id))
	}
	returned.requireWordCount(1, "coat")
}
