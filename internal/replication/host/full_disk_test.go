package host

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/wal"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestNewLeaderServesReadsOnFullDisks(t *testing.T) {
	var isFull atomic.Bool
	c := newCluster(t)
	c.configure = func(_ nodeID, config *Config) {
		config.LacksDiskSpace = func(membership.GroupID, int64) bool { return isFull.Load() }
	}
	c.start(threeNodes...)
	c.createGroup(testGroup, threeNodes...)
	c.requireAgreement(threeNodes)
	c.isolate(3)
	c.write("missed")
	c.requireAgreement([]nodeID{1, 2})
	lost := c.findLeader()
	isFull.Store(true)
	c.heal()
	c.isolate(lost)
	c.waitUntil("node 3 passes a read barrier", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.getGroup(3).ReadBarrier(ctx)
		return err == nil
	})
	require.Contains(t, c.read(3), "missed")
}

func TestUnappliedEntriesCountAsUsedDiskSpace(t *testing.T) {
	testtier.RequireIntegration(t)
	// A command is larger than an append's limit, so each append holds one.
	const commandBytes, commandCount, fittingCount = 300 << 10, 12, 3
	for name, isExhausted := range map[string]bool{"ordinary entries": false, "entries for a new leader": true} {
		t.Run(name, func(t *testing.T) {
			var isFull atomic.Bool
			exceedsSpace := func(pendingBytes int64) bool { return isFull.Load() && pendingBytes > fittingCount*commandBytes }
			c := newCluster(t)
			c.configure = func(node nodeID, config *Config) {
				config.MaxAbsence = time.Hour
				if node == 3 {
					config.IsDiskCritical = exceedsSpace
					config.LacksDiskSpace = func(_ membership.GroupID, pendingBytes int64) bool {
						return isExhausted && isFull.Load() || exceedsSpace(pendingBytes)
					}
				}
			}
			c.start(threeNodes...)
			c.createGroup(testGroup, threeNodes...)
			c.requireAgreement(threeNodes)
			c.isolate(3)
			for range commandCount {
				c.write("missed " + strings.Repeat("x", commandBytes))
			}
			c.requireAgreement([]nodeID{1, 2})

			follower := c.getProcess(3)
			follower.getMachine().applyMutex.Lock()
			resumeApply := sync.OnceFunc(follower.getMachine().applyMutex.Unlock)
			defer resumeApply()
			_, before := c.getGroup(3).log.GetBounds()
			countAccepted := func() (commandCount int) {
				_, last := c.getGroup(3).log.GetBounds()
				entries, _ := c.getGroup(3).log.PeekEntries(before.Index+1, last.Index+1, 1<<30)
				for _, entry := range entries {
					commandCount += len(entry.GetData()) / commandBytes
				}
				return commandCount
			}
			isFull.Store(true)
			if isExhausted {
				c.crash(c.waitForLeader())
			}
			c.heal()
			c.waitUntil("node 3 accepts a command", func() bool { return countAccepted() > 0 })
			require.Never(t, func() bool { return countAccepted() > fittingCount }, time.Second, testTick)

			resumeApply()
			require.Contains(t, c.read(3), "last")
			c.waitUntil("no bytes are pending", func() bool { return follower.host.pendingDiskBytes.Load() == 0 })
		})
	}
}

func TestReplacedEntriesAreNoLongerPending(t *testing.T) {
	unapplied := unappliedWrites{totalBytes: new(atomic.Int64)}
	var entryBytes int64
	for _, index := range []uint64{1, 2, 3, 2} {
		entryBytes = unapplied.addEntries([]*raftpb.Entry{wal.NewEntry(wal.EntryID{Index: index}, raftpb.EntryNormal, []byte("a"))})
	}
	require.Equal(t, 2*entryBytes, unapplied.totalBytes.Load())
	unapplied.releaseThrough(2)
	require.Zero(t, unapplied.totalBytes.Load())
}
