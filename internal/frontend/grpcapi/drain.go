package grpcapi

import (
	"context"

	"google.golang.org/grpc/metadata"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
)

// goAwayFrame is an HTTP/2 GOAWAY with the highest stream ID and NO_ERROR. The client finishes its calls,
// and starts later ones on a new connection. grpc-go sends that frame only when the whole server stops.
const goAwayFrame = "\x00\x00\x08\x07\x00\x00\x00\x00\x00" + "\x7f\xff\xff\xff\x00\x00\x00\x00"

// drainIfPaused follows an administrative call that failed with err. If a pause may have caused that, only
// a key or a new connection shows that a retry was sent after the pause.
func (c *connection) drainIfPaused(ctx context.Context, err error) {
	if apierror.From(err, apierror.Unavailable).Code == apierror.Unavailable && !inflight.FindRecentPause(ctx).IsZero() &&
		len(metadata.ValueFromIncomingContext(ctx, lagboundv1.IdempotencyKeyHeader)) == 0 {
		c.needsGoAway.Store(true)
	}
}

// Write appends a pending goAwayFrame at a frame boundary. grpc-go divides a frame only when its buffer is full.
// A stopping server omits it, because a GOAWAY must not raise the last stream ID of an earlier one.
func (c *connection) Write(buffer []byte) (int, error) {
	count, err := c.Conn.Write(buffer)
	if err == nil && count < writeBufferBytes && c.needsGoAway.Load() && !c.hasSentGoAway && c.serverContext.Err() == nil {
		c.hasSentGoAway = true
		_, err = c.Conn.Write([]byte(goAwayFrame))
	}
	return count, err
}
