package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/copycheck"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/control/cluster"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// markInterval bounds the age of a copy that a restore can hide by skipping unchanged files.
const markInterval = 10 * time.Second

var errStartCanceled = errors.New("a shutdown was requested during the start")

var (
	unconfirmedFormat = safefile.Format{Name: "unconfirmed", Version: 2, OldestVersion: 1}
	branchFormat      = safefile.Format{Name: "branch-pending", Version: 1}
)

// originMarker serializes the writes of the Raft directory's marker, because each removes all other anchors.
type originMarker struct {
	directory copycheck.Directory
	// lock is a channel, because a goroutine that waits for a mutex stops the clock of testing/synctest.
	lock chan struct{}
}

// renew must also follow each segment rotation. A copy can list the directory before the rotation and
// read the files after it, so that its restore changes no file and only deletes the new segment.
func (m originMarker) renew() error { return m.runLocked(m.directory.Mark) }

func (m originMarker) seal() error { return m.runLocked(m.directory.Seal) }

func (m originMarker) runLocked(writeMarker func() error) error {
	m.lock <- struct{}{}
	defer func() { <-m.lock }()
	return writeMarker()
}

// checkForCopy sets n.directory.isCopy, and fails if the original node is running.
// It precedes every message to a peer, and every write to the Raft log.
func (n *node) checkForCopy(ctx context.Context, peerAddress string, sockets listeners) error {
	d := n.directory
	raftDirectory := copycheck.Directory{FS: d.fs, Path: d.getPath(raftName)}
	if err := d.detectCopy(raftDirectory); err != nil {
		return err
	}
	if err := d.detectPendingBranch(); err != nil {
		return err
	}
	if err := n.refuseDuplicate(ctx, peerAddress, sockets); err != nil {
		return err
	}
	n.originMarker = originMarker{directory: raftDirectory, lock: make(chan struct{}, 1)}
	if err := n.originMarker.renew(); err != nil {
		return err
	}
	n.registerCloser("Raft directory", n.originMarker.seal)
	tasks := concurrent.NewGroup()
	tasks.Start(n.runMarkLoop)
	n.closers = append(n.closers, tasks.Stop)
	if d.isCopy {
		n.config.Logger.Warn("the data directory is a copy, so each replica waits for all other voters of its group")
	}
	return nil
}

func (n *node) runMarkLoop(ctx context.Context) {
	for concurrent.Sleep(ctx, markInterval) {
		// The previous marker stays valid.
		if err := n.originMarker.renew(); err != nil {
			n.config.Logger.Warn("could not renew the origin marker of the Raft directory", "error", err)
		}
	}
}

// detectCopy stores a positive result, which holds across restarts until confirmCopy.
func (d *dataDirectory) detectCopy(raftDirectory copycheck.Directory) error {
	if d.isNew {
		return safefile.CreateDirectory(d.fs, raftDirectory.Path)
	}
	isCopy, err := raftDirectory.IsCopy()
	if err != nil {
		return err
	}
	content, err := safefile.ReadBytes(d.fs, d.getPath(unconfirmedName), unconfirmedFormat)
	d.isCopy = isCopy || !errors.Is(err, fs.ErrNotExist)
	switch {
	case !d.isCopy:
		return nil
	case isCopy || errors.Is(err, safefile.ErrCorrupt):
		// A repair may have followed the recovery of the groups that a copied marker lists.
		return d.saveCopyMarker(nil)
	}
	for reader := wire.NewDecoder(content); len(reader.Remaining()) > 0 && err == nil; err = reader.Err() {
		d.forcedGroups = append(d.forcedGroups, membership.GroupID(reader.ReadUvarint()))
	}
	return err
}

func (d *dataDirectory) saveCopyMarker(forcedGroups []membership.GroupID) error {
	var content []byte
	for _, id := range forcedGroups {
		content = wire.AppendUvarints(content, uint64(id))
	}
	return safefile.WriteBytes(d.fs, d.getPath(unconfirmedName), unconfirmedFormat, content)
}

// detectPendingBranch follows detectCopy. Its marker outlasts that of the unconfirmed
// copy, which the node or an operator may remove before a shard's first election.
func (d *dataDirectory) detectPendingBranch() error {
	_, err := safefile.ReadBytes(d.fs, d.getPath(branchName), branchFormat)
	isAbsent := errors.Is(err, fs.ErrNotExist)
	d.requiresBranch = d.isCopy || !isAbsent
	switch {
	case isAbsent && d.isCopy:
		return safefile.WriteBytes(d.fs, d.getPath(branchName), branchFormat, nil)
	case isAbsent || errors.Is(err, safefile.ErrCorrupt):
		return nil
	}
	return err
}

func (d *dataDirectory) removeMarker(name string) error {
	path := d.getPath(name)
	return errors.Join(d.fs.RemoveAll(path), safefile.SyncDirectory(d.fs, d.fs.PathDir(path)))
}

// confirmCopy lets the next start proceed without confirmations.
func (n *node) confirmCopy() error {
	if err := n.directory.removeMarker(unconfirmedName); err != nil {
		return err
	}
	n.config.Logger.Info("all voters have confirmed that the copied data directory is current")
	return nil
}

// refuseDuplicate fails if this node's ID answers at its recorded address. This
// process does not serve yet, so the answer is another's.
func (n *node) refuseDuplicate(ctx context.Context, peerAddress string, sockets listeners) error {
	state, err := n.directory.readClusterState()
	if state == nil {
		return err
	}
	recorded := state.FindNode(n.transport.NodeID())
	if recorded == nil || recorded.PeerAddress == "" || recorded.PeerAddress == sockets.peer.Addr().String() {
		return nil
	}
	if !n.directory.isCopy && recorded.PeerAddress == peerAddress {
		return nil
	}
	switch presence := n.probeOriginal(ctx, recorded, sockets); {
	case ctx.Err() != nil:
		return errStartCanceled
	case presence == transport.Running:
		return fmt.Errorf("%w: --data-dir %s is a copy of the directory of node %s, which is running at %s; "+
			"stop that node to move it, or restore a backup to create a second cluster",
			cluster.ErrJoinRefused, n.directory.root, recorded.Name, recorded.PeerAddress)
	}
	return nil
}

// probeOriginal waits, if a process holds the recorded address, until that process has answered or ended.
func (n *node) probeOriginal(ctx context.Context, recorded *cluster.Node, sockets listeners) transport.Presence {
	presence := n.transport.ProbeAddress(ctx, recorded.ID, recorded.PeerAddress)
	if presence != transport.Silent {
		return presence
	}
	// The address may lead to a socket of this process.
	n.transport.StartAccepting()
	defer rejectConnections(sockets.http)()
	defer rejectConnections(sockets.grpc)()
	for {
		// A paused process becomes unreachable once its queue of connections is full.
		presence = n.transport.ProbeAddress(ctx, recorded.ID, recorded.PeerAddress)
		if presence == transport.Running || presence == transport.Absent || ctx.Err() != nil {
			return presence
		}
		n.config.Logger.Warn("a process holds this node's recorded address without answering, and may be its original; "+
			"end that process, or turn off its machine and restart this node", "address", recorded.PeerAddress)
	}
}

// checkCopyIsConfirmed returns an error that names the voters which a copied directory awaits.
func (n *node) checkCopyIsConfirmed(state *cluster.State) error {
	awaited, isConfirmed := n.host.GetCopyStatus()
	if isConfirmed {
		return nil
	}
	if len(awaited) == 0 {
		return errors.New("the data directory is a copy, and waits for the current metadata")
	}
	return fmt.Errorf("the data directory is a copy, and the nodes %v have not confirmed that it is current",
		state.ListNamesOrIDs(awaited))
}
