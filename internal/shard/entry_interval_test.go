package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyABusySmallShardLengthensItsEntryInterval(t *testing.T) {
	for commandCount, factor := range map[int]time.Duration{2: 1, 3: 2, 4: 2, 5: 4, 100: 4} {
		require.Equal(t, factor*entryInterval, computeEntryInterval(commandCount, 1.0/60))
		require.Equal(t, entryInterval, computeEntryInterval(commandCount, 1.0/12))
	}
}
