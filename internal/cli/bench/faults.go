package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// FaultKind is the name of a fault's flag and of its period.
type FaultKind string

// The kinds of faults.
const (
	Kill     FaultKind = "kill"      // SIGKILL, then a restart.
	Pause    FaultKind = "pause"     // SIGSTOP, then SIGCONT.
	Isolate  FaultKind = "isolate"   // Peer connections stall in both directions. Clients still reach the node.
	Replace  FaultKind = "replace"   // SIGKILL, then a start on an empty directory.
	Restart  FaultKind = "restart"   // SIGTERM and a start, of one node at a time.
	AddNodes FaultKind = "add-nodes" // New nodes join.
)

// The values of Fault.Node that are not the name of a node or zone. The roles are those in the
// first shard when the fault begins.
const (
	allNodes     = "all"
	leaderNode   = "leader"
	followerNode = "follower"
)

const maxAddedNodeCount = 100

// Fault fails Node at Time, for Downtime.
type Fault struct {
	Kind     FaultKind     `json:"kind"`
	Node     string        `json:"node"`
	Time     time.Duration `json:"time_ns"`
	Downtime time.Duration `json:"downtime_ns"`
	// AddedNodeCount is 0 unless Kind is AddNodes.
	AddedNodeCount int `json:"added_node_count,omitempty"`
}

// ParseFault parses NODE@TIME, such as "n1@30s" or "all@2m". For AddNodes, a count replaces NODE.
func ParseFault(kind FaultKind, text string, downtime time.Duration) (Fault, error) {
	node, timeText, _ := strings.Cut(text, "@")
	offset, err := time.ParseDuration(timeText)
	if kind == AddNodes {
		nodeCount, countErr := strconv.Atoi(node)
		if err != nil || countErr != nil || nodeCount < 1 || nodeCount > maxAddedNodeCount {
			return Fault{}, fmt.Errorf("--%s is %q; expected N@TIME with N from 1 to %d, such as 3@30s",
				kind, text, maxAddedNodeCount)
		}
		return Fault{Kind: kind, Node: node, Time: offset, AddedNodeCount: nodeCount}, nil
	}
	if err != nil {
		return Fault{}, fmt.Errorf("--%s is %q; expected NODE@TIME, such as n1@30s or all@2m", kind, text)
	}
	return Fault{Kind: kind, Node: node, Time: offset, Downtime: downtime}, nil
}

func (f Fault) hasRole() bool { return f.Node == leaderNode || f.Node == followerNode }

// FaultResult describes one fault.
type FaultResult struct {
	Kind   FaultKind `json:"kind"`
	Node   string    `json:"node"`
	Second float64   `json:"second"`
	// ReadySeconds is the time from the end of the downtime until the failed nodes were
	// ready and every replica on a live node served. It is nil if the next fault came first.
	ReadySeconds *float64 `json:"ready_seconds"`
	// Failover is nil if every node failed, or if the run has windows.
	Failover *Failover `json:"failover"`
}

func (c *LocalCluster) validateFaults() error {
	for _, fault := range c.config.Faults {
		if nodes := c.GetNodes(); fault.Kind != AddNodes && !fault.hasRole() && len(c.findNodes(fault.Node)) == 0 {
			return fmt.Errorf("--%s names node %q; expected %s to %s, a zone of --zones, %s, %s or %s",
				fault.Kind, fault.Node, nodes[0].Name, nodes[len(nodes)-1].Name, leaderNode, followerNode, allNodes)
		}
	}
	return nil
}

func (c *LocalCluster) findNodes(name string) []*localcluster.Node {
	return slices.DeleteFunc(c.GetNodes(), func(node *localcluster.Node) bool {
		return name == "" || name != allNodes && name != node.Name && name != c.getZone(node)
	})
}

// beginFault fails nodes, and returns the function that ends the fault.
func (c *LocalCluster) beginFault(kind FaultKind, nodes []*localcluster.Node) (end func() error, err error) {
	for _, node := range nodes {
		c.healthy.Delete(node)
	}
	switch kind {
	case Pause:
		return func() error { return signalNodes(nodes, syscall.SIGCONT) }, signalNodes(nodes, syscall.SIGSTOP)
	case Isolate:
		return func() error { return c.setIsolatedNodes(nil) }, c.setIsolatedNodes(nodes)
	default:
		concurrent.RunParallel(len(nodes), func(i int) { nodes[i].Kill() })
		for _, node := range nodes {
			if kind == Replace {
				err = errors.Join(err, os.RemoveAll(node.DataDirectory), node.SimulateReboot())
			}
		}
		return func() error { return c.startNodes(nodes) }, err
	}
}

// restartInTurn restarts each of nodes once its predecessor is ready.
func (c *LocalCluster) restartInTurn(ctx context.Context, nodes []*localcluster.Node) error {
	for i, node := range nodes {
		c.healthy.Delete(node)
		if err := node.Stop(ctx); err != nil {
			return err
		}
		if err := c.startNodes(nodes[i : i+1]); err != nil {
			return err
		}
		if err := c.waitUntilHealthy(ctx, nodes[i:i+1]); err != nil {
			return err
		}
	}
	return nil
}

func (c *LocalCluster) waitUntilHealthy(ctx context.Context, nodes []*localcluster.Node) error {
	failures := make([]error, len(nodes))
	concurrent.RunParallel(len(nodes), func(i int) {
		if failures[i] = nodes[i].WaitUntilReady(ctx); failures[i] == nil {
			c.healthy.Store(nodes[i], true)
		}
	})
	return errors.Join(failures...)
}

func signalNodes(nodes []*localcluster.Node, signal syscall.Signal) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, node.Signal(signal))
	}
	return err
}

// resolveNode replaces a role by the name of a node that has it.
func (r *runner) resolveNode(ctx context.Context, fault Fault) (string, error) {
	if !fault.hasRole() {
		return fault.Node, nil
	}
	status, err := r.clients.retrying.Status(ctx, &lagboundv1.StatusRequest{})
	if err != nil {
		return "", fmt.Errorf("find the %s: %w", fault.Node, err)
	}
	if shards := status.GetShards(); len(shards) > 0 {
		for _, replica := range shards[0].GetReplicas() {
			if (replica.GetNode() == shards[0].GetLeader()) == (fault.Node == leaderNode) {
				return replica.GetNode(), nil
			}
		}
	}
	return "", fmt.Errorf("--%s names the %s, but the first shard has none", fault.Kind, fault.Node)
}

// runFaults executes the faults in order of time. A fault's period lasts until the
// failed nodes are ready or the next fault begins.
func (r *runner) runFaults(ctx context.Context, start time.Time) error {
	faults := slices.SortedStableFunc(slices.Values(r.config.Faults), func(a, b Fault) int {
		return cmp.Compare(a.Time, b.Time)
	})
	for index, fault := range faults {
		if !concurrent.Sleep(ctx, time.Until(start.Add(fault.Time))) {
			return context.Cause(ctx)
		}
		var next time.Time
		if index+1 < len(faults) {
			next = start.Add(faults[index+1].Time)
		}
		result := FaultResult{Kind: fault.Kind, Second: time.Since(start).Seconds()}
		if err := r.runFault(ctx, fault, next, &result); err != nil {
			return err
		}
		r.report.Faults = append(r.report.Faults, result)
	}
	return nil
}

// runFault executes one fault. next is the time of the following one, or zero.
func (r *runner) runFault(ctx context.Context, fault Fault, next time.Time, result *FaultResult) (err error) {
	if result.Node, err = r.resolveNode(ctx, fault); err != nil {
		return err
	}
	local, recorder, label := r.config.Local, r.recorder.Load(), fmt.Sprint(fault.Kind, " ", result.Node)
	nodes := local.findNodes(result.Node)
	recorder.setEvent(string(fault.Kind), true)
	defer recorder.setEvent(string(fault.Kind), false)
	r.printProgress("%s", label)
	r.windows.Load().recordChange(label)
	var measurement sync.WaitGroup
	defer measurement.Wait()
	switch fault.Kind {
	case AddNodes:
		nodes, err = local.addNodes(fault.AddedNodeCount)
	case Restart:
		restartContext, cancel := context.WithTimeout(ctx, time.Duration(len(nodes))*r.config.SettleTimeout)
		defer cancel()
		err = local.restartInTurn(restartContext, nodes)
	default:
		var endFault func() error
		if endFault, err = local.beginFault(fault.Kind, nodes); err != nil {
			return err
		}
		// The requests of that measurement would add to the load that the windows compare.
		if r.config.WindowLength == 0 {
			measurement.Go(func() { result.Failover = r.measureFailover(ctx, nodes, fault.Downtime) })
		}
		if !concurrent.Sleep(ctx, fault.Downtime) {
			return context.Cause(ctx)
		}
		r.windows.Load().recordChange(result.Node + " returns")
		err = endFault()
	}
	if err != nil {
		return err
	}
	end := time.Now()
	if err := r.waitUntilRecovered(ctx, nodes, cmp.Or(next, end.Add(r.config.SettleTimeout))); err == nil {
		result.ReadySeconds = new(time.Since(end).Seconds())
	} else if next.IsZero() {
		return fmt.Errorf("recovery of %s: %w", result.Node, err)
	}
	return nil
}

// waitUntilRecovered also consults the status, because a node stays ready while its peers answer for it.
func (r *runner) waitUntilRecovered(ctx context.Context, nodes []*localcluster.Node, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if err := r.config.Local.waitUntilHealthy(ctx, nodes); err != nil {
		return err
	}
	for {
		sample, err := r.monitor.sampleStatus(ctx)
		if err != nil || sample.RecoveringReplicaCount == 0 {
			return err
		}
		if !concurrent.Sleep(ctx, pollInterval) {
			return fmt.Errorf("%d replicas are recovering: %w", sample.RecoveringReplicaCount, ctx.Err())
		}
	}
}
