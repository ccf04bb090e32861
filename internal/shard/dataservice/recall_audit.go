package dataservice

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// searchTimePerAuditTime keeps the audits within 2% of the time that searches spend in the index.
const searchTimePerAuditTime = 50

// auditBudget selects the searches to audit. The choice does not depend on a search's own duration, so that slow
// ones are not overrepresented.
type auditBudget struct {
	mutex sync.Mutex
	// credit is negative while searches have yet to pay for the last audit.
	credit    time.Duration
	isRunning bool
}

// recordSearch reports whether to audit the search. finishAudit must then follow.
func (b *auditBudget) recordSearch(duration time.Duration) (shouldAudit bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	shouldAudit = b.credit > 0 && !b.isRunning
	b.credit, b.isRunning = b.credit+duration/searchTimePerAuditTime, b.isRunning || shouldAudit
	return shouldAudit
}

func (b *auditBudget) finishAudit(duration time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.credit, b.isRunning = b.credit-duration, false
}

// auditSearchIfDue starts vectorindex.Index.AuditSearch for some of the searches, each of which took duration.
func (s *Service) auditSearchIfDue(request *peerpb.SearchRequest, search *index.SearchRequest, duration time.Duration) {
	if !search.IsAuditable() || !s.audits.recordSearch(duration) {
		return
	}
	scope, partID, audited := proto.CloneOf(request.GetScope()), record.PartID(request.GetEmbeddingPart()), *search
	audited.Embedding = slices.Clone(search.Embedding) // It aliases the request's frame.
	s.tasks.Start(func(ctx context.Context) {
		var busyDuration time.Duration
		// An audit that is refused, or whose shards have moved, only leaves the sample smaller.
		_, _ = s.scanIndex(ctx, scope, false, nil, func(current *index.Index, scope index.Scope) error {
			start := time.Now()
			defer func() { busyDuration += time.Since(start) }()
			audited.Scope = scope
			return s.useEmbedding(current, partID, func(vectors *vectorindex.Index) error {
				return vectors.AuditSearch(ctx, audited)
			})
		})
		s.audits.finishAudit(busyDuration)
	})
}

// findLowestRecall returns nil if no embedding has a recall yet.
func findLowestRecall(statsByName map[string]vectorindex.RecallStats) (lowest *float64) {
	for _, stats := range statsByName {
		if stats.HasRecall && (lowest == nil || stats.Recall < *lowest) {
			lowest = &stats.Recall
		}
	}
	return lowest
}
