package process

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// GetUsage returns VmRSS and VmHWM, or zeros where /proc is not mounted.
func GetUsage() Usage {
	self, err := procfs.Self()
	if err != nil {
		return Usage{}
	}
	status, err := self.NewStatus()
	if err != nil {
		return Usage{}
	}
	return Usage{ResidentBytes: status.VmRSS, PeakResidentBytes: status.VmHWM}
}

// GetResidentBytes returns VmRSS at less cost than GetUsage, or 0 where /proc is
// not mounted.
func GetResidentBytes() int64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	statm, err := self.Statm()
	if err != nil {
		return 0
	}
	return int64(statm.ResidentBytes())
}

// GetWrittenBytes returns the bytes that the process has written to block devices since it started.
func GetWrittenBytes() uint64 {
	const blockSize = 512
	return blockSize * uint64(getResourceUsage().Oublock)
}

// GetProcessorTimes returns the time since boot of the processors that the process may run on, and how much
// of it they were idle. Both are zero where /proc is not mounted.
func GetProcessorTimes() (total, idle time.Duration) {
	var allowed unix.CPUSet
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	stat, _ := files.Stat() // An error leaves no processors.
	for index, times := range stat.CPU {
		if allowed.IsSet(int(index)) {
			idleSeconds := times.Idle + times.Iowait
			busySeconds := times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ + times.Steal
			total += time.Duration((idleSeconds + busySeconds) * float64(time.Second))
			idle += time.Duration(idleSeconds * float64(time.Second))
		}
	}
	return total, idle
}
