package peerpb

// SnapshotPageBytes is the size at which a ReadSnapshotResponse ends. Its last
// record may pass it.
const SnapshotPageBytes = 256 << 10
