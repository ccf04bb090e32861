package dataservice

import (
	"cmp"
	"strings"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/requesttrace"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

// scanProfile has the plans and times of one call of scanIndex.
type scanProfile struct {
	rowtable.Profile
	start, scanStart time.Time
	// readDuration is the part of the time since scanStart that went into recordCount attached records.
	readDuration time.Duration
	recordCount  int
	// isRequested is the scope's with_profile. Without it, only a slow call returns its profile.
	isRequested bool
}

func newScanProfile(isRequested bool) *scanProfile {
	return &scanProfile{start: time.Now(), isRequested: isRequested}
}

// beginScan ends the wait for the index, and returns the Profile of the scan's scope.
func (p *scanProfile) beginScan() *rowtable.Profile {
	p.scanStart = time.Now()
	return &p.Profile
}

// finishProfile returns the profile of a response. stage names the scan, which has returned resultCount rows or counted them.
func (p *scanProfile) finishProfile(stage string, resultCount int) *lagboundv1.NodeProfile {
	if p == nil || !p.isRequested && time.Since(p.start) < requesttrace.VolunteeredDuration {
		return nil
	}
	p.AddWork(stage+"_results", resultCount)
	stageUs := map[string]uint64{
		"wait_for_index": uint64(p.scanStart.Sub(p.start).Microseconds()),
		stage:            uint64((time.Since(p.scanStart) - p.readDuration).Microseconds()),
	}
	if p.readDuration > 0 {
		stageUs["read_records"] = uint64(p.readDuration.Microseconds())
	}
	if p.recordCount > 0 {
		p.AddWork("records_read", p.recordCount)
	}
	return &lagboundv1.NodeProfile{
		Plan: stage + ": " + cmp.Or(strings.Join(p.Plans, " + "), "index lookup"), Work: p.Work, StageUs: stageUs,
	}
}
