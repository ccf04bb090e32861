package features_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func findLogValue(t *testing.T, log []byte, pattern string) string {
	match := regexp.MustCompile(pattern).FindSubmatch(log)
	require.NotNil(t, match, "the log lacks %s:\n%s", pattern, log)
	return string(match[1])
}

func newEmbeddingPuts(random *rand.Rand, count int) (puts []*lagboundv1.Operation) {
	for number := range count {
		put := newLongTextPuts(random, number, 1)[0]
		put.Id, put.Embedding = fmt.Sprint("e", number), []float32{random.Float32(), random.Float32(), 1, 2}
		put.Embeddings = map[string]*lagboundv1.Embedding{
			"image": {Values: []float32{float32(number), 0}}, "audio": {Values: []float32{float32(-number), 0}},
		}
		puts = append(puts, put)
	}
	return puts
}

func TestFullNodeReceivesTextAndEmbeddingIndexesWithinTheSnapshotRate(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, burstBytes = 4 << 20, 1 << 20
	c, random := startNodes(t, localcluster.Config{
		NodeCount: 3, MemoryLimit: 128 << 20, Arguments: []string{"--snapshot-rate", strconv.Itoa(bytesPerSecond)},
	}), rand.New(rand.NewPCG(1, 1))
	_, err := c.Init(t.Context(), &lagboundv1.InitRequest{Replicas: 3, Shards: 2, Schema: &lagboundv1.Schema{
		Dimensions: dimensions, Fields: map[string]string{"title": "text", "price": "int64"},
	}})
	require.NoError(t, err)
	c.requireSuccess("embedding add image --dimensions 2 --metric l2")
	c.requireSuccess("embedding add audio --dimensions 2 --metric l2")
	c.write(newEmbeddingPuts(random, 100))
	c.fillWithText(random, 0)
	recordCount := c.requireAllTextsMatch()

	recipient := c.GetNodes()[0]
	recipient.Kill()
	require.NoError(t, os.Remove(filepath.Join(recipient.DataDirectory, "current", "checkpoint")))
	require.NoError(t, recipient.Start())
	require.Equal(t, recordCount, c.requireAllTextsMatch())
	require.Equal(t, "e0 e1", c.listMatches("/v1/search", `"using": "image", "embedding": [-1,0], "k": 2`))
	require.Equal(t, "e0 e1", c.listMatches("/v1/search", `"using": "audio", "embedding": [1,0], "k": 2`))

	log, err := os.ReadFile(recipient.LogPath)
	require.NoError(t, err)
	require.NotContains(t, string(log), "unusable")
	byteCount, err := strconv.Atoi(findLogValue(t, log, `index checkpoint" byte_count=(\d+) replica_count=2 watermark_count=2`))
	require.NoError(t, err)
	require.Greater(t, byteCount, 2*bytesPerSecond)
	duration, err := time.ParseDuration(findLogValue(t, log, `received an index checkpoint.* duration=(\S+)`))
	require.NoError(t, err)
	require.Greater(t, duration.Seconds(), float64(byteCount-burstBytes)/bytesPerSecond)
}
