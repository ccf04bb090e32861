package transport

import (
	"context"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// handshakeVersion replaces protocolVersion in the identity that opens a Stream. It tells the recipient that the caller
// has at least version.Current. The previous release refuses it, and sends previousHandshakeVersion.
// The releases before that one send protocolVersion.
const handshakeVersion, previousHandshakeVersion = 3, 2

// AllowPreviousRelease sets whether new streams may connect this node with the previous release. At first they may.
func (t *Transport) AllowPreviousRelease(isAllowed bool) { t.refusesPreviousRelease.Store(!isAllowed) }

// Caller is what the handshake of a Stream says about the node that opens it. IncarnationID and Address may be absent.
type Caller struct {
	Node          NodeID
	IncarnationID uint64
	Address       string
}

// WatchPreviousReleaseRefusals makes the transport call report, which must not block, for each Stream with the
// handshake of releases up to 0.5.0, which it refuses. report returns whether it needs the address that the caller omitted.
func (t *Transport) WatchPreviousReleaseRefusals(report func(Caller) (needsAddress bool)) {
	t.onPreviousReleaseRefusal.Store(&report)
}

func (t *Transport) reportRefusal(header string) (needsAddress bool) {
	caller, err := decodeIdentity(header)
	report := t.onPreviousReleaseRefusal.Load()
	return report != nil && err == nil && header[0] == protocolVersion &&
		(*report)(Caller{Node: caller.sender, IncarnationID: caller.clusterID, Address: caller.senderAddress})
}

// serveUntilIdentified answers anonymous calls with an empty message, and invokes no handler. Release 0.5.0's
// discovery takes that for a node without a cluster, and calls again with its own address, which is reported.
func (t *Transport) serveUntilIdentified(_ context.Context, _ NodeID, stream *Stream) error {
	server := &callServer{transport: t, stream: stream}
	for {
		id, size, err := stream.readCallID()
		if err != nil || size == 0 || size > maxHelloBytes {
			return err
		}
		var header string
		if err := stream.readBody(size, func(request []byte) error {
			decoder := wire.NewDecoder(request)
			_, _, _ = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadBytes() // The timeout, relay and method.
			header = string(decoder.ReadBytes())
			return decoder.Err()
		}); err != nil || !t.reportRefusal(header) {
			return err
		}
		server.sendResponse(id, new(encodedMessage), nil)
		stream.WaitUntilDrained()
	}
}

// GetPreviousReleaseConnection is GetForeignConnection for anonymous calls
// with the handshake of releases up to 0.5.0.
func (t *Transport) GetPreviousReleaseConnection(address string) grpc.ClientConnInterface {
	return &client{transport: t, address: address, header: identity{sender: t.config.NodeID}.encode(), dial: t.dialWithHeader}
}

// streamDialer opens the Stream name at address, with header as the caller's identity.
type streamDialer func(ctx context.Context, address, header, name string) (*Stream, error)

// allowsPreviousHandshake is always true for an anonymous caller. It takes part in no group, and its calls
// are how the lost nodes of the previous release learn of a recovery.
func (t *Transport) allowsPreviousHandshake(header string) bool {
	caller, err := decodeIdentity(header)
	return !t.refusesPreviousRelease.Load() || err == nil && caller.clusterID == 0
}

// dialStream opens a Stream with the newest handshake that the recipient accepts.
func (t *Transport) dialStream(ctx context.Context, address, header, name string) (*Stream, error) {
	stream, err := t.dialWithHeader(ctx, address, string(rune(handshakeVersion))+header[1:], name)
	if status.Code(err) == codes.FailedPrecondition && t.allowsPreviousHandshake(header) {
		return t.dialWithHeader(ctx, address, string(rune(previousHandshakeVersion))+header[1:], name)
	}
	return stream, err
}

// checkHandshake is checkIdentity for the header that opens a Stream.
func (t *Transport) checkHandshake(header string, clusterID uint64, allowsAnonymous bool) (NodeID, error) {
	if header == "" || header[0] >= handshakeVersion ||
		header[0] == previousHandshakeVersion && t.allowsPreviousHandshake(header) {
		return t.checkIdentity(header, clusterID, allowsAnonymous)
	}
	// A caller of this release gets here after another refusal, which is the one to report.
	if _, err := t.checkIdentity(header[:min(len(header), identityFixedBytes)], clusterID, allowsAnonymous); err != nil {
		return 0, err
	}
	return 0, fmt.Errorf("%s runs release %s, and its cluster allows no earlier one beside it; upgrade the caller",
		t.config.AdvertiseAddress, version.Current.GetRelease())
}
