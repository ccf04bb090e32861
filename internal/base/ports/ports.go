// Package ports allocates the loopback addresses of local nodes.
package ports

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net"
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
			return addresses, fmt.Errorf("port %d is out of range, expected a base port that keeps every port from 1 to %d", port, math.MaxUint16)
		}
		addresses[i] = fmt.Sprintf("127.0.0.1:%d", port)
		listener, err := net.Listen("tcp", addresses[i])
		if err != nil {
			return addresses, fmt.Errorf("port %d is not available, so stop the process that uses it or choose another --base-port: %w", port, err)
		}
		if err := listener.Close(); err != nil {
			return addresses, err
		}
	}
	return addresses, nil
}
