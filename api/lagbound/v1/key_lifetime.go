package lagboundv1

import "time"

// The lifetime of an idempotency key is the sum of the delays that an attempt can have after the key's first use.
const (
	// KeyRepeatWindow is how long an application may repeat a write with the same idempotency key.
	KeyRepeatWindow = 10 * time.Minute
	// MaxWriteTimeout is how long a client may retry one call, which may be such a repeat.
	MaxWriteTimeout = 5 * time.Minute
	// MaxCallAge is the greatest age in CallStartHeader that a node accepts. It adds 5% for clock drift.
	MaxCallAge = MaxWriteTimeout + MaxWriteTimeout/20
	// maxProposalDelay bounds the time from a node's acceptance of a write to its entry in a log.
	maxProposalDelay = 45 * time.Second
	// KeyRetention is how long a shard keeps the result of a write. Replicas use it when they apply
	// their logs, so a different value needs a new entry version.
	KeyRetention = KeyRepeatWindow + MaxCallAge + maxProposalDelay
)
