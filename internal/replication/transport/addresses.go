package transport

import (
	"maps"
	"slices"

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
	t.addresses[node] = address
	t.closeCallClientLocked(node)
}

// RemoveNode forgets the address of node, and closes the connection for its unary calls.
func (t *Transport) RemoveNode(node NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.addresses, node)
	t.closeCallClientLocked(node)
}

// GetAddress returns the peer address of node, or "" if it is unknown.
func (t *Transport) GetAddress(node NodeID) string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.addresses[node]
}

// ListAddresses returns the known peer addresses, including those of callers.
func (t *Transport) ListAddresses() []string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Values(t.addresses))
}

// closeCallClientLocked closes the connection to node unless it is to the current address.
func (t *Transport) closeCallClientLocked(node NodeID) {
	if calls := t.callClients[node]; calls != nil && calls.address != t.addresses[node] {
		delete(t.callClients, node)
		calls.cancel()
	}
}

func (t *Transport) findAddress(node NodeID) (string, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.findAddressLocked(node)
}

func (t *Transport) findAddressLocked(node NodeID) (string, error) {
	if address := t.addresses[node]; address != "" {
		return address, nil
	}
	return "", status.Errorf(codes.Unavailable, "node %s has no known address", node)
}
