package node

import (
	"fmt"

	"github.com/dustin/go-humanize"
)

// checkCgroupLimit refuses a memoryLimit under which the kernel would kill the process.
// An error of readCgroupLimit means that no limit is known.
func checkCgroupLimit(memoryLimit int64, readCgroupLimit func() (uint64, error)) error {
	if cgroupLimit, err := readCgroupLimit(); err == nil && uint64(memoryLimit) > cgroupLimit {
		return fmt.Errorf("--memory-limit is %s, expected at most the %s of this process's cgroup; "+
			"lower it, or raise the memory limit of the container or service",
			humanize.IBytes(uint64(memoryLimit)), humanize.IBytes(cgroupLimit))
	}
	return nil
}
