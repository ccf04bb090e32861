package store

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/storage/datalog"
	"github.com/lagbound/lagbound/internal/storage/resultstore"
)

const maintenanceInterval = time.Second

// maintenance is the state of the goroutine that checkpoints and cleans.
type maintenance struct {
	wakeups chan struct{}
	// replayStart is the position of the checkpoint on disk.
	replayStart     datalog.Position
	checkpointBytes atomic.Uint64
	// checkpointEntryCount is the number of directory entries in that checkpoint.
	checkpointEntryCount atomic.Int64
	// referencedGroups are those of the version with groupsVersionNumber. See deleteDroppedResults.
	referencedGroups    []resultstore.Group
	groupsVersionNumber uint64
	groupsCheckedAt     time.Time
	// recordBytes is the mean live size of a record, as of the last step.
	recordBytes atomic.Uint64
	behindSince atomic.Pointer[time.Time]
	// isShortage says that the segment being cleaned was selected for a lack of disk space.
	isShortage atomic.Bool
}

// yieldUnlessUrgent lets requests precede a checkpoint or the cleaner. The caller must hold no lock.
func (m *maintenance) yieldUnlessUrgent(yielder *concurrent.Yielder) {
	if m.behindSince.Load() == nil && !m.isShortage.Load() {
		yielder.YieldAtLowestPriority()
	}
}

func (m *maintenance) getDebt() float64 {
	if since := m.behindSince.Load(); since != nil {
		return min(max(float64(time.Since(*since)-debtDelay)/float64(debtRiseTime), 0), 1)
	}
	return 0
}

func (s *Store) runMaintenance() {
	for cmp.Or(s.ctx.Err(), s.getFailure()) == nil {
		hasCleaned, err := s.runMaintenanceStep()
		if s.checkError(err) != nil && s.ctx.Err() == nil {
			s.config.Logger.Warn("could not checkpoint or clean the store", "error", err)
			concurrent.Sleep(s.ctx, retryDelay)
		} else if !hasCleaned {
			select {
			case <-s.maintenance.wakeups:
			case <-time.After(concurrent.GetTickDelay(maintenanceInterval)):
			case <-s.ctx.Done():
			}
		}
	}
}

// runMaintenanceStep cleans even if the checkpoint fails, to free a full disk.
func (s *Store) runMaintenanceStep() (hasCleaned bool, err error) {
	s.log.SetSegmentBytes(s.chooseSegmentBytes())
	if s.isCheckpointDue() {
		err = s.saveCheckpoint()
	}
	err = errors.Join(err, s.deleteDroppedResults())
	s.reserveCheckpointSpace(0)
	s.reportGarbage()
	var cleanError error
	segment, hasCleaned, isShortage := s.selectSegment()
	s.maintenance.isShortage.Store(isShortage)
	if hasCleaned {
		if cleanError = s.cleanSegment(segment); cleanError == nil && isShortage {
			cleanError = s.Flush() // The next copy waits for the segment's removal.
		}
	}
	return hasCleaned, errors.Join(err, cleanError, s.log.RemoveRetired(s.isSegmentPinned), s.results.CompactDeleted(s.ctx))
}

// runRemoval frees retired segments while runMaintenance is blocked by a write that waits for their space.
// It also keeps the reservation for compactions current.
func (s *Store) runRemoval() {
	for concurrent.WaitForTick(s.ctx, maintenanceInterval) {
		s.reserveCompactionSpace()
		if err := s.log.RemoveRetired(s.isSegmentPinned); err != nil {
			s.config.Logger.Warn("could not remove a retired segment", "error", err)
		}
	}
}

func (s *Store) reserveCompactionSpace() {
	if s.config.SetCompactionBytes != nil {
		s.config.SetCompactionBytes(s.results.EstimateCompactionBytes())
	}
}
