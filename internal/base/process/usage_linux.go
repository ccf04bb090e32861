package process

import "github.com/prometheus/procfs"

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
