//go:build !linux

package transport

import "net"

// setUserTimeout does nothing, because only Linux has TCP_USER_TIMEOUT.
func setUserTimeout(net.Conn) error { return nil }
