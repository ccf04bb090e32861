package process

import (
	"fmt"
	"os"
	"time"
)

// GetSchedulingTimes returns how long the process's threads have run, and how long they have
// waited for a processor. Both are zero without Linux's /proc.
func GetSchedulingTimes() (running, waiting time.Duration) {
	const directory = "/proc/self/task/"
	threads, _ := os.ReadDir(directory) // An error leaves none.
	for _, thread := range threads {
		data, _ := os.ReadFile(directory + thread.Name() + "/schedstat") // The thread may have exited.
		var threadRunning, threadWaiting time.Duration
		if _, err := fmt.Sscan(string(data), &threadRunning, &threadWaiting); err == nil {
			running, waiting = running+threadRunning, waiting+threadWaiting
		}
	}
	return running, waiting
}
