package faults

import (
	"testing"

	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
)

// The restarted nodes have no report from the third, so only the cluster's
// metadata tells them that it supports upserts.
func TestUpsertsSucceedAfterRestartWithOneNodeDown(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{})
	for _, node := range nodes {
		node.kill()
	}
	nodes[0].start()
	nodes[1].start()
	c.Write(nodes[:2], generateProbeUpserts()...)
	nodes[2].start()
}

// generateProbeUpserts returns an upsert for every shard.
func generateProbeUpserts() []*checker.Write {
	writes := driver.GenerateProbes()
	for _, write := range writes {
		write.Kind, write.IsUpsert, write.Parts = checker.Patch, true, checker.SellerPart|checker.PayloadPart
	}
	return writes
}
