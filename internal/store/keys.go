package store

import (
	"encoding/binary"
	"math"

	"github.com/lagbound/lagbound/internal/record"
)

// The first byte of a Pebble key selects its table. Integers are big-endian.
const (
	// changeTable maps shard ID and last sequence to a chunk of changes.
	changeTable = 'c'
	// embeddingTable maps a record.Key to a record.Embedding.
	embeddingTable = 'e'
	// formatTable has one key, whose value is formatVersion.
	formatTable = 'f'
	// resultTable maps a generation and an idempotency key to saved results.
	resultTable = 'i'
	// payloadTable maps a record.Key to a payload above MaxInlinePayloadBytes.
	payloadTable = 'p'
	// recordTable maps a record.Key to a record.Record.
	recordTable = 'r'
	// stateTable maps a shard ID to a ShardState.
	stateTable = 's'
)

// span is the interval of Pebble keys from start up to, but excluding, end.
type span struct{ start, end []byte }

func newKey(table byte, parts ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(parts)+record.KeySize), table)
	for _, part := range parts {
		key = binary.BigEndian.AppendUint64(key, part)
	}
	return key
}

func appendRecordKey(buffer []byte, table byte, key record.Key) []byte {
	return append(append(buffer, table), key[:]...)
}

func newResultKey(generation Generation, key record.Key) []byte {
	return append(newKey(resultTable, generation.ShardID, generation.Number), key[:]...)
}

func newTableSpan(table byte) span { return span{[]byte{table}, []byte{table + 1}} }

func newRangeSpan(table byte, keyRange record.Range) span {
	if keyRange.Last == math.MaxUint64 {
		return span{newKey(table, keyRange.First), []byte{table + 1}}
	}
	return span{newKey(table, keyRange.First), newKey(table, keyRange.Last+1)}
}

// listRecordSpans returns the spans of all parts of the records in keyRange.
func listRecordSpans(keyRange record.Range) []span {
	return []span{newRangeSpan(embeddingTable, keyRange), newRangeSpan(payloadTable, keyRange), newRangeSpan(recordTable, keyRange)}
}

func newGenerationSpan(generation Generation) span {
	return span{
		newKey(resultTable, generation.ShardID, generation.Number),
		newKey(resultTable, generation.ShardID, generation.Number+1),
	}
}
