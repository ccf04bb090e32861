package transport

import "golang.org/x/sys/unix"

// delayAcks makes the kernel acknowledge every second small segment, until one has waited 40 ms for another.
func (s *socket) delayAcks() {
	if s.raw != nil {
		// A failure only costs packets.
		_ = s.raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
		})
	}
}
