package transport

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// setUserTimeout fails a connection whose data stays unacknowledged for
// keepaliveTimeout. TCP's backoff would otherwise outlast a partition by far.
func setUserTimeout(connection net.Conn) (err error) {
	raw := getRawConnection(connection)
	if raw == nil {
		return nil
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(keepaliveTimeout.Milliseconds()))
	})
	return errors.Join(controlErr, err)
}
