package diskspace

// Root's share is refilled once its deficit has been stable in stableCheckCount successive calls of adjustReserve.
const stableCheckCount = 3

// deficitHistory belongs to the caller of adjustReserve.
type deficitHistory struct {
	// baseBytes is the deficit of checkCount calls ago.
	baseBytes  int64
	checkCount int
}

// isStable records deficitBytes, and reports whether stableCheckCount calls have found no growth above toleranceBytes.
func (h *deficitHistory) isStable(deficitBytes, toleranceBytes int64) bool {
	if h.checkCount++; deficitBytes > h.baseBytes+toleranceBytes {
		*h = deficitHistory{baseBytes: deficitBytes}
	}
	if h.checkCount < stableCheckCount {
		return false
	}
	*h = deficitHistory{baseBytes: deficitBytes}
	return true
}

// SetGarbageBytes reports that the store's cleaner could free garbageBytes, if it had copyBytes for its first segment.
func (b *Budget) SetGarbageBytes(garbageBytes, copyBytes int64) {
	b.garbageBytes.Store(garbageBytes)
	b.firstCopyBytes.Store(copyBytes)
}

// canRecoverWith reports whether a reserve of heldBytes, and the garbage that the cleaner can free with it, leave
// space for Raft entries. A node that still accepts entries also requires a quarter of the reserve for them.
func (b *Budget) canRecoverWith(heldBytes int64, current usage) bool {
	target, availableBytes := b.getReserveTarget(current), heldBytes-current.maintenanceBytes
	if availableBytes < target/criticalDivisor {
		return false
	}
	if availableBytes > b.firstCopyBytes.Load() {
		availableBytes += b.garbageBytes.Load()
	}
	return availableBytes >= target*3/4 || b.IsExhausted() && availableBytes >= target/2
}

// refillRootShare releases the reserve files that root's share lacks, so that freed space becomes available again. It
// does nothing while root is still taking blocks, or unless canRecoverWith is true for the remaining files.
func (b *Budget) refillRootShare() {
	if !b.losesFreedSpace() {
		b.deficits = deficitHistory{}
		return
	}
	current := b.measureUsage()
	isShareKnown := b.lostBytes.Load() < current.totalBytes
	deficitBytes := max(b.rootShareBytes.Load()-current.freeBytes, 0)
	// Root may not have taken the node's latest frees yet, so they do not count.
	highestBytes := max(deficitBytes, b.deficits.baseBytes)
	if !isShareKnown || !b.deficits.isStable(deficitBytes, b.reserve.getLargestBytes()) {
		return
	}
	heldBytes := b.reserve.heldBytes.Load()
	if deficitBytes > 0 && !b.canRecoverWith(heldBytes-highestBytes, current) {
		return
	}
	for b.reserve.heldBytes.Load() > heldBytes-deficitBytes {
		if !b.reserve.releaseFile() {
			return
		}
	}
	b.lostBytes.Store(0)
	b.logger.Info("the reserve has refilled the file system's share for root", "released_bytes", deficitBytes)
}

// loadRootShare reads what saveRootShare has stored, because statfs does not show the share of a full disk.
func (b *Budget) loadRootShare() {
	if directory, err := b.fs.OpenDir(b.reserve.directory); err == nil {
		b.rootShareBytes.Store(readShareAttribute(directory.Fd()))
		_ = directory.Close() // Nothing was written.
	}
}

// saveRootShare stores the share once per process. Without it, recordLoss detects a deficit of unknown size.
func (b *Budget) saveRootShare() {
	if b.isRoot || b.hasSavedShare || b.measureUsage().reportedBytes == 0 {
		return
	}
	if directory, err := b.fs.OpenDir(b.reserve.directory); err == nil {
		writeShareAttribute(directory.Fd(), b.rootShareBytes.Load())
		b.hasSavedShare = true
		_ = directory.Close() // The attribute is optional.
	}
}
