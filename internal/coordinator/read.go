package coordinator

import (
	"context"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// readMessages returns the record of each key, or nil.
func (s *session) readMessages(
	ctx context.Context, keys []record.Key, withEmbedding bool, convert request.RecordConverter,
) ([]*lagboundv1.Record, error) {
	wait := s.startKeyWait(keys)
	defer wait.end()
	if err := s.checkFailures(wait.listFailures(allRanges)); err != nil {
		return nil, err
	}
	messages := make([]*lagboundv1.Record, len(keys))
	err := s.readRecords(routing.WithWaiter(ctx, wait), baseRead{keys: keys, withEmbedding: withEmbedding},
		func(index int, base record.Record, stored *peerpb.StoredRecord) error {
			held, err := s.holdRecord(ctx, base, stored)
			if err != nil {
				return err
			}
			if messages[index] = held.placeholder; held.placeholder == nil {
				messages[index], err = convert(s.schema, base, stored.Embedding)
			}
			return err
		})
	return messages, err
}

// getRecord returns the record called id with its embedding. parameter names id in errors.
func (s *session) getRecord(ctx context.Context, parameter, id string) (*lagboundv1.Record, error) {
	if err := request.ValidateID(parameter, id); err != nil {
		return nil, err
	}
	messages, err := s.readMessages(ctx, []record.Key{record.NewKey(id)}, true, request.NewRecordMessage)
	if err != nil {
		return nil, err
	}
	if messages[0] == nil {
		return nil, apierror.New(apierror.NotFound, "%s %q names no record", parameter, id)
	}
	return messages[0], nil
}

// Get reads one record, linearizably.
func (c *Coordinator) Get(ctx context.Context, message *lagboundv1.GetRequest) (*lagboundv1.GetResponse, error) {
	session, err := c.startSession()
	if err != nil {
		return nil, err
	}
	defer session.memory.release()
	found, err := session.getRecord(ctx, "id", message.Id)
	if err != nil {
		return nil, err
	}
	return &lagboundv1.GetResponse{Record: found}, nil
}

// Read reads several records, each linearizably.
func (c *Coordinator) Read(ctx context.Context, message *lagboundv1.ReadRequest) (*lagboundv1.ReadResponse, error) {
	session, err := c.startSession()
	if err != nil {
		return nil, err
	}
	defer session.memory.release()
	keys, err := request.ParseIDs(message.Ids)
	if err != nil {
		return nil, err
	}
	records, err := session.readMessages(ctx, keys, message.WithEmbedding, request.GetRecordConverter(ctx))
	if err != nil {
		return nil, err
	}
	results := make([]lagboundv1.ReadResult, len(records))
	response := &lagboundv1.ReadResponse{Records: make([]*lagboundv1.ReadResult, len(records))}
	for i, found := range records {
		results[i].Record = found
		response.Records[i] = &results[i]
	}
	return response, nil
}
