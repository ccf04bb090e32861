package scenario

import (
	"cmp"
	"context"
	"math/rand/v2"
	"strings"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/node"
	"github.com/lagbound/lagbound/test/driver"
	"github.com/lagbound/lagbound/test/simulation/disk"
)

// loseMajority destroys enough nodes to leave groups without a majority, and recovers from the others.
// The survivors may lag, but only by what no client has seen, so the history check allows no loss.
func (c *cluster) loseMajority() {
	if c.corruptMachine != nil {
		return // It could be the only survivor.
	}
	c.WaitUntilRepaired()
	lost, restart := chooseOne(c.stopMajorityAtOnce, c.stopMajorityInTwoSteps)()
	if len(lost) == 0 {
		return
	}
	c.agreement.reset()
	if survivors := c.listMembers(lost...); len(survivors) > 1 && isChosen(0.5) {
		chooseOne(survivors...).restartAsDiverged()
	}
	if c.recoverWithout(lost, false) && !c.recoverWithout(lost, true) {
		c.failf("recover refused what its dry run had accepted")
	}
	restart()
	defer c.attendSurvivors(lost)()
	if lost[0].forkedNodeID != "" {
		lost[0].resetAfterContact()
	}
	c.WaitUntilRepaired()
	lost[0].forkedNodeID = ""
}

// resetAfterContact follows the advice of a lost node that has met the recovered cluster.
// The node may instead be ready, if it has found its data damaged, or if there was nothing to recover.
func (m *machine) resetAfterContact() {
	isGivenUp := false
	m.cluster.WaitUntil("the lost node meets its successor", func(ctx context.Context) error {
		status, err := m.operator.Status(ctx, &lagboundv1.StatusRequest{})
		if isGivenUp = strings.Contains(strings.Join(status.GetWarnings(), "\n"), "lagbound reset"); isGivenUp {
			return nil
		}
		return cmp.Or(err, m.CheckReady(ctx))
	})
	if !isGivenUp {
		return
	}
	defer killNode(m)()
	m.cluster.WaitUntil("the reset succeeds", func(context.Context) error {
		path, err := node.Reset(m.disk, dataDirectory)
		m.cluster.logEvent("reset %s: %q, error %v", m, path, err)
		return err
	})
}

// mayHaveForkedHistory is clusterChecker.isExempt.
func (c *cluster) mayHaveForkedHistory() bool {
	return c.isOutsideFaultModel || c.findCurrentMachine().hasForkedHistory()
}

// stopMajorityAtOnce hides the last writes from the clients. It stops no node if a replica is unavailable.
func (c *cluster) stopMajorityAtOnce() (lost []*machine, restart func()) {
	defer c.withholdResponses()()
	if !c.synchronizeReplicas() {
		return nil, nil
	}
	c.waitForTrigger(drawLogUniform(10*time.Millisecond, 2*time.Second))
	lost = c.shuffleMembers()[:chooseOne(c.replicaCount/2+1, c.replicaCount-1)]
	c.logEvent("OPERATION lose %v", lost)
	return lost, applyToEach(lost, cutPower)
}

// stopMajorityInTwoSteps leaves each acknowledged write on at least one survivor.
func (c *cluster) stopMajorityInTwoSteps() (lost []*machine, restart func()) {
	members := c.shuffleMembers()
	lost = members[:c.replicaCount/2+1]
	lagging := members[len(lost):][:c.replicaCount/2-1]
	c.logEvent("OPERATION lose %s while %v lag", lost[0], lagging)
	defer applyToEach(lagging, killNode)()
	restartFirst := cutPower(lost[0])
	c.requireProgressWithout(append([]*machine{lost[0]}, lagging...), lost[1:])
	c.waitForTrigger(drawLogUniform(10*time.Millisecond, 4*time.Second))
	c.logEvent("OPERATION lose %v too", lost[1:])
	return lost, combineEnds([]func(){restartFirst, applyToEach(lost[1:], cutPower)})
}

// withholdResponses lets requests arrive, but no response. drop resets the clients' connections.
func (c *cluster) withholdResponses() (drop func()) {
	unblock := applyToEach(c.machines, func(m *machine) func() { return m.host.Block(c.clientHost) })
	return func() {
		c.clientHost.ResetConnections(1)
		unblock()
	}
}

// synchronizeReplicas reports whether every replica has applied the writes before the call.
func (c *cluster) synchronizeReplicas() bool {
	var err error
	driver.RunWithTimeout(driver.RequestTimeout, func(ctx context.Context) {
		_, err = chooseOne(c.listMembers()...).operator.Verify(ctx, &lagboundv1.VerifyRequest{})
	})
	return err == nil
}

// recoverWithout returns false if the command cannot keep all that the survivors have.
func (c *cluster) recoverWithout(lost []*machine, acceptsDataLoss bool) (isPossible bool) {
	request := &lagboundv1.RecoverRequest{AcceptDataLoss: acceptsDataLoss}
	for _, m := range lost {
		request.LostNodes = append(request.LostNodes, m.name)
	}
	c.WaitUntil("recover has a final result", func(ctx context.Context) error {
		survivor := chooseOne(c.listMembers(lost...)...)
		response, err := survivor.operator.Recover(ctx, request)
		c.logEvent("recover at %s with accept_data_loss %t: %d shards, error %v",
			survivor, acceptsDataLoss, len(response.GetShards()), err)
		isPossible = err == nil || strings.Contains(err.Error(), "nothing to recover")
		if isPossible || strings.Contains(err.Error(), "start one of the lost nodes") ||
			strings.Contains(err.Error(), "to give them up") {
			return nil
		}
		return err
	})
	if acceptsDataLoss {
		// Several lost nodes on their disks could still be a majority.
		returningCount := rand.IntN(2)
		for _, m := range lost[returningCount:] {
			m.disk = disk.New()
		}
		lost[0].mayBeDamaged = true
		if returningCount > 0 {
			lost[0].forkedNodeID = lost[0].nodeID
		}
	}
	return isPossible
}

func (c *cluster) shuffleMembers() []*machine {
	members := c.listMembers()
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members
}
