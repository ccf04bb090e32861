package dataservice

import (
	"cmp"
	"context"
	"math"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/textindex/textcomponent"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// scanTerms is scanIndex for a read of the terms of one text component, to which no filter applies.
func (s *Service) scanTerms(
	ctx context.Context, request *peerpb.Scope, componentID uint32, read func(*textcomponent.Component, index.Scope) error,
) ([]*peerpb.Refusal, error) {
	unfiltered := &peerpb.Scope{Ranges: request.GetRanges(), MinWatermarks: request.GetMinWatermarks()}
	outcome, err := s.scanIndex(ctx, unfiltered, request.GetStrong(), nil, func(current *index.Index, scope index.Scope) error {
		return current.UseText(record.ComponentID(componentID), func(text *textcomponent.Component) error {
			return read(text, scope)
		})
	})
	return outcome.refusals, err
}

// ListCompletions implements peerpb.DataServer.
func (s *Service) ListCompletions(
	ctx context.Context, request *peerpb.ListCompletionsRequest,
) (_ *peerpb.ListCompletionsResponse, err error) {
	response, limit := &peerpb.ListCompletionsResponse{}, int(min(request.GetLimit(), peerpb.MaxCompletionCount))
	response.Refusals, err = s.scanTerms(ctx, request.GetScope(), request.GetComponentId(),
		func(text *textcomponent.Component, scope index.Scope) (err error) {
			response.Terms, err = text.ListCompletions(ctx, scope, request.GetPrefix(), limit)
			return err
		})
	if err != nil {
		return nil, err
	}
	return response, nil
}

// GetTermStatistics implements peerpb.DataServer.
func (s *Service) GetTermStatistics(
	ctx context.Context, request *peerpb.GetTermStatisticsRequest,
) (_ *peerpb.GetTermStatisticsResponse, err error) {
	response := &peerpb.GetTermStatisticsResponse{}
	response.Refusals, err = s.scanTerms(ctx, request.GetScope(), request.GetComponentId(),
		func(text *textcomponent.Component, scope index.Scope) error {
			changeCount, documentCount := text.GetChangeCount()
			response.ChangeCount, response.DocumentCount = changeCount, uint64(documentCount)
			if request.GetOnlyChangeCount() {
				return nil
			}
			if !scope.IsLong {
				return index.ErrRepeatAsLong
			}
			maxBytes := cmp.Or(int(request.GetMaxBytes()), math.MaxInt)
			statistics, isExact, err := text.BuildStatistics(ctx, scope, storedTexts{s.config.Store}, maxBytes)
			if err == nil {
				response.Statistics, response.IsExact = statistics.GetEncoding(), isExact
			}
			return err
		})
	if err != nil {
		return nil, err
	}
	return response, nil
}

// storedTexts is a textcomponent.RecordSource.
type storedTexts struct{ store *store.Store }

func isTextPart(id record.PartID) bool { return id == record.TextPart }

func (t storedTexts) ScanTexts(keyRange record.Range, visit func(part record.Fields) (bool, error)) error {
	return t.store.WithView(func(view *store.View) error {
		return view.ScanParts(keyRange, record.Key{}, isTextPart,
			func(_ record.Key, stored *record.Record, _ record.Embedding) (bool, error) {
				return visit(stored.Parts.GetText())
			})
	})
}

func (t storedTexts) ReadText(key record.Key) (text record.Fields, err error) {
	err = t.store.WithView(func(view *store.View) error {
		part, err := view.GetPart(key, record.TextPart)
		text = append(text, part...)
		return err
	})
	return text, err
}
