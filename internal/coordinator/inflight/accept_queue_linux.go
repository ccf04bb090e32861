package inflight

import "golang.org/x/sys/unix"

// readQueueLength returns the length of a listening socket's accept queue, or 0 if that is unknown.
func readQueueLength(descriptor int) int {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return int(info.Unacked) // A listening socket reports the length in this field.
}
