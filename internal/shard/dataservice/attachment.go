package dataservice

import (
	"context"
	"math"
	"time"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// attachmentTimeout bounds the wait of a finished scan for its barriers. The result may need none of this node's
// records, and then does not depend on the shard's leader.
const attachmentTimeout = 50 * time.Millisecond

// ampleIdleShare is the idle share of the processors from which a node attaches all requested records from its disk.
const ampleIdleShare = 0.5

// limitAttachedCount keeps the disk reads of records that few results need within the node's idle CPU time.
// Each costs about a sixth of a scan.
func (s *Service) limitAttachedCount(requestedCount uint32) int {
	if s.config.GetProcessorUse == nil || !s.cacheMisses.areFrequent() {
		return int(requestedCount)
	}
	share := min(max(1-float64(s.config.GetProcessorUse()), 0)/ampleIdleShare, 1)
	return int(math.Round(share * float64(requestedCount)))
}

// attachRecords returns the records that the attachment of scope asks for, or the first of them. It modifies read,
// which has the keys of all candidates. An error only omits the records: a Read reports it if the result needs them.
func (s *Service) attachRecords(
	ctx context.Context, scope *peerpb.Scope, profile *scanProfile, read *peerpb.ReadRequest,
) []*peerpb.StoredRecord {
	attachment, candidateCount := scope.GetAttachment(), len(read.Keys)/record.KeySize
	first := min(int(attachment.GetFirstIndex()), candidateCount)
	end := min(first+s.limitAttachedCount(attachment.GetCount()), candidateCount)
	if first == end {
		return nil
	}
	read.Keys, read.MaxBytes = read.Keys[first*record.KeySize:end*record.KeySize], attachment.GetMaxBytes()
	read.IgnoresPayload, read.DistanceMetric = attachment.GetIgnoresPayload(), attachment.GetDistanceMetric()
	start, reader := time.Now(), &recordReader{service: s, request: read, isOptional: true}
	ctx, cancel := context.WithDeadline(ctx, start.Add(attachmentTimeout))
	defer cancel()
	if reader.readBehindBarriers(ctx, s.data.Load()) != nil {
		return nil
	}
	profile.readDuration, profile.recordCount = time.Since(start), len(reader.response.Records)
	return reader.response.Records
}
