package client

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

// ReadBackup acts as a node that reaches no other node's snapshots.
func (n *fakeNode) ReadBackup(
	_ context.Context, request *lagboundv1.ReadBackupRequest,
) (*lagboundv1.ReadBackupResponse, error) {
	if request.Cursor == "" {
		return &lagboundv1.ReadBackupResponse{NextCursor: n.address + "/"}, nil
	}
	if !strings.HasPrefix(request.Cursor, n.address+"/") {
		return nil, apierror.New(apierror.NotFound, "the snapshot's node is unreachable")
	}
	return &lagboundv1.ReadBackupResponse{NextCursor: request.Cursor + "+"}, nil
}

func TestPagesOfASnapshotUseTheEndpointThatOpenedIt(t *testing.T) {
	first, second := (&fakeNode{}).start(t), (&fakeNode{}).start(t)
	client := newTestClient(t, Config{}, first.address, second.address)
	cursors := make([]string, 3)
	for range 4 {
		for i, cursor := range cursors {
			page, err := client.ReadBackup(t.Context(), &lagboundv1.ReadBackupRequest{Cursor: cursor})
			require.NoError(t, err)
			cursors[i] = page.NextCursor
		}
	}
	require.NotEqual(t, cursors[0], cursors[1], "snapshots are spread over the endpoints")
}
