// Package process measures the resources of the current process.
package process

import (
	"time"

	"golang.org/x/sys/unix"
)

// Usage is the process's memory use.
type Usage struct {
	ResidentBytes     uint64
	PeakResidentBytes uint64
}

func getResourceUsage() (usage unix.Rusage) {
	// Getrusage fails only for an invalid argument.
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return usage
}

// GetCPUTime returns the user and system time since the process started.
func GetCPUTime() time.Duration {
	usage := getResourceUsage()
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
