package peerpb

// MaxCandidateCount bounds the limit of a SearchRequest or QueryRequest.
const MaxCandidateCount = 32768

// These bound the text_filters of a Scope, the queries of a FindTextMatchesRequest, and the limit of a
// ListCompletionsRequest.
const (
	MaxTextFilterCount = 2
	MaxTextQueryCount  = 256
	MaxCompletionCount = 1024
)

// MaxShardWriteBytes bounds the operations of a ShardWrite.
const MaxShardWriteBytes = 1 << 20

// SnapshotPageBytes is the size at which a ReadSnapshotResponse ends. Its last
// record may pass it.
const SnapshotPageBytes = 256 << 10
