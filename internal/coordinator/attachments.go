package coordinator

import (
	"math"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	// maxExpectedOverflows is the expected number of nodes that hold more of the best candidates than they attach.
	// Such a node costs one round trip to it alone, while each further record costs a read on every node.
	maxExpectedOverflows = 0.4
	// attachedRecordBytes is the size of a peerpb.StoredRecord and of its entry in collector.attached.
	attachedRecordBytes = 176
)

// attachmentPlan says which records the first scans of a collector return with their candidates, so that most results
// need no further round. It is immutable. See journal/attached-records.md.
type attachmentPlan struct {
	// startsBarriers is false if the scans have no peerpb.Attachment.
	startsBarriers bool
	// totalCount is the number of candidates that the result probably needs, or 0 if no record is attached.
	totalCount     int
	ignoresPayload bool
	distanceMetric uint32
}

// planAttachments reserves the memory for the records. assignments cover totalFraction of the keys.
func (c *collector) planAttachments(assignments []routing.Assignment, totalFraction float64) attachmentPlan {
	// A local read takes no round trip.
	if len(assignments) == 1 && assignments[0].Node == c.coordinator.self {
		return attachmentPlan{}
	}
	// The reads that the result does not need cost more CPU time than a batched round, except in sorted queries.
	if c.isInLongBatch() && c.router.IsSaturated() && !c.awaitsIndex {
		return attachmentPlan{}
	}
	plan := attachmentPlan{
		startsBarriers: true, totalCount: computeRerankCount(c.resultLimit),
		ignoresPayload: c.read.ignoresPayload, distanceMetric: uint32(c.read.using.Metric),
	}
	size := 0
	for _, assignment := range assignments {
		size += typicalRecordBytes * computeAttachedCount(plan.totalCount, sumFractions(assignment.Ranges)/totalFraction)
	}
	// The embeddings of the records that the result does not need would take longer to send than a round.
	if c.read.withEmbedding || size > c.getRoundBytes() || !c.hasSpareMemory(size) || c.memory.reserveHeadroom(size) != nil {
		plan.totalCount = 0
	}
	return plan
}

// newMessage returns the attachment for a node that has share of the keys, and earlierCount records of earlier pages.
func (p attachmentPlan) newMessage(share float64, earlierCount int) *peerpb.Attachment {
	if !p.startsBarriers {
		return nil
	}
	count := computeAttachedCount(p.totalCount, share)
	return &peerpb.Attachment{
		FirstIndex: uint32(earlierCount), Count: uint32(count), MaxBytes: uint32(count * typicalRecordBytes),
		IgnoresPayload: p.ignoresPayload, DistanceMetric: p.distanceMetric,
	}
}

// computeAttachedCount returns the least number of records that keeps a node within its share of maxExpectedOverflows.
// Keys are hashed, so its number of the best totalCount candidates is binomial.
func computeAttachedCount(totalCount int, share float64) int {
	count := computeShareLimit(totalCount, min(1, share))
	if share >= 1 || count == 0 {
		return count
	}
	logFactorial := func(n int) float64 {
		value, _ := math.Lgamma(float64(n + 1))
		return value
	}
	// The probability of more than computeShareLimit is negligible.
	probability := math.Exp(logFactorial(totalCount) - logFactorial(count) - logFactorial(totalCount-count) +
		float64(count)*math.Log(share) + float64(totalCount-count)*math.Log1p(-share))
	for tail := probability; count > 1 && tail <= maxExpectedOverflows*share; tail += probability {
		probability *= float64(count) / float64(totalCount-count+1) * (1 - share) / share
		count--
	}
	return count
}

// addAttachedRecords returns the size of the records that it has added.
func (c *collector) addAttachedRecords(part routing.Part[scanReply]) (size int) {
	reply := &part.Response
	if len(reply.records) == 0 {
		return 0
	}
	c.router.RecordBarrier(part.Node)
	if c.attached == nil {
		c.attached = make(map[record.Key]*peerpb.StoredRecord, len(reply.records)*c.firstSourceCount)
	}
	candidates := reply.candidates[min(int(reply.attachment.GetFirstIndex()), len(reply.candidates)):]
	for i, stored := range reply.records[:min(len(reply.records), len(candidates))] {
		if key := candidates[i].Key; c.attached[key] == nil {
			c.attached[key] = stored
			size += measureAttachedRecord(stored)
		}
	}
	return size
}

func measureAttachedRecord(stored *peerpb.StoredRecord) int {
	return attachedRecordBytes + len(stored.GetRecord())
}

// takeAttachedRecord returns nil unless the record of key is attached.
func (c *collector) takeAttachedRecord(key record.Key) *peerpb.StoredRecord {
	stored := c.attached[key]
	if stored != nil {
		delete(c.attached, key)
		c.memory.uncharge(measureAttachedRecord(stored))
	}
	return stored
}

func (c *collector) releaseAttachedRecords() {
	for _, stored := range c.attached {
		c.memory.uncharge(measureAttachedRecord(stored))
	}
	c.attached = nil
}
