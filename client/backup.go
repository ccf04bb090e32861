package client

import (
	"cmp"
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// repeatablePolicy is for mutations that have the same effect when repeated.
var repeatablePolicy = callPolicy{isLongRunning: true, kind: mutationCall}

// ReadBackup opens a snapshot of one shard, or returns the next page of one. It
// fails with NotFound if the snapshot is lost, and the caller then starts that
// key range again.
func (c *Client) ReadBackup(
	ctx context.Context, request *lagboundv1.ReadBackupRequest,
) (*lagboundv1.ReadBackupResponse, error) {
	// Another endpoint may be cut off from the snapshot's node, and would report the snapshot as lost.
	policy := callPolicy{isLongRunning: true}
	policy.findEndpoint = func(*router) *endpoint { return c.backupEndpoints.findEndpoint(request.GetCursor()) }
	declared := &lagboundv1.ReadBackupRequest{}
	proto.Merge(declared, request)
	declared.RecordFormat = lagboundv1.RecordFormat
	response, target, err := callEndpoints(ctx, c, policy, lagboundv1.LagboundClient.ReadBackup, declared)
	if err == nil {
		c.backupEndpoints.addCursor(response.GetNextCursor(), target)
	}
	return response, err
}

// maxCursorCount is the size of one generation of cursorEndpoints.
const maxCursorCount = 4096

// cursorEndpoints holds the endpoint that returned each recent cursor.
type cursorEndpoints struct {
	mutex             sync.Mutex
	current, previous map[string]*endpoint
}

func (c *cursorEndpoints) addCursor(cursor string, target *endpoint) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || len(c.current) == maxCursorCount {
		c.current, c.previous = map[string]*endpoint{}, c.current
	}
	c.current[cursor] = target
}

// findEndpoint returns nil if cursor is empty or unknown.
func (c *cursorEndpoints) findEndpoint(cursor string) *endpoint {
	if cursor == "" {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cmp.Or(c.current[cursor], c.previous[cursor])
}

// BeginRestore reserves an empty cluster for one backup.
func (c *Client) BeginRestore(
	ctx context.Context, request *lagboundv1.BeginRestoreRequest,
) (*lagboundv1.BeginRestoreResponse, error) {
	return call(ctx, c, repeatablePolicy, lagboundv1.LagboundClient.BeginRestore, request)
}

// RestoreRecords creates those of the records that are absent, with their versions.
// A version that is not above all those that the cluster gave out before the restore is raised.
func (c *Client) RestoreRecords(
	ctx context.Context, request *lagboundv1.RestoreRecordsRequest,
) (*lagboundv1.RestoreRecordsResponse, error) {
	return call(ctx, c, repeatablePolicy, lagboundv1.LagboundClient.RestoreRecords, request)
}

// FinishRestore compares the record count, and opens the cluster for reads and writes.
func (c *Client) FinishRestore(
	ctx context.Context, request *lagboundv1.FinishRestoreRequest,
) (*lagboundv1.FinishRestoreResponse, error) {
	return call(ctx, c, repeatablePolicy, lagboundv1.LagboundClient.FinishRestore, request)
}

// AbortRestore deletes the records of an unfinished restore, and opens the empty cluster.
func (c *Client) AbortRestore(
	ctx context.Context, request *lagboundv1.AbortRestoreRequest,
) (*lagboundv1.AbortRestoreResponse, error) {
	return call(ctx, c, repeatablePolicy, lagboundv1.LagboundClient.AbortRestore, request)
}
