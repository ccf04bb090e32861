package bench

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// listAllowedCPUs returns the CPUs that this process may run on.
func listAllowedCPUs() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, fmt.Errorf("get CPU affinity: %w", err)
	}
	var cpus []int
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// pinProcess restricts every thread of pid to cpus. A new thread inherits its
// creator's affinity, so it repeats until a pass finds no new thread.
func pinProcess(pid int, cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	pinnedThreads := map[int]bool{}
	for previousCount := -1; len(pinnedThreads) > previousCount; {
		previousCount = len(pinnedThreads)
		entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		if err != nil {
			return err
		}
		for _, entry := range entries {
			thread, err := strconv.Atoi(entry.Name())
			if err == nil {
				err = unix.SchedSetaffinity(thread, &set)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set the CPU affinity of thread %s: %w", entry.Name(), err)
			}
			pinnedThreads[thread] = true
		}
	}
	return nil
}
