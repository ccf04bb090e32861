package cluster

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestOneJoinListFormsOneCluster(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 6)
		for i, node := range c.nodes {
			node.join = nil
			for offset := range c.nodes {
				node.join = append(node.join, c.nodes[(i+offset)%len(c.nodes)].self.PeerAddress)
			}
		}
		for _, node := range c.nodes[:3] {
			node.start()
		}
		request := &lagboundv1.InitRequest{ExpectNodes: 3}
		_, err := c.nodes[0].Init(c.newContext(), request)
		require.NoError(t, err)
		c.crashAll()

		for _, node := range c.nodes[3:] {
			node.start()
		}
		c.waitUntil(func(collector *assert.CollectT) {
			if _, err := c.nodes[3].Init(newShortContext(t), request); c.nodes[3].GetState() == nil {
				require.ErrorContains(collector, err, "[n1:1 n2:1 n3:1] did not answer")
			}
		})
		require.Nil(t, c.nodes[3].GetState())
		c.start().waitUntilRecorded()
	})
}
