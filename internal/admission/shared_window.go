package admission

import (
	"sync"
	"sync/atomic"
)

// SharedWindow is the sum of the windows of the shards that one node leads. A request may exceed the window of its
// shard only while this sum is not full, because the excess of all shards adds up in each node's one index.
// Its zero value is ready for concurrent use.
type SharedWindow struct {
	// mutex serializes the decisions about requests that exceed the window of their shard.
	mutex sync.Mutex
	// freeWeight is the sum of Controller.sharedFreeWeight.
	freeWeight atomic.Int64
}

// SetSharedWindow moves the shard's window and backlog to window. With nil, only the shard's own window applies.
func (c *Controller) SetSharedWindow(window *SharedWindow) {
	c.setSharedFreeWeight(0)
	c.sharedWindow = window
}

func (c *Controller) setSharedFreeWeight(weight int64) {
	if c.sharedWindow != nil && weight != c.sharedFreeWeight {
		c.sharedWindow.freeWeight.Add(weight - c.sharedFreeWeight)
		c.sharedFreeWeight = weight
	}
}

// updateSharedWindow publishes the unused part of the shard's window, which is negative after an excess.
func (c *Controller) updateSharedWindow(effectiveWeight uint64, isFollower bool) {
	if isFollower || !c.policy.HasServingReplica {
		c.setSharedFreeWeight(0)
	} else {
		c.setSharedFreeWeight(int64(c.policy.Limit - effectiveWeight))
	}
}
