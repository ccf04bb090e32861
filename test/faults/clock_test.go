package faults

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/test/overlay"
	"github.com/lagbound/lagbound/test/testtier"
)

// listClockPatches adds an offset to the wall clock of time.Now, in one build. Go
// reads the clock without libc, so a preloaded library cannot do it.
func listClockPatches(t *testing.T) []patch {
	directory, err := overlay.FindStandardLibrary()
	if errors.Is(err, overlay.ErrCachedToolchain) {
		t.Skip(err)
	}
	require.NoError(t, err)
	timeSource := filepath.Join(directory, "time", "time.go")
	return []patch{
		{timeSource, "import (\n", "import (\n\t\"sync/atomic\"\n"},
		{timeSource, "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n",
			"var OffsetSeconds atomic.Int64\n\nfunc Now() Time {\n\tsec, nsec, mono := runtimeNow()\n\tsec += OffsetSeconds.Load()\n"},
		{"internal/base/faultinject/injector.go", "var SetWallClockOffset func(offset time.Duration)",
			"var SetWallClockOffset = func(offset time.Duration) { time.OffsetSeconds.Store(int64(offset.Seconds())) }"},
	}
}

// jumpClocks gives every node another offset, and keeps it for the faults that
// follow unless they replace a node's injected faults.
func (c *testCluster) jumpClocks() {
	for _, node := range c.getNodes() {
		offset := chooseOne(c, 10*time.Second, time.Hour, 400*24*time.Hour) * time.Duration(chooseOne(c, -1, 1))
		node.inject(faultinject.Faults{WallClockOffset: offset})
	}
	c.holdFault()
}

func TestClockJumps(t *testing.T) {
	testtier.RequireLong(t)
	t.Parallel()
	binary := buildPatched(t, "clock", listClockPatches(t))
	jump := fault{"jump-clocks", (*testCluster).jumpClocks}
	for i, name := range []string{"pause-leader", "kill-all", "restore-live-copy", "wipe-directory"} {
		t.Run("with-"+name, func(t *testing.T) {
			c, _ := startScenario(t, clusterConfig{seed: uint64(2000 + i), binary: binary, lagBound: 2 * time.Second})
			c.runSchedule([]fault{jump, findFault(t, name), jump, findFault(t, name), jump})
		})
	}
}
