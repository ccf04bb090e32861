package replica

import (
	"errors"
	"fmt"

	"github.com/lagbound/lagbound/internal/replication/wal"
)

var (
	// ErrNotLeader reports a proposal to a replica that is not the leader. The
	// command was not applied.
	ErrNotLeader = errors.New("this replica is not the leader")
	// ErrDropped reports a proposal that was not applied and never will be.
	ErrDropped = errors.New("the proposal was dropped")
	// ErrBacklogFull is the ErrDropped of a leader that has too many entries pending.
	ErrBacklogFull = fmt.Errorf("%w: too many entries are waiting for the log or for Apply", ErrDropped)
	// ErrOutcomeUnknown reports a proposal that may or may not be applied.
	ErrOutcomeUnknown = errors.New("the outcome of the proposal is unknown")
	// ErrStopped reports a closed or failed host, or a removed replica.
	ErrStopped = errors.New("the replica has stopped")
	// ErrFenced is the ErrStopped of a replica with Status.IsFenced.
	ErrFenced = fmt.Errorf("%w: it is fenced, because a leader contradicted its committed log", ErrStopped)
	// ErrStaleDisk reports that a peer saw writes that this disk does not have.
	// The node must not take part in Raft under its node ID again.
	ErrStaleDisk = errors.New("the data directory is older than the state that peers have seen")
	// ErrCorrupt reports a damaged Raft log.
	ErrCorrupt = wal.ErrCorrupt
)

var (
	errRemoved           = fmt.Errorf("%w: it was removed from its group", ErrStopped)
	errTransferring      = fmt.Errorf("%w: the leadership is being transferred", ErrDropped)
	errMembershipChanged = fmt.Errorf("%w: the membership is changing", ErrDropped)
	errDisksFull         = fmt.Errorf("%w: too few replicas have disk space for their Raft log", ErrDropped)
	errOverwritten       = fmt.Errorf("%w: another leader replaced its entry", ErrDropped)
)
