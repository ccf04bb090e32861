package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

// callStartKey is the context key of the time.Time at which a write began.
type callStartKey struct{}

// administrativeKey is the context key of an administrative call with an idempotency key. Its time.Time is the start
// of the first attempt that may have taken effect, or zero.
type administrativeKey struct{}

// sendCallStart is an interceptor that adds lagboundv1.CallStartHeader to a write or an administrative call. A refusal with
// a new reading of a node's clock is part of the attempt, which then sends the request again.
func (e *endpoint) sendCallStart(
	ctx context.Context, method string, request, reply any,
	connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	startedAt, isWrite := ctx.Value(callStartKey{}).(time.Time)
	unknownSince, isAdministrative := ctx.Value(administrativeKey{}).(time.Time)
	if isAdministrative {
		startedAt = time.Now() // Such a call may last longer than a node accepts, and its key expires by count.
	} else if !isWrite {
		return invoke(ctx, method, request, reply, connection, options...)
	}
	var clockIDs []string
	for {
		header := e.clockReadings.FormatHeader(startedAt)
		if !unknownSince.IsZero() {
			// The node refuses the attempt if it may have forgotten that earlier one.
			header += "," + e.clockReadings.FormatHeader(unknownSince)
		}
		callContext := metadata.AppendToOutgoingContext(ctx, lagboundv1.CallStartHeader, header)
		err := invoke(callContext, method, request, reply, connection, options...)
		if err == nil {
			return nil
		}
		clockID := e.clockReadings.RecordTime(apierror.From(err, OutcomeUnknown).NodeTime)
		if clockID == "" || slices.Contains(clockIDs, clockID) {
			return err
		}
		clockIDs = append(clockIDs, clockID)
	}
}
