package transport

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// incarnation is the time from one SetClusterID to the next.
type incarnation struct {
	id uint64
	// ctx ends when the node enters another incarnation.
	ctx    context.Context
	cancel context.CancelFunc
	// newestSchema is never nil.
	newestSchema atomic.Pointer[SchemaStamp]
	// refutedSchema, unless nil, was announced although the metadata group has not committed it.
	refutedSchema atomic.Pointer[SchemaStamp]
}

func newIncarnation(id uint64) *incarnation {
	ctx, cancel := context.WithCancel(context.Background())
	entered := &incarnation{id: id, ctx: ctx, cancel: cancel}
	entered.newestSchema.Store(&SchemaStamp{})
	return entered
}

// SetClusterID sets the incarnation of the cluster that this node belongs to, and ends the streams of its previous
// one. Until the first call the ID is zero, and the node accepts every caller. Calls must not be concurrent.
func (t *Transport) SetClusterID(id uint64) {
	if t.getClusterID() != id {
		t.incarnation.Swap(newIncarnation(id)).cancel()
	}
}

func (t *Transport) getClusterID() uint64 { return t.incarnation.Load().id }

// incarnationStream is a gRPC stream that delivers no message after the end of its incarnation.
type incarnationStream struct {
	grpc.ServerStream
	incarnation *incarnation
}

func (s incarnationStream) RecvMsg(message any) error {
	err := s.ServerStream.RecvMsg(message)
	if s.incarnation.ctx.Err() != nil {
		return status.Errorf(codes.FailedPrecondition, "the node has left cluster incarnation %016x", s.incarnation.id)
	}
	return err
}
