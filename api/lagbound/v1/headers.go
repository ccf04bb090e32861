// Package lagboundv1 holds the messages and services of the public API.
package lagboundv1

// SlowHeader is an HTTP header and a gRPC trailer. A node that is much slower than its peers, catching up,
// or cut off from a shard, adds it to its responses, so that clients prefer other nodes. Its value names the cause.
const SlowHeader = "lagbound-slow"

// ClusterHeader identifies a cluster as "ORIGIN-INCARNATION". A recovery or a fork changes the incarnation. A node
// in a cluster adds it to its responses, as a trailer in gRPC, and refuses a request that names another cluster.
const ClusterHeader = "lagbound-cluster"

// SuccessorHeader is in the response to a request whose ClusterHeader is from before a recovery. It has the value
// to send from then on, which the nodes that the recovery has given up refuse.
const SuccessorHeader = "lagbound-successor"

// IdempotencyKeyHeader is an HTTP header, and gRPC metadata for the administrative calls, whose messages have no key.
const IdempotencyKeyHeader = "idempotency-key"

// CallStartHeader is an optional HTTP header and gRPC metadata of a write or an administrative request.
// It lists when the call began, as
// "CLOCK:MILLISECONDS" on each clock that an Error's NodeTime has named, so that a node can refuse a delayed attempt.
const CallStartHeader = "lagbound-call-start"

// ElasticHeader is an optional HTTP header and gRPC metadata of an elastic write, with the value "true". It lets a node
// hold the request back before reading it, so that it takes no memory or processor time from other writes.
const ElasticHeader = "lagbound-elastic"

// PackedEmbeddingsHeader is an HTTP header and a gRPC trailer, with the value "true". The response to a Write has it
// once every node of the cluster accepts Operation.Float16Embeddings, and base64 embeddings in JSON.
const PackedEmbeddingsHeader = "lagbound-packed-embeddings"

// WritePartsHeader is a gRPC trailer with the value "true". The response to a Write has it if the node accepts
// WriteRequest.Parts.
const WritePartsHeader = "lagbound-write-parts"

// IdempotentJobsHeader is an HTTP header and a gRPC trailer, with the value "true". The response to GetRoutes has it
// once every node of the cluster starts only one purge or update for all attempts with the same idempotency key.
const IdempotentJobsHeader = "lagbound-idempotent-jobs"
