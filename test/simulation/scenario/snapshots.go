package scenario

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/lagbound/lagbound/test/simulation/scheduler"
)

const (
	installEvent = "host/before-suspend-for-install"
	// truncationDuration lets a leader with minimal thresholds discard the entries that a stopped follower lacks.
	truncationDuration = 8 * time.Second
	// overtakeTimeout bounds the stall of an install.
	overtakeTimeout = 6 * time.Second
)

// overtakeSnapshotWithEntries stalls a follower's install until the next leader has sent it the snapshot's last entry.
// That leader still has its log, and has not learned that the entry is committed.
func (c *cluster) overtakeSnapshotWithEntries() {
	defer c.suspendFaults()()
	members := c.shuffleMembers()
	leaderName := c.GetStatus(members[0]).GetShards()[0].GetLeader()
	senderIndex := max(slices.IndexFunc(members, func(m *machine) bool { return m.name == leaderName }), 0)
	sender, follower, successor := members[senderIndex], members[(senderIndex+1)%3], members[(senderIndex+2)%3]
	c.logEvent("FAULT kill %s, and keep %s from truncating its log", follower, successor)
	successor.hasNormalThresholds = true
	killNode(successor)()
	c.WaitUntilRepaired()
	restartFollower := killNode(follower)
	time.Sleep(truncationDuration)

	var ends []func()
	isCut, isSenderKilled, hasNewLeader, syncCount := false, false, false, 0
	c.observeLogLine = func(m *machine, line string) {
		hasNewLeader = hasNewLeader || isSenderKilled && m == follower && strings.Contains(line, "group=1 leader=")
	}
	c.observeEvent = func(m *machine, name string) {
		switch {
		case m == successor && name == "wal/after-sync" && !isCut:
			c.logEvent("FAULT drop the messages from %s to %s", sender, successor)
			isCut, ends = true, append(ends, sender.host.Block(successor.host))
			scheduler.RunOutsideProcess(restartFollower)
		case m == follower && name == "wal/after-sync" && hasNewLeader:
			syncCount++
		case m == follower && name == installEvent:
			if !isSenderKilled {
				isSenderKilled = true
				scheduler.RunOutsideProcess(func() { ends = append(ends, killNode(sender)) })
			}
			lastSync := 1 + rand.IntN(2)
			waitUntilTimeout(overtakeTimeout, func() bool { return syncCount >= lastSync })
		}
	}
	time.Sleep(2 * overtakeTimeout)
	c.observeEvent, c.observeLogLine = nil, nil
	if !isCut {
		restartFollower()
	}
	combineEnds(ends)()
}

// electDuringInstalls stalls each install at another node than outdated until that node has fenced a replica, and meanwhile
// isolates outdated. Their leader is then elected again, and its first append contradicts a replica whose snapshot is queued.
func (c *cluster) electDuringInstalls(outdated []*machine) {
	hasFenced := map[*machine]bool{}
	c.observeLogLine = func(m *machine, line string) {
		hasFenced[m] = hasFenced[m] || strings.Contains(line, "fenced the replica")
	}
	c.observeEvent = func(m *machine, name string) {
		if name != installEvent || slices.Contains(outdated, m) {
			return
		}
		hasFenced[m] = false
		scheduler.RunOutsideProcess(func() { time.AfterFunc(time.Second, applyToEach(outdated, isolateNode)) })
		waitUntilTimeout(overtakeTimeout, func() bool { return hasFenced[m] })
	}
}

// waitUntilTimeout returns once isDone does, or after timeout.
func waitUntilTimeout(timeout time.Duration, isDone func() bool) {
	for end := time.Now().Add(timeout); !isDone() && time.Now().Before(end); {
		time.Sleep(200 * time.Microsecond)
	}
}
