package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	protocolVersion = 1

	identityHeader = "lagbound-identity-bin"
	// refusalTrailer marks a call that was refused before its handler ran. A
	// status code cannot, because handlers return the errors of their own calls.
	refusalTrailer = "lagbound-refused"

	identityFixedBytes = 25
)

// identity is the header of every call.
type identity struct {
	clusterID         uint64
	sender, recipient NodeID
	senderAddress     string
}

func (i identity) encode() string {
	data := make([]byte, 0, 128)
	data = append(data, protocolVersion)
	data = binary.LittleEndian.AppendUint64(data, i.clusterID)
	data = binary.LittleEndian.AppendUint64(data, uint64(i.sender))
	data = binary.LittleEndian.AppendUint64(data, uint64(i.recipient))
	return string(append(data, i.senderAddress...))
}

func decodeIdentity(header string) (identity, error) {
	if header != "" && header[0] != protocolVersion {
		return identity{}, fmt.Errorf("the caller uses peer protocol version %d, and this node uses version %d", header[0], protocolVersion)
	}
	if len(header) < identityFixedBytes {
		return identity{}, fmt.Errorf("header %s has %d bytes, expected at least %d", identityHeader, len(header), identityFixedBytes)
	}
	data := []byte(header[1:identityFixedBytes])
	return identity{
		clusterID:     binary.LittleEndian.Uint64(data),
		sender:        NodeID(binary.LittleEndian.Uint64(data[8:])),
		recipient:     NodeID(binary.LittleEndian.Uint64(data[16:])),
		senderAddress: header[identityFixedBytes:],
	}, nil
}

func readIdentity(ctx context.Context) (identity, error) {
	values := metadata.ValueFromIncomingContext(ctx, identityHeader)
	if len(values) != 1 {
		return identity{}, errors.New("this is a peer address and the caller is not a node; clients use the client address")
	}
	return decodeIdentity(values[0])
}

// GetSender returns the calling node, given the context of a handler.
func GetSender(ctx context.Context) NodeID {
	caller, err := readIdentity(ctx)
	if err != nil {
		return 0
	}
	return caller.sender
}

// checkCaller verifies the identity header and learns the caller's address.
func (t *Transport) checkCaller(ctx context.Context) error {
	caller, err := readIdentity(ctx)
	if err != nil {
		return err
	}
	if clusterID := t.clusterID.Load(); clusterID != 0 && caller.clusterID != 0 && clusterID != caller.clusterID {
		return fmt.Errorf("the caller belongs to cluster %016x, and %s belongs to cluster %016x", caller.clusterID, t.config.AdvertiseAddress, clusterID)
	}
	if caller.recipient != 0 && caller.recipient != t.config.NodeID {
		return fmt.Errorf("the call is for node %s, and %s is node %s", caller.recipient, t.config.AdvertiseAddress, t.config.NodeID)
	}
	if caller.sender != 0 && caller.sender != t.config.NodeID && caller.senderAddress != "" {
		t.SetAddress(caller.sender, caller.senderAddress)
	}
	return nil
}

func refuseCall(ctx context.Context, reason error) error {
	err := errors.Join(reason, grpc.SetTrailer(ctx, metadata.Pairs(refusalTrailer, "1")))
	return status.Error(codes.FailedPrecondition, err.Error())
}

func (t *Transport) interceptUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if err := t.checkCaller(ctx); err != nil {
		return nil, refuseCall(ctx, err)
	}
	return handler(ctx, request)
}

func (t *Transport) interceptStream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if err := t.checkCaller(stream.Context()); err != nil {
		return refuseCall(stream.Context(), err)
	}
	return handler(service, stream)
}
