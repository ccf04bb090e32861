package coordinator

import (
	"cmp"
	"context"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/coordinator/spill"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	// recordOverheadBytes estimates the messages and the field map of one record.
	recordOverheadBytes = 768
	// A request that holds more than 1/spillDivisor of the budget spills its further
	// records, if it has a spill.File.
	spillDivisor = 8
)

// heldRecord is a record of a response. Exactly one of stored and placeholder is set.
type heldRecord struct {
	stored *peerpb.StoredRecord
	// placeholder stands for a record in the request's spill.File.
	placeholder *lagboundv1.Record
	// listBytes is the overhead of the lists and embeddings in stored, and fieldBytes the remaining overhead of its fields.
	listBytes, fieldBytes int32
}

func (h heldRecord) measure() int {
	return recordOverheadBytes + int(h.listBytes+h.fieldBytes) + len(h.stored.GetRecord()) + len(h.stored.GetEmbedding())
}

// holdRecord charges stored, which decodes to base, to the request. A record that cannot be spilled
// stays in memory. Beyond half of the request's limit, it is read again when the response is sent.
func (s *session) holdRecord(ctx context.Context, base record.Record, stored *peerpb.StoredRecord) (heldRecord, error) {
	if s.projection != nil {
		base = s.projection.ProjectRecord(base)
		stored = &peerpb.StoredRecord{Record: base.Append(nil), Embedding: stored.Embedding}
	}
	held := heldRecord{
		stored: stored, listBytes: int32(base.Fields.MeasureListOverhead() + base.Parts.MeasureEmbeddingOverhead()),
	}
	if request.AcceptsEncodedRecords(ctx) {
		held.fieldBytes = int32(base.MeasureNames(s.schema))
	} else {
		held.fieldBytes = int32(base.MeasureMessageOverhead()) - held.listBytes
	}
	var spillError error
	if s.memory.usedBytes > s.memory.budget.Limit()/spillDivisor {
		if file := spill.GetFile(ctx); file != nil {
			message, err := request.NewRecordMessage(s.schema, base, stored.Embedding)
			if err != nil {
				return held, err
			}
			s.projection.MarkMessage(message)
			held.placeholder, spillError = file.Store(message)
			if spillError != nil && s.memory.usedBytes > s.memory.getLimit()/2 {
				withEmbedding := len(stored.Embedding) > 0 || len(message.Embeddings) > 0
				held.placeholder, spillError = file.Defer(message, s.newRereader(record.NewKey(message.Id), withEmbedding))
			}
			if spillError == nil {
				held.stored, held.listBytes, held.fieldBytes = nil, 0, 0
			}
		}
	}
	// Fields take the budget from concurrent requests, but never make a response too large.
	s.memory.exemptBytes += int64(held.fieldBytes)
	if err := s.memory.charge(held.measure()); err != nil {
		return held, cmp.Or(spillError, err)
	}
	return held, nil
}

// newRereader returns a reader of the message of key, which works after the session has ended.
func (s *session) newRereader(key record.Key, withEmbedding bool) spill.Reader {
	return func(ctx context.Context) (message *lagboundv1.Record, err error) {
		reader, err := s.coordinator.startSession()
		if err != nil {
			return nil, err
		}
		defer reader.memory.release()
		reader.projection = s.projection
		read := baseRead{keys: []record.Key{key}, withEmbedding: withEmbedding}
		err = reader.readRecords(ctx, read, func(_ int, base record.Record, stored *peerpb.StoredRecord) error {
			held, err := reader.holdRecord(ctx, base, stored)
			if err == nil {
				message, err = reader.convertRecord(held, request.NewRecordMessage)
			}
			return err
		})
		return message, err
	}
}

// releaseRecord reverses the charge of holdRecord.
func (s *session) releaseRecord(held heldRecord) {
	s.memory.exemptBytes -= int64(held.fieldBytes)
	s.memory.uncharge(held.measure())
}

// convertRecord returns the message or the placeholder of held. It decodes the record again,
// because a hit that kept the decoded form would be more than twice as large.
func (s *session) convertRecord(held heldRecord, convert request.RecordConverter) (*lagboundv1.Record, error) {
	if held.placeholder != nil {
		return held.placeholder, nil
	}
	base, err := decodeStoredRecord(held.stored)
	if err != nil {
		return nil, err
	}
	message, err := convert(s.schema, base, held.stored.Embedding)
	if err == nil {
		s.projection.MarkMessage(message)
	}
	return message, err
}
