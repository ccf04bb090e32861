package coordinator

import (
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/callstart"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// writeLifetime is how long after its arrival a write with an idempotency key may enter a log. With the
// wait in a socket, it is within the margin by which saved results outlast the promised 10 minutes.
const writeLifetime = 30 * time.Second

// leaderClocks expresses this node's deadlines on the monotonic clocks of other nodes. A relative
// timeout would start again after a wait in a socket, a relay or a paused process.
type leaderClocks struct {
	// readings maps each transport.NodeID to its latest clockReading.
	readings sync.Map
}

// clockReading is a time on a node's clock that had passed at receivedAt.
type clockReading struct {
	startToken []byte
	receivedAt time.Time
}

func (c *leaderClocks) recordReading(node transport.NodeID, startToken []byte) {
	if len(startToken) > 0 {
		c.readings.Store(node, clockReading{startToken, time.Now()})
	}
}

// convertDeadline returns a deadline that passes at node no later than deadline does here. Without a
// usable reading, node refuses the call and returns one.
func (c *leaderClocks) convertDeadline(node transport.NodeID, deadline time.Time) *peerpb.Deadline {
	stored, exists := c.readings.Load(node)
	if !exists {
		return &peerpb.Deadline{}
	}
	reading := stored.(clockReading)
	offset := callstart.ComputeOffset(reading.receivedAt, deadline)
	return &peerpb.Deadline{StartToken: reading.startToken, OffsetMs: offset.Milliseconds()}
}
