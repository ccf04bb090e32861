package host

import (
	"errors"
	"fmt"

	"github.com/lagbound/lagbound/internal/replication/replica"
)

const undecidedReadBytes = 256 << 10

// ErrLogRead is a failure of VisitUndecided that a repeated call may not have.
var ErrLogRead = errors.New("cannot read the Raft log")

// UndecidedError ends a read barrier whose replica has applied every committed entry, except perhaps those of Undecided.
// The caller may read the data that none of those entries changes.
type UndecidedError struct{ replica.Undecided }

func (e *UndecidedError) Error() string {
	return fmt.Sprintf("the outcome of log entries %d to %d is unknown until a further replica has disk space for them",
		e.Low, e.High-1)
}

// VisitUndecided calls visit with each command of entries, and returns its first error. It fails
// if entries change the membership, because the barrier was confirmed by the earlier voters.
func (g *Group) VisitUndecided(entries replica.Undecided, visit func(command []byte) error) error {
	for next := entries.Low; next < entries.High; {
		batch, err := g.log.Entries(next, entries.High, undecidedReadBytes)
		if g.GetStatus().Term != entries.Term {
			return fmt.Errorf("term %d has ended", entries.Term)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrLogRead, err)
		}
		for _, entry := range batch {
			if replica.IsMembershipEntry(entry) {
				return errors.New("an entry changes the membership")
			}
			if replica.IsCommand(entry) {
				if err := visit(entry.GetData()); err != nil {
					return err
				}
			}
		}
		next += uint64(len(batch))
	}
	return nil
}
