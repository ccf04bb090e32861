package coordinator

import (
	"context"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// conditionalPut is a put without an embedding that replaces one version of a record.
type conditionalPut struct {
	operation *operation
	key       record.Key
	ifVersion uint64
}

// failOmittedEmbeddings ends the conditional puts that would remove an embedding without clear_embedding.
// It replaces Operation.ProtectEmbedding until version.RecordFormat is active.
// The check does not race with other writes, because a put applies only to the version that was checked.
func (c *Coordinator) failOmittedEmbeddings(ctx context.Context, messages []*lagboundv1.Operation, operations []operation) {
	var puts []conditionalPut
	for i, message := range messages {
		if operations[i].err == nil && message.GetIfVersion() > 0 && request.OmitsEmbedding(message) {
			puts = append(puts, conditionalPut{&operations[i], record.NewKey(message.Id), message.GetIfVersion()})
		}
	}
	for len(puts) > 0 {
		failures, err := c.checkConditionalPuts(ctx, puts)
		if err == nil {
			return
		}
		// An unreadable shard fails only its own puts, and the others are checked again.
		putCount, table := len(puts), c.router.GetTable()
		puts = slices.DeleteFunc(puts, func(put conditionalPut) bool {
			hash := put.operation.hash
			index := slices.IndexFunc(failures, func(failure routing.Failure) bool { return failure.Range.Contains(hash) })
			if index >= 0 {
				put.operation.fail(routing.NewShardError(table.FindShard(hash).ID, failures[index].Error))
			}
			return index >= 0
		})
		if len(puts) == putCount {
			for _, put := range puts {
				put.operation.fail(apierror.From(err, apierror.Unavailable))
			}
			return
		}
	}
}

// checkConditionalPuts uses one session, which bounds the memory for all shards. An error comes with the failed ranges.
func (c *Coordinator) checkConditionalPuts(ctx context.Context, puts []conditionalPut) ([]routing.Failure, error) {
	session, err := c.startSession()
	if err != nil {
		return nil, err
	}
	defer session.memory.release()
	keys := make([]record.Key, len(puts))
	for i, put := range puts {
		keys[i] = put.key
	}
	err = session.readRecords(ctx, baseRead{keys: keys}, func(i int, base record.Record, _ *peerpb.StoredRecord) error {
		if base.HasEmbedding && base.Version == puts[i].ifVersion {
			puts[i].operation.fail(statemachine.ErrOmittedEmbedding)
		}
		return nil
	})
	return session.failures, err
}
