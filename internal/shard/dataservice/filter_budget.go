package dataservice

import (
	"context"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	// filterBudgetDivisor sizes Service.filters as a fraction of the memory limit.
	filterBudgetDivisor = 100
	// Up to unchargedFilterBytes of decoded values, the slots of scanQueue are a sufficient bound.
	// That includes a list of 1,000 ids, which therefore never waits behind a large filter.
	unchargedFilterBytes = 384 << 10
)

// reserveFilter waits for the memory to decode the filters in encodings, or returns an Overloaded error.
func (s *Service) reserveFilter(ctx context.Context, encodings ...[]byte) (release func(), err error) {
	var size int64
	for _, encoded := range encodings {
		size = min(size+record.EstimateDecodedFilterBytes(encoded), record.MaxDecodedFilterBytes)
	}
	if size <= unchargedFilterBytes {
		return func() {}, nil
	}
	if err := s.filters.Reserve(ctx, size, scanQueueTimeout); err != nil {
		return nil, apierror.NewOverloaded(overloadRetryDelay, "%v", err)
	}
	return func() { s.filters.Release(size) }, nil
}
