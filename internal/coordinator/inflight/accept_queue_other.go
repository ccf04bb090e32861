//go:build !linux

package inflight

// readQueueLength returns 0, because only Linux reports the length of an accept queue.
func readQueueLength(int) int { return 0 }
