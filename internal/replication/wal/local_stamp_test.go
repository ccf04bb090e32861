package wal

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// recordingStamp implements LocalStamp.
type recordingStamp struct {
	last, next, synced Stamp
	beginErr           error
}

func (s *recordingStamp) BeginEpoch(last, next Stamp) error {
	s.last, s.next = last, next
	return s.beginErr
}

func (s *recordingStamp) RecordSync(stamp Stamp) error {
	s.synced = stamp
	return nil
}

func TestLocalStampPrecedesDone(t *testing.T) {
	config, local := newConfig(vfs.NewMem(), 1<<20), &recordingStamp{}
	config.LocalStamp = local
	log, err := Open(config)
	require.NoError(t, err)
	initial := log.GetStamp()
	require.Equal(t, recordingStamp{next: initial, synced: initial}, *local)

	stampAtDone := make(chan Stamp, 1)
	log.Append(Write{Group: log.GetGroup(1), State: State{ReplicaID: 1, Term: 2}, Done: func() { stampAtDone <- local.synced }})
	require.Equal(t, Stamp{Epoch: initial.Epoch, Counter: initial.Counter + 1}, <-stampAtDone)
	require.NoError(t, log.Close())
}

func TestLocalStampHasTheNextEpochBeforeTheLog(t *testing.T) {
	config := newConfig(vfs.NewMem(), 1<<20)
	log, err := Open(config)
	require.NoError(t, err)
	expected := log.GetStamp()
	expected.Counter++
	require.NoError(t, log.AdvanceStamp())
	require.NoError(t, log.Close())

	for range 2 {
		local := &recordingStamp{beginErr: errors.New("injected")}
		config.LocalStamp = local
		_, err = Open(config)
		require.ErrorIs(t, err, local.beginErr)
		require.Equal(t, expected, local.last)
	}
}
