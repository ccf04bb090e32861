package transport

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// SetAddress sets the peer address of node.
func (t *Transport) SetAddress(node NodeID, address string) {
	if t.GetAddress(node) == address {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.addresses[node]
	t.addresses[node] = address
	t.closeIfUnusedLocked(previous)
}

// RemoveNode forgets the address of node and closes its connection, unless
// another node has the same address.
func (t *Transport) RemoveNode(node NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	address := t.addresses[node]
	delete(t.addresses, node)
	t.closeIfUnusedLocked(address)
}

// GetAddress returns the peer address of node, or "" if it is unknown.
func (t *Transport) GetAddress(node NodeID) string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.addresses[node]
}

func (t *Transport) closeIfUnusedLocked(address string) {
	for _, other := range t.addresses {
		if other == address {
			return
		}
	}
	t.closeConnectionLocked(address)
}

func (t *Transport) closeConnectionLocked(address string) {
	if calls := t.callClients[address]; calls != nil {
		delete(t.callClients, address)
		calls.cancel()
	}
	connection := t.connections[address]
	if connection == nil {
		return
	}
	delete(t.connections, address)
	if err := connection.Close(); err != nil {
		t.config.Logger.Warn("closing a peer connection failed", "address", address, "error", err)
	}
}

func (t *Transport) findAddress(node NodeID) (string, error) {
	if address := t.GetAddress(node); address != "" {
		return address, nil
	}
	return "", status.Errorf(codes.Unavailable, "node %s has no known address", node)
}
