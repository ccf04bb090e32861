package coordinator

import (
	"context"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/index/textindex/textschema"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	snapshotOpenTimeout = 20 * time.Second
	snapshotPageTimeout = 5 * time.Second
	// snapshotPageMemory holds a page as a peer's response and as public records.
	snapshotPageMemory = 3*peerpb.SnapshotPageBytes + record.MaxBatchSize*recordOverheadBytes
)

// checkRecordFormat refuses a backup by a client that does not know everything in state that a backup holds.
func checkRecordFormat(message *lagboundv1.ReadBackupRequest, state *metadata.State) error {
	var subject string
	switch schema := state.Schema; {
	case message.RecordFormat >= lagboundv1.RecordFormat:
		return nil
	case schema.HasLogicalTypes() || !schema.HasOnlyFixedEmbedding():
		subject = "field types or embeddings"
	case textschema.DescribeSettings(schema) != nil:
		subject = "text settings"
	case state.Expiry.Suspended:
		subject = "a suspension of its expiry schedule"
	default:
		return nil
	}
	return apierror.New(apierror.InvalidArgument, "record_format is %d, expected %d, because the cluster has %s "+
		"that a client before release 0.6.0 may drop from a backup; upgrade the client",
		message.RecordFormat, lagboundv1.RecordFormat, subject,
	).WithReason(lagboundv1.ErrorReason_ERROR_REASON_RECORD_FORMAT_REQUIRED)
}

// ReadBackup opens a snapshot of one shard, or returns the next page of one.
func (c *Coordinator) ReadBackup(
	ctx context.Context, message *lagboundv1.ReadBackupRequest,
) (*lagboundv1.ReadBackupResponse, error) {
	table, err := c.getTable()
	if err != nil {
		return nil, err
	}
	// A backup of a partly restored cluster would look complete.
	if err := table.State.CheckReadable(); err != nil {
		return nil, err
	}
	state := c.cluster.GetState()
	schema := state.Schema
	if err := checkRecordFormat(message, state); err != nil {
		return nil, err
	}
	clusterID := table.State.ClusterID
	var cursor request.BackupCursor
	response := &lagboundv1.ReadBackupResponse{Embeddings: metadata.DescribeBackupEmbeddings(schema)}
	isDone := false
	if message.Cursor == "" {
		cursor, err = c.openSnapshot(ctx, table.FindShard(message.FirstHash), message.FirstHash,
			message.RecordFormat < lagboundv1.RecordFormat)
	} else if cursor, err = request.ParseBackupCursor(clusterID, message.Cursor); err == nil {
		response.Records, isDone, err = c.readSnapshotPage(ctx, schema, &cursor)
	}
	if err != nil {
		return nil, err
	}
	response.LastHash, response.MaxVersion = cursor.LastHash, cursor.MaxVersion
	if !isDone {
		response.NextCursor = cursor.Encode(clusterID)
	}
	return response, nil
}

func (c *Coordinator) openSnapshot(
	ctx context.Context, shard *routing.Shard, firstHash uint64, refusesSourceVersions bool,
) (cursor request.BackupCursor, err error) {
	ctx, stop, err := c.router.GuardIsolation(ctx)
	if err != nil {
		return cursor, err
	}
	defer stop()
	message := &peerpb.OpenSnapshotRequest{Range: peerpb.NewRange(record.Range{First: firstHash, Last: shard.Range.Last})}
	message.RefusesSourceVersions = refusesSourceVersions
	failures := c.router.CallAnyReplica(ctx, shard, snapshotOpenTimeout,
		func(ctx context.Context, node transport.NodeID) (*peerpb.Refusal, error) {
			response, err := peerpb.NewBackupClient(c.router.GetConnection(node)).OpenSnapshot(ctx, message)
			cursor = request.BackupCursor{
				Node: uint64(node), LeaseID: response.GetLeaseId(), LastHash: response.GetRange().GetLast(),
				MaxVersion: response.GetMaxVersion(),
			}
			return response.GetRefusal(), err
		})
	for _, failure := range failures {
		if failure.Reason == lagboundv1.ErrorReason_ERROR_REASON_RECORD_FORMAT_REQUIRED {
			return cursor, failure
		}
	}
	if failures != nil {
		return cursor, routing.NewShardError(shard.ID, routing.AddIsolationCause(ctx, failures[0]))
	}
	return cursor, nil
}

// readSnapshotPage advances cursor past the page that it returns.
func (c *Coordinator) readSnapshotPage(
	ctx context.Context, schema *record.Schema, cursor *request.BackupCursor,
) (records []*lagboundv1.Record, isDone bool, err error) {
	isDone, err = c.visitSnapshotPage(ctx, cursor, func(base record.Record, stored *peerpb.StoredRecord) error {
		message, err := request.NewRecordMessage(schema, base, stored.Embedding)
		if err == nil {
			message.Deleted, records = stored.Deleted, append(records, message)
		}
		return err
	})
	return records, isDone, err
}

// visitSnapshotPage calls visit for each record and delete marker of the next page, and advances cursor past it.
func (c *Coordinator) visitSnapshotPage(
	ctx context.Context, cursor *request.BackupCursor, visit func(record.Record, *peerpb.StoredRecord) error,
) (isDone bool, err error) {
	memory := reservation{budget: c.budget}
	defer memory.release()
	if err := memory.reserveHeadroom(snapshotPageMemory); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, snapshotPageTimeout)
	defer cancel()
	client := peerpb.NewBackupClient(c.router.GetConnection(transport.NodeID(cursor.Node)))
	page, err := client.ReadSnapshot(ctx, &peerpb.ReadSnapshotRequest{LeaseId: cursor.LeaseID, AfterKey: cursor.After[:]})
	if err != nil {
		cause := apierror.From(err, apierror.Unavailable)
		if cause.Code == apierror.Unavailable {
			// No other replica has this snapshot, so the caller must open another.
			cause = apierror.New(apierror.NotFound, "the snapshot on node %s is unreadable: %s",
				c.router.GetTable().GetNodeName(transport.NodeID(cursor.Node)), cause.Message)
		}
		return false, cause
	}
	for i, stored := range page.Records {
		base, err := decodeStoredRecord(stored)
		if err != nil {
			return false, err
		}
		if err := visit(base, stored); err != nil {
			return false, err
		}
		if i == len(page.Records)-1 {
			cursor.After = record.NewKey(string(base.ID))
		}
	}
	return page.Done, nil
}
