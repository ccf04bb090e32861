package process

import "time"

// GetUsage returns the peak resident size in both fields, since the current one
// is not available without cgo.
func GetUsage() Usage {
	peak := uint64(getResourceUsage().Maxrss)
	return Usage{ResidentBytes: peak, PeakResidentBytes: peak}
}

// GetResidentBytes returns 0, for unknown.
func GetResidentBytes() int64 { return 0 }

// GetWrittenBytes returns 0, for unknown.
func GetWrittenBytes() uint64 { return 0 }

// GetProcessorTimes returns zeros, for unknown.
func GetProcessorTimes() (total, idle time.Duration) { return 0, 0 }
