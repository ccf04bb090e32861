package faults

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
)

// The first shard's majority is paused while the workload continues on both shards.
func TestUnavailableShardStopsNoWriteOrPurgeOfAnother(t *testing.T) {
	c, _ := startScenario(t, clusterConfig{nodeCount: 6, shardCount: 2, hotSetLifetime: 2 * time.Second})
	c.OmitsPurges = true
	c.StartWorkload()
	replicas := c.GetStatus(c.nodes[0]).Shards[0].Replicas[:2]
	victims := slices.DeleteFunc(c.getNodes(), func(node *testNode) bool {
		return !slices.ContainsFunc(replicas, func(replica *lagboundv1.ReplicaStatus) bool { return replica.Node == node.Name })
	})
	healthy, secondShardHash := c.getNodes(victims...), c.listFirstHashes()[1]
	forEach(victims, (*testNode).pause)
	var purges []*checker.Purge
	for round, node := range healthy {
		seller := fmt.Sprint("outage-", round)
		id := seller
		for checker.HashID(id) < secondShardHash {
			id += "x"
		}
		c.Write([]*testNode{node}, newPut(id, checker.Content{Seller: seller}))
		c.WaitUntil("a purge starts", func(ctx context.Context) error {
			purge := node.client.CreatePurge(ctx, checker.Filter{Seller: seller})
			if purge.Code == "" {
				purges = append(purges, purge)
			}
			return driver.ConvertCall(purge.Call)
		})
		c.WaitUntil("the purge has passed the available shard", func(ctx context.Context) error {
			read := node.client.Read(ctx, []string{id})
			if read.Code == "" && read.Records[0].Version != 0 {
				return fmt.Errorf("%s still exists", id)
			}
			return driver.ConvertCall(read.Call)
		})
	}
	forEach(victims, (*testNode).resume)
	for _, purge := range purges {
		c.WaitForPurge(purge)
	}
	c.Converge()
}
