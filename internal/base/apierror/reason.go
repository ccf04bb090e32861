package apierror

import (
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// Reason distinguishes causes that share a Code.
type Reason = lagboundv1.ErrorReason

// DroppedEmbeddingMessage ends a shard's refusal of a request that was resolved with an outdated schema.
const DroppedEmbeddingMessage = "the request uses an embedding that was just dropped"

// AddedEmbeddingMessage ends a leader's refusal of a write whose coordinator has missed the add of an embedding.
const AddedEmbeddingMessage = "the write was encoded before an embedding was added"

// FullLeaderDiskMessage ends a leader's refusal of a command that it cannot log.
const FullLeaderDiskMessage = "the leader's disk has no space for its Raft log"

// NoSnapshotSpaceMessage is part of a node's refusal to verify its replicas.
const NoSnapshotSpaceMessage = "the disk has no room for a snapshot"

// WithReason returns a copy of e that has reason.
func (e *Error) WithReason(reason Reason) *Error {
	clone := *e
	clone.Reason = reason
	return &clone
}

// GetReasonName returns the public name of reason, such as "INDEX_FULL".
func GetReasonName(reason Reason) string { return strings.TrimPrefix(reason.String(), "ERROR_REASON_") }
