package main

import (
	"time"

	"github.com/prometheus/procfs"
)

// clockTick is the unit of the times in /proc/PID/stat.
const clockTick = 10 * time.Millisecond

// usage is the cumulative resource use of a server.
type usage struct {
	cpuTime      time.Duration
	writtenBytes int64
}

// sampleUsage includes the children of pid, such as PostgreSQL's backends and Redis's log rewriter.
// The kernel adds the use of a child that has exited to that of its parent.
func sampleUsage(pid int) (sample usage, err error) {
	if _, err := procfs.NewProc(pid); err != nil {
		return sample, err
	}
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		// A process that cannot be read has exited.
		stat, statErr := process.Stat()
		if statErr != nil || stat.PID != pid && stat.PPID != pid {
			continue
		}
		sample.cpuTime += clockTick * time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime)
		if counters, err := process.IO(); err == nil {
			sample.writtenBytes += int64(counters.WriteBytes)
		}
	}
	return sample, err
}
