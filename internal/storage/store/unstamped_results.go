package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/storage/datalog"
	"github.com/lagbound/lagbound/internal/storage/resultstore"
)

const unverifiedResultsName = "unverified-results"

var unverifiedResultsFormat = safefile.Format{Name: "unverified", Version: 1}

// detectUnverifiedResults durably marks a store whose saved results only release 0.3.0 or an earlier one has opened.
// It must precede the first stamp of those results, and replayLog.
func (s *Store) detectUnverifiedResults(checkpointStamp lineage.Stamp) error {
	_, upperBound, err := s.results.ReadBounds()
	if err != nil {
		return err
	}
	// After a checkpoint without any shard, replayLog restores every result.
	if checkpointStamp == (lineage.Stamp{}) && upperBound == (lineage.Stamp{}) && len(s.current.states.listIDs()) > 0 {
		return s.MarkUnverifiedResults()
	}
	if _, err = s.config.FS.Stat(s.getPath(unverifiedResultsName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	s.hasUnverifiedResults.Store(true)
	return err
}

// MarkUnverifiedResults durably sets HasUnverifiedResults.
func (s *Store) MarkUnverifiedResults() error {
	err := safefile.WriteBytes(s.config.FS, s.getPath(unverifiedResultsName), unverifiedResultsFormat, nil)
	if err == nil {
		s.hasUnverifiedResults.Store(true)
	}
	return err
}

// HasUnverifiedResults reports whether the store may lack saved results of release 0.3.0. Once the cleaner has
// deleted their frames, a store with older files of saved results equals an intact one.
func (s *Store) HasUnverifiedResults() bool { return s.hasUnverifiedResults.Load() }

// ExpireUnverifiedResults records that no client may retry a write of release 0.3.0 any more.
func (s *Store) ExpireUnverifiedResults() error {
	s.hasUnverifiedResults.Store(false)
	return s.config.FS.Remove(s.getPath(unverifiedResultsName))
}

// checkUnstampedResults replaces the lower bound of the saved results for a checkpoint without a stamp, which
// release 0.3.0 or an earlier one wrote. It returns safefile.ErrMixedFiles if a frame before the checkpoint has
// a result that the store of saved results lacks. It must follow replayLog, which completes any install.
//
// An older store lacks the latest results, so it reads only the last retained segment that has any.
func (s *Store) checkUnstampedResults() error {
	states, err := s.listStatesAndUnpin(s.pinCurrent())
	if err != nil {
		return err
	}
	groups := listResultGroups(states...)
	for _, segment := range slices.Backward(s.log.ListSegments()) {
		if segment.Stream != datalog.MainStream {
			continue
		}
		if hasResults, err := s.checkSegmentResults(segment, groups); hasResults || err != nil {
			return err
		}
	}
	return nil
}

// checkSegmentResults checks the results of groups in the frames of segment that precede the checkpoint.
// hasResults reports whether those frames have a result of any group.
func (s *Store) checkSegmentResults(segment datalog.Segment, groups []resultstore.Group) (hasResults bool, err error) {
	switch start := s.maintenance.replayStart; {
	case segment.Number > start.Segment:
		return false, nil
	case segment.Number == start.Segment:
		segment.Size = start.Offset
	}
	reader := s.results.NewReader()
	var logged edit
	err = s.log.ScanFrames(segment, 0, func(frame *datalog.Frame) error {
		if err := logged.decode(frame.GetMetadata()); err != nil {
			return err
		}
		for _, result := range logged.results {
			if hasResults = true; !slices.Contains(groups, result.key.GetGroup()) {
				continue
			}
			// Those releases only appended to a value, so a later one is never shorter.
			if stored, err := reader.Get(result.key); err != nil {
				return err
			} else if len(stored) < len(result.value) {
				return fmt.Errorf("%w: the saved results lack one that the data log has in segment %d at offset %d",
					safefile.ErrMixedFiles, frame.Position.Segment, frame.Position.Offset)
			}
		}
		return nil
	})
	return hasResults, errors.Join(err, reader.Close())
}
