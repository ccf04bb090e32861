package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// fieldScanTimeout bounds a read of all of a node's records, if the request has no earlier deadline.
const fieldScanTimeout = 6 * time.Hour

const recoveredFieldPrefix, recoveredEmbeddingPrefix = "recovered_field_", "recovered_embedding_"

// listRecoveredNames answers the repeat of a recovery, whose first response may have been lost.
func listRecoveredNames(schema *record.Schema) (fields, embeddings []string) {
	for _, field := range schema.Fields {
		if strings.HasPrefix(field.Name, recoveredFieldPrefix) && schema.Dropped.Contains(field.ID) {
			fields = append(fields, field.Name)
		}
	}
	for _, embedding := range schema.Embeddings {
		if strings.HasPrefix(embedding.Name, recoveredEmbeddingPrefix) {
			embeddings = append(embeddings, embedding.Name)
		}
	}
	return fields, embeddings
}

// collectFieldTypes returns the record.FieldType of each record.FieldID in the survivors' logs and records.
// The logs were inspected first, so an entry that is applied meanwhile is not missed. It also returns the shards'
// sets of dropped embeddings.
func (r *recovery) collectFieldTypes(
	ctx context.Context,
) (types map[uint32]uint32, drops []record.DroppedEmbeddings, err error) {
	listFields := func(ctx context.Context, node transport.NodeID) (*peerpb.ListStoredFieldsResponse, error) {
		client := peerpb.NewBackfillClient(r.recoverer.config.Transport.GetConnection(node))
		return client.ListStoredFields(ctx, &peerpb.ListStoredFieldsRequest{})
	}
	responses, err := concurrent.CallInParallel(ctx, fieldScanTimeout, r.survivors, listFields)
	types = map[uint32]uint32{}
	for _, node := range r.survivors {
		record.MergeTypes(types, r.inspections[node].GetLoggedFieldTypes())
		record.MergeTypes(types, responses[node].GetFieldTypes())
		for _, encoded := range responses[node].GetDroppedEmbeddings() {
			decoder := wire.NewDecoder(encoded)
			drops = append(drops, record.ReadDroppedEmbeddings(&decoder))
			err = cmp.Or(err, decoder.Finish())
		}
	}
	return types, drops, err
}

// declareLostFields declares, without an index, every field ID in types that schema lacks, and returns
// the names. Their values stay readable, and no later field takes such an ID.
func declareLostFields(schema *record.Schema, types map[uint32]uint32) (names []string, err error) {
	fieldCount := 0
	for id := range types {
		if id < record.MaxFieldCount {
			fieldCount = max(fieldCount, int(id)+1)
		}
	}
	for id := len(schema.Fields); id < fieldCount; id++ {
		name := fmt.Sprint(recoveredFieldPrefix, id)
		for slices.ContainsFunc(schema.Fields, func(field record.Field) bool { return field.Name == name }) {
			name += "_"
		}
		if err := schema.AddField(name, record.GetCollectedTypeName(types[uint32(id)])); err != nil {
			return nil, err
		}
		schema.Dropped |= record.NewFieldSet(record.FieldID(id))
		schema.Version++
		names = append(names, name)
	}
	return names, nil
}
