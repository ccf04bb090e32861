package scenario

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/test/simulation/scheduler"
)

// maxZoneOutageCount keeps one operation within recoveryTimeout.
const maxZoneOutageCount = 4

var zoneNames = []string{"a", "b", "c"}

func (c *cluster) listMembersInZone(zone string) []*machine {
	return slices.DeleteFunc(c.listMembers(), func(m *machine) bool { return m.zone != zone })
}

// failZonesDuringMoves adds two nodes, which splits shards, moves replicas and enlarges the metadata group. It then
// decommissions a node, or waits for its repair. Zones fail meanwhile, and the two others must serve every shard.
func (c *cluster) failZonesDuringMoves() {
	defer c.suspendFaults()()
	for range 2 {
		c.failZonesDuring(zoneNames, func() {
			c.joinNode()
			time.Sleep(splitTimeout / 2)
			c.WaitUntilRepaired()
		})
	}
	leaving := chooseOne(slices.DeleteFunc(c.listMembers(), func(m *machine) bool { return len(c.listMembersInZone(m.zone)) < 2 })...)
	if isChosen(0.5) {
		c.failZonesDuring(zoneNames, func() { c.removeMachine(leaving) })
		return
	}
	// Another zone's failure would be the second of the node's shards.
	c.failZonesDuring([]string{leaving.zone}, func() {
		c.logEvent("OPERATION stop %s until its repair", leaving)
		restart := killNode(leaving)
		time.Sleep(c.replaceAfter + splitTimeout/2)
		restart()
		c.WaitUntilRepaired()
	})
}

// failZonesDuring fails one of zones at a time, at the steps of the membership changes, snapshots and splits of operate.
func (c *cluster) failZonesDuring(zones []string, operate func()) {
	outageCount, isActive, probability := 0, false, chooseOne(0.03, 0.1, 0.3)
	c.observeEvent = func(m *machine, name string) {
		isStep := strings.Contains(name, "membership") || strings.Contains(name, "split") || strings.Contains(name, "snapshot")
		if !isStep || isActive || outageCount == maxZoneOutageCount || !isChosen(probability) {
			return
		}
		outageCount, isActive = outageCount+1, true
		c.logEvent("%s reached %q", m, name)
		scheduler.RunOutsideProcess(func() {
			time.AfterFunc(rand.N(2*c.networkLatency), func() {
				c.failZone(chooseOne(zones...))
				isActive = false
			})
		})
	}
	operate()
	c.observeEvent = nil
	for isActive {
		time.Sleep(faultPollInterval)
	}
	c.WaitUntilRepaired()
}

func (c *cluster) failZone(zone string) {
	lost := c.listMembersInZone(zone)
	c.logEvent("FAULT zone %s fails: %v", zone, lost)
	defer applyToEach(lost, chooseOne(killNode, isolateNode))()
	// A leaving node may exit at any time.
	running := slices.DeleteFunc(c.listMembers(lost...), func(m *machine) bool { return m.isLeaving })
	c.RequireProgress(running)
	c.requireMetadataProgress(running)
}

// requireMetadataProgress needs a commit of the metadata group, or its read barrier.
func (c *cluster) requireMetadataProgress(running []*machine) {
	c.WaitUntil("the metadata group answers", func(ctx context.Context) error {
		_, err := chooseOne(running...).operator.Decommission(ctx, &lagboundv1.DecommissionRequest{Name: "absent"})
		if status.Code(err) == codes.NotFound {
			return nil
		}
		return err
	})
}
