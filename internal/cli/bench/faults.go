package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	Kill    FaultKind = "kill"    // SIGKILL, then a restart.
	Pause   FaultKind = "pause"   // SIGSTOP, then SIGCONT.
	Isolate FaultKind = "isolate" // Peer connections stall in both directions. Clients still reach the node.
)

// The values of Fault.Node that are not a node's name. The roles are those in the
// first shard when the fault begins.
const (
	allNodes     = "all"
	leaderNode   = "leader"
	followerNode = "follower"
)

// Fault fails Node at Time, for Downtime.
type Fault struct {
	Kind     FaultKind     `json:"kind"`
	Node     string        `json:"node"`
	Time     time.Duration `json:"time_ns"`
	Downtime time.Duration `json:"downtime_ns"`
}

// ParseFault parses NODE@TIME, such as "n1@30s" or "all@2m".
func ParseFault(kind FaultKind, text string, downtime time.Duration) (Fault, error) {
	node, timeText, _ := strings.Cut(text, "@")
	offset, err := time.ParseDuration(timeText)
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
	// ReadySeconds is the time from the end of the downtime until every replica of
	// the failed nodes served. It is nil if the next fault came first.
	ReadySeconds *float64 `json:"ready_seconds"`
	// Failover is nil if every node failed.
	Failover *Failover `json:"failover"`
}

// prepareFaults validates faults. It must precede the start of the nodes.
func (c *LocalCluster) prepareFaults(faults []Fault) error {
	for _, fault := range faults {
		if nodes := c.GetNodes(); !fault.hasRole() && len(c.findNodes(fault.Node)) == 0 {
			return fmt.Errorf("--%s names node %q; expected %s to %s, %s, %s or %s",
				fault.Kind, fault.Node, nodes[0].Name, nodes[len(nodes)-1].Name, leaderNode, followerNode, allNodes)
		}
	}
	if slices.ContainsFunc(faults, func(fault Fault) bool { return fault.Kind == Isolate }) {
		return c.enableIsolation()
	}
	return nil
}

func (c *LocalCluster) findNodes(name string) []*localcluster.Node {
	return slices.DeleteFunc(c.GetNodes(), func(node *localcluster.Node) bool { return name != allNodes && name != node.Name })
}

// beginFault fails nodes, and returns the function that ends the fault.
func (c *LocalCluster) beginFault(kind FaultKind, nodes []*localcluster.Node) (end func() error, err error) {
	switch kind {
	case Pause:
		return func() error { return signalNodes(nodes, syscall.SIGCONT) }, signalNodes(nodes, syscall.SIGSTOP)
	case Isolate:
		return func() error { return c.setIsolatedNodes(nil) }, c.setIsolatedNodes(nodes)
	default:
		concurrent.RunParallel(len(nodes), func(i int) { nodes[i].Kill() })
		return func() error { return c.startNodes(nodes) }, nil
	}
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
	faults := slices.SortedStableFunc(slices.Values(r.config.Faults), func(a, b Fault) int { return cmp.Compare(a.Time, b.Time) })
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
	nodes := r.config.Local.findNodes(result.Node)
	r.recorder.Load().setEvent(string(fault.Kind), true)
	r.printProgress("%s %s for %s", fault.Kind, result.Node, fault.Downtime)
	endFault, err := r.config.Local.beginFault(fault.Kind, nodes)
	if err != nil {
		return err
	}
	var measurement sync.WaitGroup
	defer measurement.Wait()
	measurement.Go(func() { result.Failover = r.measureFailover(ctx, nodes, fault.Downtime) })
	if !concurrent.Sleep(ctx, fault.Downtime) {
		return context.Cause(ctx)
	}
	end := time.Now()
	if err := endFault(); err != nil {
		return err
	}
	if err := waitUntilReady(ctx, nodes, cmp.Or(next, end.Add(r.config.SettleTimeout))); err == nil {
		result.ReadySeconds = new(time.Since(end).Seconds())
	} else if next.IsZero() {
		return fmt.Errorf("recovery of %s: %w", result.Node, err)
	}
	r.recorder.Load().setEvent(string(fault.Kind), false)
	return nil
}

func waitUntilReady(ctx context.Context, nodes []*localcluster.Node, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for _, node := range nodes {
		if err := node.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}
