package admission

import "github.com/lagbound/lagbound/internal/capacity"

const (
	// Each part of a divided write may wait for a report. A shard without room for parts of minPartBytes
	// is full, and so divides only a write of at most maxSmallPartCount.
	minPartBytes, maxSmallPartCount = 4 << 10, 32
	// A write may exceed the work windows by its own size, so a part fills at most maxPartShare of those of its node.
	maxPartShare = 0.25
)

// CountAdmissible returns how many operations of a write with the given cost form its first part, or 0 if it stays
// whole. The leader's node has replicaCount replicas, and listCosts returns the cost of each operation.
// A write that exceeds DiskWindow stays whole, because the refusal of a part would hold back its later deletes.
func (p *Policy) CountAdmissible(write Cost, replicaCount int, listCosts func() []Cost) (count int) {
	if write.DiskBytes > p.DiskWindow || !p.HasServingReplica {
		return 0
	}
	fitsWork := func(part Cost) bool { return p.fitsWork(part, replicaCount) }
	dividesKeywords := p.shouldDivideKeywords(write)
	if !dividesKeywords && fitsWork(write) {
		return 0
	}
	operations := listCosts()
	operations = operations[:countFitting(operations, fitsWork)]
	if !dividesKeywords {
		return len(operations)
	}
	// Consecutive operations whose keywords do not fit even alone share a part.
	for count < len(operations) && operations[count].MemoryBytes > 0 &&
		!p.Memory.AllowsKeywords(operations[count].Weight, operations[count].MemoryBytes) {
		count++
	}
	if count > 0 {
		return count
	}
	return countFitting(operations, func(part Cost) bool { return p.Memory.AllowsPart(part.Weight, part.MemoryBytes) })
}

// CountFittingWork is CountAdmissible for operations that take no memory. It requires that one has returned a part.
func (p *Policy) CountFittingWork(operations []Cost, replicaCount int) int {
	return countFitting(operations, func(part Cost) bool { return p.fitsWork(part, replicaCount) })
}

func (p *Policy) fitsWork(part Cost, replicaCount int) bool {
	return part.Work.computeUsage(p.serving[p.requiredCount-1].WorkWindow) <= maxPartShare*float64(replicaCount)
}

// shouldDivideKeywords reports whether write has too many keywords for one part, and the shard has room for its parts.
func (p *Policy) shouldDivideKeywords(write Cost) bool {
	return !p.Memory.AllowsPart(write.Weight, write.MemoryBytes) &&
		p.Memory.AllowsPart(min(write.Weight/maxSmallPartCount+1, minPartBytes/capacity.BytesPerWeight),
			min(write.MemoryBytes/maxSmallPartCount+1, minPartBytes))
}

// countFitting returns the length of the longest prefix of operations whose sum fits, but at least 1.
func countFitting(operations []Cost, fits func(Cost) bool) int {
	var part Cost
	for i, operation := range operations {
		if part = part.Add(operation); !fits(part) {
			return max(i, 1)
		}
	}
	return len(operations)
}
