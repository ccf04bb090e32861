package scenario

import (
	"context"
	"slices"
	"strings"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/test/driver"
	"github.com/lagbound/lagbound/test/simulation/disk"
)

const resumeInterval = time.Second

// boot is the state of a machine that lasts until it loses power.
type boot struct {
	// runDisk keeps its files through a reboot, so that only id outdates them.
	runDisk *disk.Disk
	id      int
}

// stampScope is what must stay the same for a local stamp to confirm a start.
type stampScope struct {
	disk   *disk.Disk
	boot   boot
	nodeID string
}

func (m *machine) getStampScope() stampScope { return stampScope{m.disk, m.boot, m.nodeID} }

// stopNode ends a process or its machine.
func stopNode(m *machine) (restart func()) { return chooseOne(killNode, killNode, cutPower)(m) }

// moveToOtherMachine restarts the node with its address and disk on a new machine. moveBack needs the node to be down.
func (m *machine) moveToOtherMachine() (moveBack func()) {
	m.cluster.logEvent("OPERATION move %s to another machine", m)
	defer killNode(m)()
	original := m.boot
	m.boot = boot{runDisk: disk.New()}
	return func() { m.boot = original }
}

// requireProgressWithout is RequireProgress for running while absent stay down. Meanwhile
// the operator resumes the nodes that reboot, so no disk of running may be out of date.
func (c *cluster) requireProgressWithout(absent, running []*machine) {
	c.absentMachines = absent
	c.RequireProgress(running)
	c.absentMachines = nil
}

// attendSurvivors follows the advice of survivors that reboot between a recovery and its repair.
func (c *cluster) attendSurvivors(lost []*machine) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	for _, m := range c.listMembers(lost...) {
		go func() {
			for concurrent.Sleep(ctx, resumeInterval) {
				if m.stamped != m.getStampScope() {
					driver.RunWithTimeout(recoveryTimeout/4, func(ctx context.Context) { m.followAdvice(ctx, lost) })
				}
			}
		}()
	}
	return cancel
}

// followAdvice resumes the survivor only without lost, whose names are those of vacancies until they join.
func (m *machine) followAdvice(ctx context.Context, lost []*machine) {
	status, _ := m.operator.Status(ctx, &lagboundv1.StatusRequest{}) // The caller repeats the attempt.
	switch warnings := strings.Join(status.GetWarnings(), "\n"); {
	case strings.Contains(warnings, "node "+m.name+" is the only voter"):
		_, err := m.operator.Recover(ctx, &lagboundv1.RecoverRequest{AcceptDataLoss: true})
		m.cluster.logEvent("OPERATION recover the sole voter %s again: error %v", m, err)
	case strings.Contains(warnings, "node "+m.name+" waits for"):
		response, err := m.operator.Resume(ctx, &lagboundv1.ResumeRequest{Without: listNames(lost)})
		m.cluster.logEvent("OPERATION resume %v without %v: error %v", response.GetResumedNodes(), lost, err)
	}
}

func listNames(machines []*machine) (names []string) {
	for _, m := range machines {
		names = append(names, m.name)
	}
	return names
}

// runResumeLoop is an operator who ends the waits for absentMachines, and for the node IDs whose data is gone.
func (c *cluster) runResumeLoop() {
	for range time.Tick(resumeInterval) {
		request := &lagboundv1.ResumeRequest{Without: slices.Concat(c.replacedNodeIDs, listNames(c.absentMachines))}
		for _, m := range c.listMembers() {
			if len(request.Without) > 0 && m.process != nil && m.stamped != m.getStampScope() {
				go driver.RunWithTimeout(driver.RequestTimeout, func(ctx context.Context) {
					if response, _ := m.operator.Resume(ctx, request); len(response.GetResumedNodes()) > 0 {
						c.logEvent("OPERATION resume %v without %v", response.GetResumedNodes(), request.Without)
					}
				})
			}
		}
	}
}
