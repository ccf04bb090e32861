package inflight

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// acceptQueue bounds the age of the connections in a socket's accept queue, which the kernel keeps in order of arrival.
type acceptQueue struct {
	acceptedCount int
	// Every connection that is not yet accepted arrived after openedAfter.
	openedAfter time.Time
	// samples holds those whose connections are not all accepted, oldest first.
	samples []queueSample
}

// queueSample says that at most arrivalCount connections had arrived at sampledAt.
type queueSample struct {
	sampledAt    time.Time
	arrivalCount int
}

// recordLength takes a length of the queue that was measured after sampledAt.
func (q *acceptQueue) recordLength(length int, sampledAt time.Time) {
	if length == 0 {
		q.samples = nil // A connection can also leave the queue without an accept.
	}
	q.samples = append(q.samples, queueSample{sampledAt, q.acceptedCount + length})
	for len(q.samples) > 0 && q.samples[0].arrivalCount <= q.acceptedCount {
		q.openedAfter, q.samples = q.samples[0].sampledAt, q.samples[1:]
	}
}

// measureQueue returns the number of connections that wait for an accept, if the kernel reports it.
func measureQueue(socket *net.TCPListener) (length int, isKnown bool) {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return 0, false
	}
	err = rawSocket.Control(func(descriptor uintptr) {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		if isKnown = err == nil && readyCount == 0; !isKnown {
			length = readQueueLength(int(descriptor))
			isKnown = length > 0
		}
	})
	return length, isKnown && err == nil
}
