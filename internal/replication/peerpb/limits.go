package peerpb

// MaxCandidateCount bounds the limit of a SearchRequest or QueryRequest.
const MaxCandidateCount = 32768

// MaxShardWriteBytes bounds the operations of a ShardWrite.
const MaxShardWriteBytes = 1 << 20

// SnapshotPageBytes is the size at which a ReadSnapshotResponse ends. Its last
// record may pass it.
const SnapshotPageBytes = 256 << 10
