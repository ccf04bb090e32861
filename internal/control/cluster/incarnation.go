package cluster

import "fmt"

// GetPublicID returns the value of lagboundv1.ClusterHeader, or "" if this node is in no cluster.
func (m *Manager) GetPublicID() string {
	state := m.GetState()
	if state == nil {
		return ""
	}
	return fmt.Sprintf("%016x-%016x", state.ClusterID, state.ClusterID)
}
