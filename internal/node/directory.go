package node

import (
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/control/cluster"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/index/builder"
)

// The data directory holds a lock file, the data of the node's current identity,
// and that of earlier identities until the cluster has replaced them.
const (
	lockName      = "lock"
	currentName   = "current"
	retiredPrefix = "retired-"
	// resetPrefix marks the data that Reset has set aside, which the node never deletes.
	resetPrefix = "reset-"
	// resetMarkerPrefix begins the name of an empty file with the time of a Reset, which outlasts the deletion of that data.
	resetMarkerPrefix = "." + resetPrefix

	identityName    = "identity"
	retirementName  = "retirement"
	soleReplicaName = "sole-replica"
	raftName        = "raft"
	storeName       = "store"
	clusterName     = "cluster"
	checkpointName  = "checkpoint"
	segmentsName    = checkpointName + builder.SegmentsSuffix
	importName      = checkpointName + builder.ImportSuffix
	exportName      = checkpointName + builder.ExportSuffix
	// Releases up to 0.3.0 kept the previous checkpoint.
	spareCheckpointName = checkpointName + ".spare"
	spillName           = "spill"
	statisticsName      = "term-statistics"
)

// dataDirectory is a locked data directory.
type dataDirectory struct {
	fs       vfs.FS
	root     string
	lock     io.Closer
	identity identity
	// identityVersion is the format version of the stored identity. After the start, identityMutex guards it.
	identityVersion uint32
	identityMutex   sync.Mutex
	// isNew means that the identity is not saved yet.
	isNew bool
}

func lockDataDirectory(fileSystem vfs.FS, root string) (*dataDirectory, error) {
	if err := safefile.CreateDirectory(fileSystem, root); err != nil {
		return nil, fmt.Errorf("--data-dir: %w", err)
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(root, lockName))
	if err != nil {
		return nil, fmt.Errorf("--data-dir %s is in use by another process, or cannot be locked: %w", root, err)
	}
	return &dataDirectory{fs: fileSystem, root: root, lock: lock}, nil
}

func (d *dataDirectory) getPath(name string) string { return d.fs.PathJoin(d.root, currentName, name) }

// ReadClusterState returns the state in the data directory at root, without locking it,
// or nil if that node has not joined a cluster.
func ReadClusterState(root string) (*metadata.State, error) {
	return (&dataDirectory{fs: vfs.Default, root: root}).readClusterState()
}

// readClusterState returns nil if the current data has not joined a cluster.
func (d *dataDirectory) readClusterState() (*metadata.State, error) {
	return cluster.ReadStoredState(d.fs, d.getPath(clusterName))
}
