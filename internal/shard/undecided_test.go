package shard

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/replica"
)

func TestOnlyAFailedReadOfUndecidedEntriesIsRepeated(t *testing.T) {
	var cache undecidedKeys
	entries := replica.Undecided{Low: 11, High: 13, Term: 3}
	listKeys := func(result error) error {
		_, err := cache.listKeys(entries, func(replica.Undecided, func([]byte) error) error { return result })
		return err
	}
	readError, refusal := fmt.Errorf("%w: %w", host.ErrLogRead, syscall.EIO), errors.New("an entry changes the membership")
	require.ErrorIs(t, listKeys(readError), syscall.EIO)
	require.NoError(t, listKeys(nil))
	require.NoError(t, listKeys(readError), "the keys are cached")

	entries.Term++
	require.ErrorIs(t, listKeys(refusal), refusal)
	require.ErrorIs(t, listKeys(nil), refusal, "the refusal is cached")
}
