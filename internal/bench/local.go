package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/concurrent"
	"github.com/lagbound/lagbound/internal/localcluster"
)

// allNodes is the Kill.Node that selects every node.
const allNodes = "all"

// Kill sends SIGKILL to Node at Time, and restarts it after Downtime.
type Kill struct {
	Node     string        `json:"node"`
	Time     time.Duration `json:"time_ns"`
	Downtime time.Duration `json:"downtime_ns"`
}

// ParseKill parses NODE@TIME, such as "n1@30s" or "all@2m".
func ParseKill(text string, downtime time.Duration) (Kill, error) {
	node, timeText, _ := strings.Cut(text, "@")
	offset, err := time.ParseDuration(timeText)
	if err != nil {
		return Kill{}, fmt.Errorf("--kill is %q; expected NODE@TIME, such as n1@30s or all@2m", text)
	}
	return Kill{Node: node, Time: offset, Downtime: downtime}, nil
}

// KillResult describes one kill.
type KillResult struct {
	Node   string  `json:"node"`
	Second float64 `json:"second"`
	// ReadySeconds is the time from the restart until every replica of the killed
	// nodes served. It is nil if the next kill came first.
	ReadySeconds *float64 `json:"ready_seconds"`
}

// LocalCluster is a cluster of child processes, optionally pinned to CPUs.
type LocalCluster struct {
	*localcluster.Cluster
	// cpuSets is empty without pinning.
	cpuSets map[*localcluster.Node][]int
}

// StartLocalCluster starts and initializes a cluster. If cpusPerNode is not 0,
// each node gets that many CPUs of its own, and this process the remaining ones.
// The caller must call Kill.
func StartLocalCluster(ctx context.Context, config localcluster.Config, cpusPerNode int, kills []Kill, request *lagboundv1.InitRequest) (*LocalCluster, error) {
	cluster, err := localcluster.New(config)
	if err != nil {
		return nil, err
	}
	c := &LocalCluster{Cluster: cluster, cpuSets: map[*localcluster.Node][]int{}}
	for _, kill := range kills {
		if nodes := c.GetNodes(); len(c.findNodes(kill.Node)) == 0 {
			return nil, fmt.Errorf("--kill names node %q; expected %s to %s, or %s", kill.Node, nodes[0].Name, nodes[len(nodes)-1].Name, allNodes)
		}
	}
	if cpusPerNode != 0 {
		err = c.assignCPUs(cpusPerNode)
	}
	if err == nil {
		err = c.startNodes(c.GetNodes())
	}
	if err == nil {
		_, err = c.Init(ctx, request)
	}
	if err != nil {
		c.Kill()
		return nil, err
	}
	return c, nil
}

func (c *LocalCluster) assignCPUs(cpusPerNode int) error {
	cpus, err := listAllowedCPUs()
	if err != nil {
		return err
	}
	nodes := c.GetNodes()
	if maxCPUs := (len(cpus) - 1) / len(nodes); cpusPerNode < 0 || cpusPerNode > maxCPUs {
		return fmt.Errorf("--cpus-per-node is %d; expected 0 to %d, since %d nodes and the driver share %d CPUs", cpusPerNode, maxCPUs, len(nodes), len(cpus))
	}
	for _, node := range nodes {
		c.cpuSets[node], cpus = cpus[:cpusPerNode], cpus[cpusPerNode:]
		// A node's runtime starts before the node is pinned.
		node.Environment = append(node.Environment, fmt.Sprintf("GOMAXPROCS=%d", cpusPerNode))
	}
	return pinProcess(os.Getpid(), cpus)
}

func (c *LocalCluster) findNodes(name string) []*localcluster.Node {
	return slices.DeleteFunc(slices.Clone(c.GetNodes()), func(node *localcluster.Node) bool { return name != allNodes && name != node.Name })
}

func (c *LocalCluster) startNodes(nodes []*localcluster.Node) error {
	for _, node := range nodes {
		if err := node.Start(); err != nil {
			return err
		}
		if cpus := c.cpuSets[node]; cpus != nil {
			if err := pinProcess(node.GetPID(), cpus); err != nil {
				return fmt.Errorf("pin node %s: %w", node.Name, err)
			}
		}
	}
	return nil
}

// runKills executes the kills in order of time. A kill period lasts until the
// restarted nodes are ready or the next kill begins.
func (r *runner) runKills(ctx context.Context, start time.Time) error {
	kills := slices.SortedStableFunc(slices.Values(r.config.Kills), func(a, b Kill) int { return cmp.Compare(a.Time, b.Time) })
	for index, kill := range kills {
		if !concurrent.Sleep(ctx, time.Until(start.Add(kill.Time))) {
			return context.Cause(ctx)
		}
		r.recorder.Load().setEvent("kill", true)
		r.printProgress("killing %s for %s", kill.Node, kill.Downtime)
		result, nodes := KillResult{Node: kill.Node, Second: time.Since(start).Seconds()}, r.config.Local.findNodes(kill.Node)
		var killers sync.WaitGroup
		for _, node := range nodes {
			killers.Go(node.Kill)
		}
		killers.Wait()
		if !concurrent.Sleep(ctx, kill.Downtime) {
			return context.Cause(ctx)
		}
		restart := time.Now()
		if err := r.config.Local.startNodes(nodes); err != nil {
			return err
		}
		deadline := restart.Add(r.config.SettleTimeout)
		isLast := index == len(kills)-1
		if !isLast {
			deadline = start.Add(kills[index+1].Time)
		}
		if err := waitUntilReady(ctx, nodes, deadline); err == nil {
			result.ReadySeconds = new(time.Since(restart).Seconds())
			r.recorder.Load().setEvent("kill", false)
		} else if isLast {
			return fmt.Errorf("restart of %s: %w", kill.Node, err)
		}
		r.report.Kills = append(r.report.Kills, result)
	}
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
