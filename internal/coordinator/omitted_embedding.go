package coordinator

import (
	"context"
	"maps"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

var errOmittedEmbedding = apierror.New(apierror.InvalidArgument,
	"the put has if_version and no embedding, so it would erase the stored one, which reads omit by default: "+
		"read with with_embedding, or use a patch, which keeps the embedding unless it clears it")

// conditionalPut is a put without an embedding that replaces one version of a record.
type conditionalPut struct {
	operation *operation
	key       record.Key
	ifVersion uint64
}

// failOmittedEmbeddings ends the conditional puts that would remove an embedding without clear_embedding.
// The check does not race with other writes, because a put applies only to the version that was checked.
func (c *Coordinator) failOmittedEmbeddings(ctx context.Context, messages []*lagboundv1.Operation, operations []operation) {
	table, putsByShard := c.router.GetTable(), map[int][]conditionalPut(nil)
	for i, message := range messages {
		if operations[i].err == nil && message.Op == lagboundv1.OperationKind_OPERATION_KIND_PUT &&
			message.GetIfVersion() > 0 && len(message.Embedding) == 0 && !message.ClearEmbedding {
			if putsByShard == nil {
				putsByShard = map[int][]conditionalPut{}
			}
			shardIndex := table.FindIndex(operations[i].hash)
			put := conditionalPut{&operations[i], record.NewKey(message.Id), message.GetIfVersion()}
			putsByShard[shardIndex] = append(putsByShard[shardIndex], put)
		}
	}
	if putsByShard == nil {
		return
	}
	groups := slices.Collect(maps.Values(putsByShard))
	concurrent.RunParallel(len(groups), func(i int) {
		if err := c.checkConditionalPuts(ctx, groups[i]); err != nil {
			for _, put := range groups[i] {
				put.operation.fail(apierror.From(err, apierror.Unavailable))
			}
		}
	})
}

// checkConditionalPuts takes the puts of one shard, so that an unavailable shard fails only its own.
func (c *Coordinator) checkConditionalPuts(ctx context.Context, puts []conditionalPut) error {
	session, err := c.startSession()
	if err != nil {
		return err
	}
	defer session.memory.release()
	keys := make([]record.Key, len(puts))
	for i, put := range puts {
		keys[i] = put.key
	}
	return session.readRecords(ctx, baseRead{keys: keys}, func(i int, base record.Record, _ *peerpb.StoredRecord) error {
		if base.HasEmbedding && base.Version == puts[i].ifVersion {
			puts[i].operation.fail(errOmittedEmbedding)
		}
		return nil
	})
}
