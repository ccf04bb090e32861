package store

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

// GetStamp returns a stamp that covers every flushed commit.
func (s *Store) GetStamp() lineage.Stamp { return s.log.GetStamp() }

// CheckStamp returns safefile.ErrMixedFiles unless the store has the commits that stamp
// covers. dependent names the holder of the stamp in the error.
func (s *Store) CheckStamp(dependent string, stamp lineage.Stamp) error {
	if s.log.ContainsStamp(stamp) {
		return nil
	}
	return fmt.Errorf("%w: %s requires %v of the data log, which is at %v",
		safefile.ErrMixedFiles, dependent, stamp, s.GetStamp())
}

// SetWitness makes the store and the Raft log record each other's stamps at every flush.
// It returns safefile.ErrMixedFiles if either lacks a stamp that the other has recorded.
func (s *Store) SetWitness(witness lineage.Witness) error {
	s.flusher.mutex.Lock()
	defer s.flusher.mutex.Unlock()
	if err := s.CheckStamp("the Raft log", witness.GetWitnessedStamp(lineage.OwnerDataLog)); err != nil {
		return err
	}
	if expected := s.log.GetWitnessStamp(); !witness.ContainsStamp(expected) {
		return fmt.Errorf("%w: the data log requires %v of the Raft log", safefile.ErrMixedFiles, expected)
	}
	witness.WitnessStamp(lineage.OwnerDataLog, s.GetStamp())
	s.flusher.witness = witness
	return nil
}

// syncLog makes a version durable, and stamps the parts that may depend on it from now
// on. The caller must hold flusher.mutex.
func (s *Store) syncLog(synced *version) error {
	witness, witnessStamp := s.flusher.witness, s.log.GetWitnessStamp()
	if witness != nil {
		witnessStamp = witness.GetStamp()
	}
	if err := s.log.Sync(synced.end, witnessStamp); err != nil {
		return err
	}
	if witness != nil {
		witness.WitnessStamp(lineage.OwnerDataLog, s.GetStamp())
	}
	return s.results.SetUpperBound(s.GetStamp())
}

// checkLineage requires that replaying the log from the checkpoint makes the directory
// and the saved results exact. checkpointStamp is zero if the checkpoint has none.
func (s *Store) checkLineage(checkpointStamp lineage.Stamp) error {
	start := s.maintenance.replayStart
	if err := s.log.CheckFramesFrom(start); err != nil {
		return fmt.Errorf("replay the data log after %s: %w", checkpointName, err)
	}
	if err := s.CheckStamp(checkpointName, checkpointStamp); err != nil {
		return err
	}
	lowerBound, upperBound, err := s.results.ReadBounds()
	if err != nil {
		return err
	}
	if checkpointStamp != (lineage.Stamp{}) && lowerBound < start.GetAddress() {
		return fmt.Errorf("%w: the saved results are complete up to counter %d of the data log, and %s requires %d",
			safefile.ErrMixedFiles, lowerBound, checkpointName, start.GetAddress())
	}
	return s.CheckStamp("the store of saved results", upperBound)
}
