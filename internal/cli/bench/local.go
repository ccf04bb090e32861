package bench

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// LocalConfig describes a LocalCluster.
type LocalConfig struct {
	localcluster.Config
	// CPUsPerNode, if not 0, gives each node that many CPUs of its own, and this process the remaining ones.
	CPUsPerNode int
	// ZoneCount, if not 0, assigns the zones z1, z2 and so on to the nodes in rotation.
	ZoneCount int
	Faults    []Fault
}

// LocalCluster is a cluster of child processes, optionally pinned to CPUs.
type LocalCluster struct {
	*localcluster.Cluster
	config LocalConfig
	// cpus is empty without pinning. It has CPUsPerNode entries for each node, including those that faults add.
	cpus []int
	// healthy has a key for each node that has been ready since its latest fault.
	healthy sync.Map
}

// StartLocalCluster starts and initializes a cluster. The caller must call Kill.
func StartLocalCluster(ctx context.Context, config LocalConfig, request *lagboundv1.InitRequest) (*LocalCluster, error) {
	cluster, err := localcluster.New(config.Config)
	if err != nil {
		return nil, err
	}
	c := &LocalCluster{Cluster: cluster, config: config}
	if err := c.validateFaults(); err != nil {
		return nil, err
	}
	if config.CPUsPerNode != 0 {
		err = c.reserveCPUs()
	}
	if err == nil {
		err = c.startNewNodes(c.GetNodes())
	}
	if err == nil {
		_, err = c.Init(ctx, request)
	}
	if err != nil {
		c.Kill()
		return nil, err
	}
	for _, node := range c.GetNodes() {
		c.healthy.Store(node, true)
	}
	return c, nil
}

func (c *LocalCluster) reserveCPUs() error {
	cpus, err := listAllowedCPUs()
	if err != nil {
		return err
	}
	nodeCount, cpusPerNode := c.config.NodeCount, c.config.CPUsPerNode
	for _, fault := range c.config.Faults {
		nodeCount += fault.AddedNodeCount
	}
	if maxCPUs := (len(cpus) - 1) / nodeCount; cpusPerNode < 0 || cpusPerNode > maxCPUs {
		return fmt.Errorf("--cpus-per-node is %d; expected 0 to %d, since %d nodes and the driver share %d CPUs",
			cpusPerNode, maxCPUs, nodeCount, len(cpus))
	}
	c.cpus = cpus[:nodeCount*cpusPerNode]
	return pinProcess(os.Getpid(), cpus[len(c.cpus):])
}

// getZone returns "" in a cluster without zones.
func (c *LocalCluster) getZone(node *localcluster.Node) string {
	if c.config.ZoneCount == 0 {
		return ""
	}
	return fmt.Sprint("z", 1+slices.Index(c.GetNodes(), node)%c.config.ZoneCount)
}

// startNewNodes completes the settings of nodes, and starts them.
func (c *LocalCluster) startNewNodes(nodes []*localcluster.Node) error {
	for _, node := range nodes {
		if zone := c.getZone(node); zone != "" {
			node.Arguments = append(node.Arguments, "--zone", zone)
		}
		if c.cpus != nil {
			// A node's runtime starts before the node is pinned.
			node.Environment = append(node.Environment, fmt.Sprintf("GOMAXPROCS=%d", c.config.CPUsPerNode))
		}
		if slices.ContainsFunc(c.config.Faults, func(fault Fault) bool { return fault.Kind == Isolate }) {
			if err := enableIsolation(node); err != nil {
				return err
			}
		}
	}
	return c.startNodes(nodes)
}

func (c *LocalCluster) startNodes(nodes []*localcluster.Node) error {
	for _, node := range nodes {
		if err := node.Start(); err != nil {
			return err
		}
		if c.cpus != nil {
			first := slices.Index(c.GetNodes(), node) * c.config.CPUsPerNode
			if err := pinProcess(node.GetPID(), c.cpus[first:first+c.config.CPUsPerNode]); err != nil {
				return fmt.Errorf("pin node %s: %w", node.Name, err)
			}
		}
	}
	return nil
}

func (c *LocalCluster) addNodes(nodeCount int) (added []*localcluster.Node, err error) {
	for range nodeCount {
		node, err := c.AddNode()
		if err != nil {
			return nil, err
		}
		added = append(added, node)
	}
	return added, c.startNewNodes(added)
}

// countUnreadyNodes counts the healthy nodes that fail /readyz.
func (c *LocalCluster) countUnreadyNodes(ctx context.Context) int {
	isHealthy := func(node *localcluster.Node) bool {
		_, found := c.healthy.Load(node)
		return found
	}
	var unreadyCount atomic.Int64
	nodes := c.GetNodes()
	concurrent.RunParallel(len(nodes), func(i int) {
		// A fault may begin during the check.
		if isHealthy(nodes[i]) && nodes[i].CheckReady(ctx) != nil && isHealthy(nodes[i]) && ctx.Err() == nil {
			unreadyCount.Add(1)
		}
	})
	return int(unreadyCount.Load())
}
