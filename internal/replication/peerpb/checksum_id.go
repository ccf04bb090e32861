package peerpb

// The upper half of a checksum ID identifies a coordinator's process, and the lower half counts its attempts, which
// run one at a time.
const checksumAttemptBits = 32

// NewChecksumID returns a StartChecksumRequest.ChecksumId. attemptNumber starts at 1.
func NewChecksumID(processID, attemptNumber uint32) uint64 {
	return uint64(processID)<<checksumAttemptBits | uint64(attemptNumber)
}

// IsChecksumSuperseded reports whether otherID is a later attempt of the process that chose id.
func IsChecksumSuperseded(id, otherID uint64) bool {
	return id < otherID && id>>checksumAttemptBits == otherID>>checksumAttemptBits
}
