package node

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

// loadClusterVersion raises the gate to the stored cluster version, before any part of the node writes a file.
func (n *node) loadClusterVersion() error {
	state, _ := n.directory.readClusterState() // Opening the cluster's files reports any error.
	if state == nil {
		return nil
	}
	return n.adoptClusterVersion(state)
}

// adoptClusterVersion raises the gate. A new or restored directory has missed the first step of the finalization.
func (n *node) adoptClusterVersion(state *metadata.State) error {
	if state.GetClusterVersion() == version.Current {
		if err := n.directory.requireCurrentRelease(n.directory.fs); err != nil {
			return err
		}
	}
	n.versionGate.Raise(state.GetClusterVersion())
	return nil
}

// requireCurrentRelease durably makes earlier releases refuse the directory.
// They read the identity before they write anything, and stop at its format version.
func (d *dataDirectory) requireCurrentRelease(fileSystem vfs.FS) error {
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	if d.identityVersion == identityFormat.Version {
		return nil
	}
	return d.writeIdentity(fileSystem, identityFormat.Version)
}
