package node

import (
	"context"
	"syscall"

	"github.com/lagbound/lagbound/internal/base/diskspace"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/membership"
)

// On a small disk, segments shrink until the headroom holds segmentsPerHeadroom of them.
const segmentsPerHeadroom = 16

func (n *node) isDiskFull() bool { return n.disk.ShouldReclaim(diskspace.ClientWrites) }

func (n *node) isDiskLow() bool { return n.disk.ShouldReclaim(diskspace.ChangeFeed) }

// getDiskWindow returns the size of the commands that fit the disk. Each is written to two logs.
func (n *node) getDiskWindow() int64 { return n.disk.GetSpareBytes(diskspace.ClientWrites) / 2 }

// lacksDiskSpace exempts the metadata, whose entries are few.
func (n *node) lacksDiskSpace(group membership.GroupID, pendingBytes int64) bool {
	return group != metadata.MetadataGroup && n.disk.IsExhaustedAfter(pendingBytes)
}

func (n *node) maintainReserve(ctx context.Context) {
	n.disk.MaintainReserve(ctx, func() int64 { return int64(n.store.GetLoad().DiskBytes) })
}

// measureLogAndCheckpoint returns their size in bytes. It skips the files that
// cannot be read, since they are deleted and replaced meanwhile. It also skips
// the segments of the Raft log that the store has linked, because the store counts them.
func (d *dataDirectory) measureLogAndCheckpoint() (byteCount uint64) {
	paths := []string{d.getPath(checkpointName), d.getPath(spareCheckpointName)}
	for _, directory := range []string{d.getPath(raftName), d.getPath(segmentsName), d.getPath(importName)} {
		names, _ := d.fs.List(directory)
		for _, name := range names {
			paths = append(paths, d.fs.PathJoin(directory, name))
		}
	}
	for _, path := range paths {
		info, err := d.fs.Stat(path)
		if err != nil {
			continue
		}
		status, hasStatus := info.Sys().(*syscall.Stat_t)
		if isShared := hasStatus && status.Nlink > 1 && d.fs.PathDir(path) == d.getPath(raftName); !isShared {
			byteCount += uint64(info.Size())
		}
	}
	return byteCount
}
