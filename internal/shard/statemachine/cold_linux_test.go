package statemachine_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// evictSegments removes the store's log from the page cache.
func (c *churnShard) evictSegments(b *testing.B) {
	b.StopTimer()
	defer b.StartTimer()
	require.NoError(b, c.store.Flush())
	paths, err := filepath.Glob(filepath.Join(c.config.Directory, "log", "*.segment"))
	require.NoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		if !errors.Is(err, os.ErrNotExist) {
			require.NoError(b, err)
			require.NoError(b, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
		}
	}
}

func getDiskReadBytes(b *testing.B) int64 {
	const blockBytes = 512
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Inblock * blockBytes
}

func (c *churnShard) rerank(view *store.View) error {
	keys := make([]record.Key, 28)
	for i := range keys {
		keys[i] = record.NewKey(fmt.Sprint("listing-", c.ids[c.random.IntN(len(c.ids))]))
	}
	view.Prefetch(keys, store.SelectAllParts)
	for _, key := range keys {
		if embedding, err := view.GetEmbedding(key); len(embedding) == 0 {
			return errors.Join(fmt.Errorf("record %x has no embedding", key), err)
		}
	}
	return nil
}

// BenchmarkPageCache times one entry, and one rerank of 28 records. It needs a
// fixed -benchtime, such as 100x.
func BenchmarkPageCache(b *testing.B) {
	for _, dimensions := range []int{64, 768} {
		shard := newChurnShard(b, dimensions)
		shard.applyChanges(b, 250_000, true)
		for _, isCold := range []bool{false, true} {
			for name, operation := range map[string]func(*testing.B){
				"apply":  func(b *testing.B) { shard.applyEntries(b, shard.generateEntries(b, benchmarkBatchSize, false)) },
				"rerank": func(b *testing.B) { require.NoError(b, shard.store.WithView(shard.rerank)) },
			} {
				b.Run(fmt.Sprintf("dimensions=%d/cold=%t/%s", dimensions, isCold, name), func(b *testing.B) {
					startBytes := getDiskReadBytes(b)
					for range b.N {
						if isCold {
							shard.evictSegments(b)
						}
						operation(b)
					}
					b.ReportMetric(float64(getDiskReadBytes(b)-startBytes)/1024/float64(b.N), "read-KiB/op")
				})
			}
		}
		require.NoError(b, shard.store.Close())
	}
}
