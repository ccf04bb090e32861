package checker

import (
	"fmt"
	"slices"
	"time"
)

// register is the sequential specification of one id.
type register struct {
	exists  bool
	content Content
	// version is the highest version known so far. If isVersionHidden, a write with
	// an unknown outcome has since stored a higher one.
	version         uint64
	isVersionHidden bool
	// sourceVersion outlasts a delete, because no history is as long as the retention.
	sourceVersion uint64
}

// step is one atomic action on a register. Exactly one of write, observed, purge,
// delivered and drainedVersion is set.
type step struct {
	start, end time.Duration
	write      *Write
	// result is the write's success or failed condition, or nil if it is unknown.
	result   *Attempt
	observed *Record
	// isFromBackup says that observed has the source version also of an absent record.
	isFromBackup bool
	node         string
	purge        *Filter
	// id is set with purge.
	id string
	// delivered has the id's changes in one page of a feed.
	delivered []Change
	// drainedVersion is the last version that a feed returned before an empty page.
	drainedVersion *uint64
	// deleteRank numbers the unconditional deletes with unknown outcomes from 1, by start.
	deleteRank int
}

func (s *step) String() string {
	interval := fmt.Sprintf("[%s, %s] ", s.start, s.end)
	if s.end == never {
		interval = fmt.Sprintf("[%s, never] ", s.start)
	}
	switch {
	case s.write != nil:
		return interval + formatJSON(s.write)
	case s.observed != nil:
		return interval + "node " + s.node + " returned " + formatJSON(s.observed)
	case s.delivered != nil:
		return interval + "node " + s.node + " delivered " + formatJSON(s.delivered)
	case s.drainedVersion != nil:
		return fmt.Sprintf("%snode %s had no change after version %d", interval, s.node, *s.drainedVersion)
	default:
		return interval + "purge " + formatJSON(s.purge)
	}
}

// apply returns whether s is possible in state r, and the state after it.
func (r register) apply(s *step) (bool, register) {
	switch {
	case s.isFromBackup && s.observed.SourceVersion != r.sourceVersion:
		return false, r
	case s.observed != nil:
		return r.observe(s.observed)
	case s.delivered != nil:
		return !slices.ContainsFunc(s.delivered, func(change Change) bool {
			return change.Version > r.version || change.IsSuperseded && r.exists && r.mayHaveVersion(change.Version)
		}), r
	case s.purge != nil:
		if r.exists && s.purge.Matches(s.id, &r.content) {
			return true, register{version: r.version, sourceVersion: r.sourceVersion}
		}
		return true, r
	case s.result == nil:
		// Such a step never ends, so a write that was lost is ordered after all others.
		if r.mayAccept(s.write) {
			r = r.store(s.write)
			r.isVersionHidden = r.exists
		}
		return true, r
	case s.result.IsOutdated:
		return r.isOutdated(s.write) && s.result.Found == r.exists && r.mayHaveVersion(s.result.Version), r
	case r.isOutdated(s.write):
		return false, r
	// CapacityExceeded is a step only for a delete with a source version.
	case s.result.Code == NotFound, s.result.Code == CapacityExceeded:
		return !r.exists, r
	case s.result.Code == VersionConflict:
		return r.mayConflict(s.write), r
	default:
		return r.acknowledge(s.write, s.result)
	}
}

func (r register) isOutdated(write *Write) bool {
	return write.SourceVersion != 0 && write.SourceVersion <= r.sourceVersion
}

func (r register) mayHaveVersion(version uint64) bool {
	if !r.exists {
		return version == 0
	}
	if r.isVersionHidden {
		return version > r.version
	}
	return version == r.version
}

func (r register) observe(record *Record) (bool, register) {
	if !r.mayHaveVersion(record.Version) || record.Content != r.content ||
		r.exists && record.SourceVersion != r.sourceVersion {
		return false, r
	}
	r.version, r.isVersionHidden = max(r.version, record.Version), false
	return true, r
}

func (r register) mayAccept(write *Write) bool {
	if !r.exists && write.requiresRecord() || r.isOutdated(write) {
		return false
	}
	return write.IfVersion == nil || r.mayHaveVersion(*write.IfVersion)
}

func (r register) mayConflict(write *Write) bool {
	return write.IfVersion != nil && (r.isVersionHidden || !r.mayHaveVersion(*write.IfVersion))
}

func (r register) store(write *Write) register {
	if write.IfVersion != nil {
		// A condition that holds reveals a hidden version.
		r.version = max(r.version, *write.IfVersion)
	}
	next := register{exists: write.Kind != Delete, version: r.version, sourceVersion: max(r.sourceVersion, write.SourceVersion)}
	switch write.Kind {
	case Put:
		next.content = write.Content
	case Patch:
		next.content = r.content.applyPatch(write.Content, write.Parts)
		next.content.Price += write.Increment
	}
	return next
}

func (r register) acknowledge(write *Write, result *Attempt) (bool, register) {
	if !r.mayAccept(write) || result.Found != r.exists || result.Version <= r.store(write).version {
		return false, r
	}
	if write.Kind == Delete && !r.exists {
		// This is no change, so later versions need not exceed its version.
		return true, r.store(write)
	}
	r = r.store(write)
	r.version = result.Version
	return write.Increment == 0 || result.Price == r.content.Price, r
}
