package inflight

import (
	"sync"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

const (
	// A report of up to maxSmallReportBytes is charged to its call, which may use the reserve of Control.
	maxSmallReportBytes = 16 << 10
	// Reports for which the budget has no room may take excessReportShare, so that a node which is
	// short of memory still answers Status.
	excessReportShare = 4
)

// IsReport matches the responses to Control requests that have no effect, and grow with the number of shards.
func IsReport(response any) bool {
	switch response.(type) {
	case *lagboundv1.StatusResponse, *lagboundv1.GetRoutesResponse:
		return true
	}
	return false
}

// heldReport is the memory of a report that holderCount calls are sending.
type heldReport struct {
	identity    any
	size        int64
	holderCount int
	isExcess    bool
}

type reportSet struct {
	mutex       sync.Mutex
	byIdentity  map[any]*heldReport
	excessBytes int64
}

// SwitchToReport is SwitchToResponse for a response that matches IsReport. The calls that pass the same identity
// share one charge of size bytes. It fails if other reports hold the memory that this one needs.
func (r *Reservation) SwitchToReport(identity any, size int64) (err error) {
	if size <= maxSmallReportBytes {
		return r.SwitchToResponse(size)
	}
	if r.report, err = r.limiter.holdReport(identity, size); err != nil {
		return err
	}
	return r.SwitchToResponse(0)
}

func (l *Limiter) holdReport(identity any, size int64) (*heldReport, error) {
	set := &l.reports
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if report := set.byIdentity[identity]; report != nil {
		report.holderCount++
		return report, nil
	}
	report := &heldReport{identity: identity, size: size, holderCount: 1}
	if l.budget.Used()+size > l.getShare(largeCeilingShare) || l.budget.TryReserve(size) != nil {
		l.recordShortage()
		if set.excessBytes > 0 && set.excessBytes+size > l.getShare(excessReportShare) {
			return nil, apierror.NewOverloaded(retryDelay,
				"the response needs %d bytes of request memory, and %d others have not been read yet", size, len(set.byIdentity))
		}
		report.isExcess = true
		set.excessBytes += size
	}
	set.byIdentity[identity] = report
	return report, nil
}

func (l *Limiter) releaseReport(report *heldReport) {
	set := &l.reports
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if report.holderCount--; report.holderCount > 0 {
		return
	}
	delete(set.byIdentity, report.identity)
	if report.isExcess {
		set.excessBytes -= report.size
	} else {
		l.budget.Release(report.size)
	}
}
