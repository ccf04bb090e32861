package node

import "math"

const (
	// Below the smaller of minFreeBytes and 1/minFreeDivisor of the disk, only
	// deletes are accepted, which leaves room for compactions and a checkpoint.
	minFreeBytes   = 2 << 30
	minFreeDivisor = 10
)

func (d *dataDirectory) isFull() bool { return d.getWindow() <= 0 }

// getWindow returns the size of the commands that fit the disk. Each is written to two logs.
func (d *dataDirectory) getWindow() int64 { return d.getBytesAboveReserve(1) / 2 }

// isLow reports that the change feed must give up its retention, before writes fail.
func (d *dataDirectory) isLow() bool { return d.getBytesAboveReserve(2) < 0 }

// limitRetention lowers maxBytes to a share of the disk that leaves room for
// records, checkpoints and the Raft log.
func (d *dataDirectory) limitRetention(maxBytes int64) int64 {
	const retentionDivisor = 4
	if usage, err := d.fs.GetDiskUsage(d.root); err == nil {
		return min(maxBytes, int64(usage.TotalBytes/retentionDivisor))
	}
	return maxBytes
}

// getBytesAboveReserve returns no limit on a file system that does not report its usage.
func (d *dataDirectory) getBytesAboveReserve(factor float64) int64 {
	usage, err := d.fs.GetDiskUsage(d.root)
	if err != nil {
		return math.MaxInt64
	}
	return int64(usage.AvailBytes) - int64(factor*float64(min(minFreeBytes, usage.TotalBytes/minFreeDivisor)))
}

// isLogTooLarge bounds the Raft log that is kept for other nodes at a quarter of the disk.
// On a disk that fills, it gives way after the change feed's retention and before writes fail.
func (d *dataDirectory) isLogTooLarge(byteCount int64) bool {
	return d.limitRetention(byteCount) < byteCount || d.getBytesAboveReserve(1.5) < 0
}

// measureLogAndCheckpoint returns their size in bytes. It skips the files that
// cannot be read, since they are deleted and replaced meanwhile.
func (d *dataDirectory) measureLogAndCheckpoint() (byteCount uint64) {
	paths := []string{d.getPath(checkpointName), d.getPath(spareCheckpointName)}
	for _, directory := range []string{d.getPath(raftName), d.getPath(segmentsName)} {
		names, _ := d.fs.List(directory)
		for _, name := range names {
			paths = append(paths, d.fs.PathJoin(directory, name))
		}
	}
	for _, path := range paths {
		if info, err := d.fs.Stat(path); err == nil {
			byteCount += uint64(info.Size())
		}
	}
	return byteCount
}
