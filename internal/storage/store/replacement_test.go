package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessPauseDoesNotSuspendAReplacement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, start := &Store{ctx: t.Context()}, time.Now()
		s.editDirectoryAndPause(func() { time.Sleep(time.Minute) })
		require.Less(t, time.Since(start), time.Minute+time.Second)
	})
}
