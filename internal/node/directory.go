package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/cluster"
	"github.com/lagbound/lagbound/internal/safefile"
	"github.com/lagbound/lagbound/internal/transport"
)

// The data directory holds a lock file, the data of the node's current identity,
// and that of earlier identities until the cluster has replaced them.
const (
	currentName   = "current"
	retiredPrefix = "retired-"

	identityName        = "identity"
	retirementName      = "retirement"
	raftName            = "raft"
	storeName           = "store"
	clusterName         = "cluster"
	checkpointName      = "checkpoint"
	spareCheckpointName = checkpointName + safefile.SpareSuffix
	spillName           = "spill"

	// Below the smaller of minFreeBytes and 1/minFreeDivisor of the disk, only
	// deletes are accepted, which leaves room for compactions and a checkpoint.
	minFreeBytes   = 2 << 30
	minFreeDivisor = 10
)

var (
	identityFormat   = safefile.Format{Name: "identity", Version: 1}
	retirementFormat = safefile.Format{Name: "retirement", Version: 1}
)

// identity ties a node ID to one history of one disk.
type identity struct {
	Name   string           `json:"name"`
	NodeID transport.NodeID `json:"node_id"`
}

// dataDirectory is a locked data directory.
type dataDirectory struct {
	fs       vfs.FS
	root     string
	lock     io.Closer
	identity identity
	// isNew means that the identity is not saved yet.
	isNew bool
}

func lockDataDirectory(fileSystem vfs.FS, root string) (*dataDirectory, error) {
	if err := safefile.CreateDirectory(fileSystem, root); err != nil {
		return nil, fmt.Errorf("--data-dir: %w", err)
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(root, "lock"))
	if err != nil {
		return nil, fmt.Errorf("--data-dir %s is in use by another process, or cannot be locked: %w", root, err)
	}
	return &dataDirectory{fs: fileSystem, root: root, lock: lock}, nil
}

func (d *dataDirectory) getPath(name string) string { return d.fs.PathJoin(d.root, currentName, name) }

func (d *dataDirectory) readIdentity(path string) (stored identity, err error) {
	content, err := safefile.ReadBytes(d.fs, path, identityFormat)
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	return stored, err
}

// readClusterState returns nil if the current data has not joined a cluster.
func (d *dataDirectory) readClusterState() (*cluster.State, error) {
	return cluster.ReadStoredState(d.fs, d.getPath(clusterName))
}

// loadIdentity reads the identity, or chooses a new one if the directory is
// empty or retired. It returns safefile.ErrCorrupt if part of the data is missing.
func (d *dataDirectory) loadIdentity(name string) error {
	_, err := d.fs.Stat(d.getPath(retirementName))
	if err == nil {
		return d.startIdentity(name)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if d.identity, err = d.readIdentity(d.getPath(identityName)); errors.Is(err, fs.ErrNotExist) {
		if state, err := d.readClusterState(); state != nil {
			return fmt.Errorf("%w: %s is missing", safefile.ErrCorrupt, d.getPath(identityName))
		} else if err != nil {
			return err
		}
		return d.startIdentity(name)
	} else if err != nil {
		return err
	}
	if d.identity.Name != name {
		return fmt.Errorf("--name is %q, but --data-dir %s belongs to node %q", name, d.root, d.identity.Name)
	}
	for _, part := range []string{raftName, storeName} {
		entries, err := d.fs.List(d.getPath(part))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if len(entries) == 0 {
			return fmt.Errorf("%w: %s is missing or empty", safefile.ErrCorrupt, d.getPath(part))
		}
	}
	return nil
}

func (d *dataDirectory) startIdentity(name string) error {
	current := d.fs.PathJoin(d.root, currentName)
	if _, err := d.fs.Stat(current); err == nil {
		retired := retiredPrefix + time.Now().UTC().Format("20060102T150405.000")
		if err := d.fs.Rename(current, d.fs.PathJoin(d.root, retired)); err != nil {
			return err
		}
	}
	d.identity, d.isNew = identity{Name: name, NodeID: transport.NodeID(rand.Uint64() | 1)}, true
	return safefile.CreateDirectory(d.fs, current)
}

// saveIdentity is called once the other parts of the data exist, and before the
// node sends any message.
func (d *dataDirectory) saveIdentity() error {
	if !d.isNew {
		return nil
	}
	content, err := json.Marshal(d.identity)
	if err != nil {
		return err
	}
	return safefile.WriteBytes(d.fs, d.getPath(identityName), identityFormat, content)
}

// retireIdentity makes the next start set the data aside and take a new identity.
func (d *dataDirectory) retireIdentity(reason error) error {
	return safefile.WriteBytes(d.fs, d.getPath(retirementName), retirementFormat, []byte(reason.Error()))
}

// wasReplacedIn reports whether the retired data at path is that of a node which has
// left the cluster with the given state. Any other data may be the last copy of a shard.
func (d *dataDirectory) wasReplacedIn(state *cluster.State, path string) bool {
	if stored, err := d.readIdentity(d.fs.PathJoin(path, identityName)); err == nil {
		return state.HasDeparted(stored.NodeID)
	}
	stored, err := cluster.ReadStoredState(d.fs, d.fs.PathJoin(path, clusterName))
	if err != nil || stored == nil {
		return false
	}
	previous := stored.FindNodeByName(d.identity.Name)
	return previous != nil && state.HasDeparted(previous.ID)
}

// pruneRetired deletes the data of the earlier identities that state has replaced,
// except for the newest one's Raft log, which is the evidence if a restored disk ever voted.
func (d *dataDirectory) pruneRetired(state *cluster.State) error {
	names, err := d.fs.List(d.root)
	names = slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, retiredPrefix) || !d.wasReplacedIn(state, d.fs.PathJoin(d.root, name))
	})
	slices.Sort(names)
	for i, name := range names {
		path := d.fs.PathJoin(d.root, name)
		if i < len(names)-1 {
			err = errors.Join(err, d.fs.RemoveAll(path))
		} else {
			for _, pruned := range []string{storeName, checkpointName, spareCheckpointName} {
				err = errors.Join(err, d.fs.RemoveAll(d.fs.PathJoin(path, pruned)))
			}
		}
	}
	return err
}

func (d *dataDirectory) isFull() bool { return d.isBelowReserve(1) }

// isLow reports that the change feed must give up its retention, before writes fail.
func (d *dataDirectory) isLow() bool { return d.isBelowReserve(2) }

// limitRetention lowers maxBytes to a share of the disk that leaves room for
// records, checkpoints and the Raft log.
func (d *dataDirectory) limitRetention(maxBytes int64) int64 {
	const retentionDivisor = 4
	if usage, err := d.fs.GetDiskUsage(d.root); err == nil {
		return min(maxBytes, int64(usage.TotalBytes/retentionDivisor))
	}
	return maxBytes
}

// isBelowReserve returns false on a file system that does not report its usage.
func (d *dataDirectory) isBelowReserve(factor uint64) bool {
	usage, err := d.fs.GetDiskUsage(d.root)
	return err == nil && usage.AvailBytes < factor*min(minFreeBytes, usage.TotalBytes/minFreeDivisor)
}

// measureLogAndCheckpoint returns their size in bytes. It skips the files that
// cannot be read, since they are deleted and replaced meanwhile.
func (d *dataDirectory) measureLogAndCheckpoint() (byteCount uint64) {
	paths := []string{d.getPath(checkpointName), d.getPath(spareCheckpointName)}
	names, _ := d.fs.List(d.getPath(raftName))
	for _, name := range names {
		paths = append(paths, d.fs.PathJoin(d.getPath(raftName), name))
	}
	for _, path := range paths {
		if info, err := d.fs.Stat(path); err == nil {
			byteCount += uint64(info.Size())
		}
	}
	return byteCount
}
