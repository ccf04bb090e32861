package faults

import (
	"context"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// resumeNode sends Resume to node, and so waits until it has started.
func (c *testCluster) resumeNode(node *testNode, absent []*testNode) {
	c.logEvent("resume %s without %v", node, absent)
	request := &lagboundv1.ResumeRequest{}
	for _, other := range absent {
		request.Without = append(request.Without, other.Name)
	}
	c.WaitUntil("the node is resumed", func(ctx context.Context) error {
		_, err := node.client.Service.Resume(ctx, request)
		return err
	})
}

// resumeDuringUpgrade resumes the nodes of the current release that have no local stamp, because the upgrade is not finalized.
func (c *testCluster) resumeDuringUpgrade(absent ...*testNode) {
	for _, node := range c.getNodes(absent...) {
		var status *lagboundv1.StatusResponse
		c.WaitUntil("the node has started", func(ctx context.Context) (err error) {
			status, err = node.client.Service.Status(ctx, &lagboundv1.StatusRequest{})
			return err
		})
		if status.GetPendingUpgrade() != nil {
			c.resumeNode(node, absent)
		}
	}
}
