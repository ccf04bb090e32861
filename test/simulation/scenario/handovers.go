package scenario

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
)

const (
	// handoverSyncDelay makes a write outlast the time after which its coordinator watches for a new leader.
	handoverSyncDelay = 100 * time.Millisecond
	// A leadership leaves a node that shuts down, and returns to it. Any further election is needless.
	maxHandoverCount = 2
)

// restartUnderRefusedWrites restarts each node in turn, without a fault. The return of its leaderships must give no
// write an unknown outcome. Only a refused write shows that, because the retry of another succeeds.
func (c *cluster) restartUnderRefusedWrites() {
	defer c.suspendFaults()()
	defer applyToEach(c.machines, delaySyncs(handoverSyncDelay))()
	defer func() { c.observeLogLine = nil }()
	for _, m := range c.machines {
		c.waitForLeadership(m)
		others, changeCounts := c.listMembers(m), map[string]int{}
		c.observeLogLine = func(observer *machine, line string) {
			if _, attributes, isChange := strings.Cut(line, `"the group has a leader" group=`); isChange && observer == others[0] {
				group, _, _ := strings.Cut(attributes, " ")
				if changeCounts[group]++; changeCounts[group] > maxHandoverCount {
					c.failf("group %s has changed its leader %d times in the restart of %s, expected at most %d",
						group, changeCounts[group], m, maxHandoverCount)
				}
			}
		}
		c.logEvent("OPERATION restart %s", m)
		shutDownNode(m)()
		stopWrites := c.startRefusedWrites(others)
		c.WaitUntilRepaired()
		c.waitForLeadership(m)
		time.Sleep(time.Second)
		stopWrites()
	}
}

// startRefusedWrites sends batches with a wrong if_version to nodes, each once.
func (c *cluster) startRefusedWrites(nodes []*machine) (stop func()) {
	var requests sync.WaitGroup
	isStopped := false
	requests.Go(func() {
		for ; !isStopped; time.Sleep(requestInterval) {
			var writes []*checker.Write
			for range batchSize {
				c.measuredWriteCount++
				id := fmt.Sprint("absent-", c.measuredWriteCount)
				writes = append(writes, &checker.Write{Kind: checker.Delete, ID: id, IfVersion: new(uint64(1))})
			}
			requests.Go(func() {
				driver.RunWithTimeout(recoveryTimeout, func(ctx context.Context) {
					chooseOne(nodes...).client.Write(ctx, driver.GenerateToken(), writes)
				})
				for _, write := range writes {
					if call := write.Attempts[0].Call; call.Code != checker.VersionConflict {
						c.failf("a write during a handover has the result %+v, expected %s", call, checker.VersionConflict)
					}
				}
			})
		}
	})
	return func() {
		isStopped = true
		requests.Wait()
	}
}
