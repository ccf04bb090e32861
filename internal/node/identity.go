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

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/control/cluster"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

var (
	identityFormat    = safefile.Format{Name: "identity", Version: 4, OldestVersion: 1}
	retirementFormat  = safefile.Format{Name: "retirement", Version: 1}
	soleReplicaFormat = safefile.Format{Name: "sole-replica", Version: 1}
)

// rollbackIdentityVersion is the version of identityFormat that the previous release accepts.
// All versions have the same content. They only tell which releases may open the directory.
const rollbackIdentityVersion = 3

// identity ties a node ID to one history of one disk.
type identity struct {
	Name   string           `json:"name"`
	NodeID transport.NodeID `json:"node_id"`
}

func (d *dataDirectory) readIdentity(path string) (stored identity, version uint32, err error) {
	var content []byte
	err = safefile.Read(d.fs, path, identityFormat, func(reader io.Reader) (err error) {
		version = safefile.GetVersion(reader)
		content, err = io.ReadAll(reader)
		return err
	})
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	return stored, version, err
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
	if d.identity, d.identityVersion, err = d.readIdentity(d.getPath(identityName)); errors.Is(err, fs.ErrNotExist) {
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
		if len(slices.DeleteFunc(entries, isOriginFile)) == 0 {
			return fmt.Errorf("%w: %s is missing or empty", safefile.ErrCorrupt, d.getPath(part))
		}
	}
	// An earlier release reads the identity first, and then refuses the directory before it writes to it.
	if d.identityVersion < rollbackIdentityVersion {
		return d.writeIdentity(d.fs, rollbackIdentityVersion)
	}
	return nil
}

func (d *dataDirectory) startIdentity(name string) error {
	current := d.fs.PathJoin(d.root, currentName)
	if _, err := d.fs.Stat(current); err == nil {
		if _, err := d.renameCurrent(retiredPrefix); err != nil {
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
	return d.writeIdentity(d.fs, rollbackIdentityVersion)
}

func (d *dataDirectory) writeIdentity(fileSystem vfs.FS, formatVersion uint32) error {
	content, err := json.Marshal(d.identity)
	if err != nil {
		return err
	}
	format := safefile.Format{Name: identityFormat.Name, Version: formatVersion}
	if err := safefile.WriteBytes(fileSystem, d.getPath(identityName), format, content); err != nil {
		return err
	}
	d.identityVersion = formatVersion
	return nil
}

// isSoleReplica reports whether the data has a shard with no other voter. It needs no metadata.
func (d *dataDirectory) isSoleReplica() bool {
	_, err := d.fs.Stat(d.getPath(soleReplicaName))
	return err == nil
}

// setSoleReplica stores the result of isSoleReplica through fileSystem.
func (d *dataDirectory) setSoleReplica(fileSystem vfs.FS, isSole bool) error {
	path := d.getPath(soleReplicaName)
	switch {
	case isSole == d.isSoleReplica():
		return nil
	case isSole:
		return safefile.WriteBytes(fileSystem, path, soleReplicaFormat, nil)
	default:
		return fileSystem.Remove(path) // If a crash undoes it, the next start repeats it.
	}
}

// retireIdentity makes the next start set the data aside and take a new identity.
func (d *dataDirectory) retireIdentity(reason error) error {
	if err := d.recordUnreadableFile(reason); err != nil {
		return err
	}
	return safefile.WriteBytes(d.fs, d.getPath(retirementName), retirementFormat, []byte(reason.Error()))
}

// findRetiredNodeID returns the ID of the node that wrote the retired data at path, or 0 if it is unreadable.
func (d *dataDirectory) findRetiredNodeID(path string) transport.NodeID {
	if stored, _, err := d.readIdentity(d.fs.PathJoin(path, identityName)); err == nil {
		return stored.NodeID
	}
	stored, err := cluster.ReadStoredState(d.fs, d.fs.PathJoin(path, clusterName))
	if err != nil || stored == nil {
		return 0
	}
	if previous := stored.FindNodeByName(d.identity.Name); previous != nil {
		return previous.ID
	}
	return 0
}

// wasReplacedIn reports whether the retired data at path is that of a node which has left the incarnation
// with the given state. Any other data may be the last copy of a shard, also if a fork has the same node ID.
func (d *dataDirectory) wasReplacedIn(state *metadata.State, path string) bool {
	// Without readable metadata, the data can only be of the first incarnation if there has been no other.
	incarnationID := state.ClusterID
	if stored, _ := cluster.ReadStoredState(d.fs, d.fs.PathJoin(path, clusterName)); stored != nil {
		incarnationID = stored.GetIncarnation().ID
	}
	return incarnationID == state.GetIncarnation().ID && state.WasReplaced(d.findRetiredNodeID(path))
}

// listRetiredSinceReset returns the paths of the data that the node has set aside by itself since the last Reset,
// the newest first.
func (d *dataDirectory) listRetiredSinceReset() (paths []string, err error) {
	names, err := d.fs.List(d.root)
	var resetTime string
	for _, name := range names {
		// A reset by 0.6.0 has left its data, but no file with resetMarkerPrefix.
		if suffix, isReset := strings.CutPrefix(strings.TrimPrefix(name, "."), resetPrefix); isReset {
			resetTime = max(resetTime, suffix)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		suffix, isRetired := strings.CutPrefix(name, retiredPrefix)
		if path := d.fs.PathJoin(d.root, name); isRetired && suffix > resetTime && !d.isInterruptedStart(path) {
			paths = append(paths, path)
		}
	}
	return paths, err
}

// isInterruptedStart reports whether the retired data at path is from a start that ended before saveIdentity.
// No member had that data, and loadIdentity has set it aside without finding any damage.
func (d *dataDirectory) isInterruptedStart(path string) bool {
	_, identityError := d.fs.Stat(d.fs.PathJoin(path, identityName))
	_, retirementError := d.fs.Stat(d.fs.PathJoin(path, retirementName))
	return errors.Is(identityError, fs.ErrNotExist) && errors.Is(retirementError, fs.ErrNotExist)
}

// readFormerMembership describes the member that the node last was. It returns nil if
// the node has set no data aside by itself, or if Reset has run since.
func (d *dataDirectory) readFormerMembership(movedFrom string) (*metadata.FormerMembership, error) {
	paths, err := d.listRetiredSinceReset()
	if len(paths) == 0 {
		return nil, err
	}
	// The newest data may be that of an identity which has never joined.
	for _, path := range paths {
		if former := cluster.ReadFormerMembership(d.fs, d.fs.PathJoin(path, clusterName), d.findRetiredNodeID(path)); former != nil {
			former.MovedFrom = movedFrom
			return former, nil
		}
	}
	return &metadata.FormerMembership{NodeID: d.findRetiredNodeID(paths[0]), MovedFrom: movedFrom}, nil
}

// hasRetiredStore reports whether an earlier identity still has its store.
// Unless state is nil, it must have replaced that identity.
func (d *dataDirectory) hasRetiredStore(state *metadata.State) bool {
	names, _ := d.fs.List(d.root)
	return slices.ContainsFunc(names, func(name string) bool {
		if !strings.HasPrefix(name, retiredPrefix) {
			return false
		}
		path := d.fs.PathJoin(d.root, name)
		_, err := d.fs.Stat(d.fs.PathJoin(path, storeName))
		return err == nil && (state == nil || d.wasReplacedIn(state, path))
	})
}

// pruneRetired deletes the data of the earlier identities that state has replaced,
// except for the newest one's Raft log, which is the evidence if a restored disk ever voted.
// extraNames are further parts of the newest one to delete.
func (d *dataDirectory) pruneRetired(state *metadata.State, extraNames ...string) error {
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
			// The store is last, so that hasRetiredStore is true after a crash.
			indexNames := []string{checkpointName, segmentsName, importName, exportName, spareCheckpointName}
			for _, pruned := range slices.Concat(extraNames, indexNames, []string{storeName}) {
				err = errors.Join(err, d.fs.RemoveAll(d.fs.PathJoin(path, pruned)))
			}
		}
	}
	return err
}
