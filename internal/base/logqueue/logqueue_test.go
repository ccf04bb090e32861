package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func formatLoss(droppedCount int) []byte { return fmt.Appendf(nil, "dropped %d\n", droppedCount) }

func TestLineHasReachedAnIdleDestinationWhenWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var destination bytes.Buffer
		fmt.Fprintln(NewWriter(&destination, formatLoss), "last words")
		require.Equal(t, "last words\n", destination.String())
	})
}

func TestBlockedDestinationCostsOneTimeoutAndGetsTheLossInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, destination := io.Pipe()
		writer, start := NewWriter(destination, formatLoss), time.Now()
		line := strings.Repeat("x", 1023) + "\n"
		queuedCount := 1 + maxQueuedBytes/len(line)
		for range queuedCount + 7 {
			fmt.Fprint(writer, line)
		}
		require.Equal(t, writeTimeout, time.Since(start))

		go func() {
			writer.Flush(time.Hour)
			fmt.Fprintln(writer, "resumed")
			_ = destination.Close()
		}()
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, strings.Repeat(line, queuedCount)+"dropped 7\nresumed\n", string(output))
	})
}
