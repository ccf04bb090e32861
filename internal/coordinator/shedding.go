package coordinator

import (
	"slices"
	"strings"
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

var errShed = apierror.NewOverloaded(admission.ShedRetryDelay,
	"shard leaders are refusing most of this node's writes to hold the lag bound")

// AdmitWrite returns an Overloaded error for a write that a leader would probably refuse.
// The HTTP and gRPC servers call it before they read the request's body.
func (c *Coordinator) AdmitWrite() error {
	if !c.shedder.Admit(time.Now()) {
		return errShed
	}
	return nil
}

func (c *Coordinator) recordAdmission(operations []operation) {
	acceptedCount := 0
	for i := range operations {
		if err := operations[i].err; err == nil || err.Code != apierror.Overloaded {
			acceptedCount++
		}
	}
	if len(operations) > 0 {
		c.shedder.Record(time.Now(), float64(acceptedCount)/float64(len(operations)))
	}
}

var errQueryShed = apierror.NewOverloaded(admission.ShedRetryDelay,
	"index queries arrive faster than the replicas of some shard serve them")

// recordAdmission takes the ranges that made an index query fail, if any. Other refusals than those of
// a saturated replica may concern only this query, as does a long scan among plain queries.
func (l *fanOutLimiter) recordAdmission(failures []routing.Failure, lackedMemory bool) {
	acceptedShare := 1.0
	if slices.ContainsFunc(failures, func(failure routing.Failure) bool {
		return failure.Error.Code == apierror.Overloaded && (strings.Contains(failure.Error.Message, peerpb.ScanQueueName) ||
			l.class != admission.PlainQueries && strings.Contains(failure.Error.Message, peerpb.LongScanQueueName))
	}) {
		acceptedShare = 0
	}
	if l.class == admission.LargeQueries && (acceptedShare == 0 || lackedMemory) {
		l.throttleEnd.Store(new(time.Now().Add(throttleDuration)))
	}
	l.shedder.Record(time.Now(), acceptedShare)
}
