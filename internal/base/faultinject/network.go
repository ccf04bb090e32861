package faultinject

import (
	"context"
	"errors"
	"net"
	"syscall"
)

// faultyConnection is a connection that this node opened to address.
type faultyConnection struct {
	net.Conn
	injector *Injector
	address  string
	// lifetime ends with Close.
	lifetime context.Context
	cancel   context.CancelFunc
}

// Dial opens a TCP connection that is subject to the link faults of address.
func (i *Injector) Dial(ctx context.Context, address string) (net.Conn, error) {
	if err := i.waitForLink(ctx, address, false); err != nil {
		return nil, err
	}
	connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	lifetime, cancel := context.WithCancel(context.Background())
	return &faultyConnection{Conn: connection, injector: i, address: address, lifetime: lifetime, cancel: cancel}, nil
}

// waitForLink blocks while the link to address is stalled in the given direction.
func (i *Injector) waitForLink(ctx context.Context, address string, isResponse bool) error {
	for {
		faults := i.current.Load()
		fault := faults.Links[address]
		if fault == Reset {
			return syscall.ECONNRESET
		}
		if fault == "" || fault == StallResponses && !isResponse {
			return nil
		}
		select {
		case <-faults.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *faultyConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if linkErr := c.injector.waitForLink(c.lifetime, c.address, true); linkErr != nil {
		return 0, errors.Join(linkErr, c.Close())
	}
	return count, err
}

func (c *faultyConnection) Write(buffer []byte) (int, error) {
	if err := c.injector.waitForLink(c.lifetime, c.address, false); err != nil {
		return 0, errors.Join(err, c.Close())
	}
	return c.Conn.Write(buffer)
}

func (c *faultyConnection) Close() error {
	c.cancel()
	return c.Conn.Close()
}
