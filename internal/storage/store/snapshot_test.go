package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

func TestSnapshotWithARepeatedKeyIsRefused(t *testing.T) {
	opened := openTestStore(t, vfs.NewMem())
	defer opened.Close()
	embedding, encoded := make([]byte, 256), (&record.Record{HasEmbedding: true}).Append(nil)
	// The second count puts the repetition in another batch.
	for _, keyCount := range []int{2, 2 * stagedBatchBytes / len(embedding)} {
		var stream bytes.Buffer
		require.NoError(t, safefile.Encode(&stream, snapshotFormat, func(writer io.Writer) error {
			messages := &messageWriter{writer: writer}
			err := messages.write(stateMessage, NewShardState(1, record.FullRange).encode())
			for i := range keyCount + 1 {
				key := record.NewKey(fmt.Sprint(i % keyCount))
				err = errors.Join(err, messages.write(recordMessage, key[:], encoded, embedding, nil))
			}
			return err
		}))
		_, err := opened.StageSnapshot(&stream, func(*ShardState, uint64) error { return nil })
		require.ErrorContains(t, err, "is repeated")
	}
}
