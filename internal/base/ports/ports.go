// Package ports allocates the loopback addresses of local nodes.
package ports

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"syscall"
)

const (
	portsPerNode = 3
	portStride   = 10
	// Free ports come from below the ephemeral range, so that no outgoing
	// connection takes the port of a node that is restarting.
	firstFreePort = 10000
	freePortCount = 21000
)

// AllocateAddresses returns the HTTP, gRPC and peer addresses of the node at index.
// Free ports come with a reservation, a UDP socket on the first of them, which keeps
// other clusters away while the node is not running.
func AllocateAddresses(basePort, index int) (addresses [portsPerNode]string, reservation net.PacketConn, err error) {
	if basePort != 0 {
		addresses, err = checkPorts(basePort + portStride*index)
		return addresses, nil, err
	}
	for range 100 {
		firstPort := firstFreePort + portsPerNode*rand.IntN(freePortCount/portsPerNode)
		if reservation, err = net.ListenPacket("udp", fmt.Sprintf("127.0.0.1:%d", firstPort)); err != nil {
			continue
		}
		if addresses, err = checkPorts(firstPort); err == nil {
			return addresses, reservation, nil
		}
		_ = reservation.Close() // Nothing was sent on it.
	}
	return addresses, nil, err
}

// checkPorts returns consecutive loopback addresses from firstPort if all are free.
func checkPorts(firstPort int) (addresses [portsPerNode]string, err error) {
	for i := range addresses {
		port := firstPort + i
		if port < 1 || port > math.MaxUint16 {
			return addresses, fmt.Errorf("port %d is out of range, expected a base port that keeps every port from 1 to %d",
				port, math.MaxUint16)
		}
		addresses[i] = fmt.Sprintf("127.0.0.1:%d", port)
		if err := checkPort(port); err != nil {
			return addresses, fmt.Errorf(
				"port %d is not available, so stop the process that uses it or choose another --base-port: %w", port, err)
		}
	}
	return addresses, nil
}

// checkPort binds a loopback socket to port, and closes it. It holds syscall.ForkLock, because a child process
// would keep the port until its exec. It avoids net.Listen, which takes that lock again on macOS.
func checkPort(port int) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	return errors.Join(
		syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}),
		syscall.Close(socket),
	)
}
