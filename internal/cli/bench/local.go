package bench

import (
	"context"
	"fmt"
	"os"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// LocalCluster is a cluster of child processes, optionally pinned to CPUs.
type LocalCluster struct {
	*localcluster.Cluster
	// cpuSets is empty without pinning.
	cpuSets map[*localcluster.Node][]int
}

// StartLocalCluster starts and initializes a cluster. If cpusPerNode is not 0,
// each node gets that many CPUs of its own, and this process the remaining ones.
// The caller must call Kill.
func StartLocalCluster(ctx context.Context, config localcluster.Config, cpusPerNode int, faults []Fault, request *lagboundv1.InitRequest) (*LocalCluster, error) {
	cluster, err := localcluster.New(config)
	if err != nil {
		return nil, err
	}
	c := &LocalCluster{Cluster: cluster, cpuSets: map[*localcluster.Node][]int{}}
	if err := c.prepareFaults(faults); err != nil {
		return nil, err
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
