package backup

import (
	"context"
	"sync/atomic"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

// Config configures Create, Verify and Restore.
type Config struct {
	Storage Storage
	// Client is not used by Verify.
	Client *client.Client
	// Concurrency is the number of shards or parts in progress. It is at least 1.
	Concurrency int
	// Resumes makes Create keep the shards that an unfinished backup in Storage has copied.
	Resumes bool
	// PartBytes overrides the size at which a part ends.
	PartBytes int
	// RenewalInterval overrides how often a snapshot is read while a part is written.
	RenewalInterval time.Duration
	// FetchStatus, if set, replaces the first linearizable Status call of Create. Its metadata may be unconfirmed.
	FetchStatus func(context.Context) (status *lagboundv1.StatusResponse, isConfirmed bool, err error)
	// OnProgress, if set, is called concurrently with the number of records done.
	OnProgress func(doneCount, totalCount uint64)
}

// progress counts the records that are done.
type progress struct {
	report     func(doneCount, totalCount uint64)
	doneCount  atomic.Int64
	totalCount uint64
}

func (p *progress) add(count int64) {
	if doneCount := p.doneCount.Add(count); p.report != nil {
		p.report(uint64(doneCount), p.totalCount)
	}
}
