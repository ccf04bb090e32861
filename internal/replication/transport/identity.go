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

	identityFixedBytes = 25
)

var errNotNode = errors.New("this is a peer address and the caller is not a node; clients use the client address")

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
	if header != "" && (header[0] < protocolVersion || header[0] > handshakeVersion) {
		return identity{}, fmt.Errorf("the caller uses peer protocol version %d, and this node uses version %d",
			header[0], handshakeVersion)
	}
	if len(header) < identityFixedBytes {
		return identity{}, fmt.Errorf("header %s has %d bytes, expected at least %d",
			identityHeader, len(header), identityFixedBytes)
	}
	data := []byte(header[1:identityFixedBytes])
	return identity{
		clusterID:     binary.LittleEndian.Uint64(data),
		sender:        NodeID(binary.LittleEndian.Uint64(data[8:])),
		recipient:     NodeID(binary.LittleEndian.Uint64(data[16:])),
		senderAddress: header[identityFixedBytes:],
	}, nil
}

func (t *Transport) encodeIdentity(recipient NodeID) string {
	return identity{t.getClusterID(), t.config.NodeID, recipient, t.config.AdvertiseAddress}.encode()
}

func readIdentityHeader(ctx context.Context) string {
	if values := metadata.ValueFromIncomingContext(ctx, identityHeader); len(values) == 1 {
		return values[0]
	}
	return ""
}

// checkIdentity verifies an identity header, and returns its sender. It learns the
// address only of a sender in clusterID, which is this node's incarnation.
func (t *Transport) checkIdentity(header string, clusterID uint64, allowsAnonymous bool) (NodeID, error) {
	if header == "" {
		return 0, errNotNode
	}
	caller, err := decodeIdentity(header)
	isInIncarnation := caller.clusterID == clusterID
	switch {
	case err != nil:
		return 0, err
	case !isInIncarnation && clusterID != 0 && (caller.clusterID != 0 || !allowsAnonymous):
		return 0, fmt.Errorf("the caller belongs to cluster incarnation %016x, and %s belongs to %016x",
			caller.clusterID, t.config.AdvertiseAddress, clusterID)
	case caller.recipient != 0 && caller.recipient != t.config.NodeID:
		return 0, fmt.Errorf("the call is for node %s, and %s is node %s",
			caller.recipient, t.config.AdvertiseAddress, t.config.NodeID)
	case isInIncarnation && caller.sender != 0 && caller.sender != t.config.NodeID && caller.senderAddress != "":
		t.SetAddress(caller.sender, caller.senderAddress)
	}
	return caller.sender, nil
}

// refuseUnary answers a unary gRPC call. Nodes send theirs over a Stream.
func refuseUnary(context.Context, any, *grpc.UnaryServerInfo, grpc.UnaryHandler) (any, error) {
	return nil, status.Error(codes.FailedPrecondition, errNotNode.Error())
}

func (t *Transport) interceptStream(
	service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler,
) error {
	own := t.incarnation.Load()
	if _, err := t.checkIdentity(readIdentityHeader(stream.Context()), own.id, false); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return handler(service, incarnationStream{stream, own})
}

// GetStreamSender returns the node that opened stream.
func GetStreamSender(stream grpc.ServerStream) NodeID {
	caller, _ := decodeIdentity(readIdentityHeader(stream.Context())) // interceptStream has verified it.
	return caller.sender
}
