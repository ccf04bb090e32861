package transport

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lagbound/lagbound/internal/base/version"
)

// handshakeVersion replaces protocolVersion in the identity that opens a Stream. It tells the recipient that
// the caller has at least version.Current. Earlier releases refuse it, and send protocolVersion themselves.
const handshakeVersion = 2

// AllowPreviousRelease sets whether new streams may connect this node with an earlier release. At first they may.
func (t *Transport) AllowPreviousRelease(isAllowed bool) { t.refusesPreviousRelease.Store(!isAllowed) }

// dialStream opens a Stream with the newest handshake that the recipient accepts.
func (t *Transport) dialStream(ctx context.Context, address, header, name string) (*Stream, error) {
	stream, err := t.dialWithHeader(ctx, address, string(rune(handshakeVersion))+header[1:], name)
	if status.Code(err) == codes.FailedPrecondition && !t.refusesPreviousRelease.Load() {
		return t.dialWithHeader(ctx, address, header, name)
	}
	return stream, err
}

// checkHandshake is checkIdentity for the header that opens a Stream.
func (t *Transport) checkHandshake(header string, clusterID uint64, allowsAnonymous bool) (NodeID, error) {
	if header == "" || header[0] != protocolVersion || !t.refusesPreviousRelease.Load() {
		return t.checkIdentity(header, clusterID, allowsAnonymous)
	}
	// A caller of this release gets here after another refusal, which is the one to report.
	if _, err := t.checkIdentity(header[:min(len(header), identityFixedBytes)], clusterID, allowsAnonymous); err != nil {
		return 0, err
	}
	return 0, fmt.Errorf("%s runs release %s, and its cluster allows no earlier one beside it; upgrade the caller",
		t.config.AdvertiseAddress, version.Current.GetRelease())
}
