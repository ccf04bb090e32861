package node

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/rundir"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/host"
)

// systemFS is vfs.Default without the faults that a test injects into the data directory's disk.
var systemFS = vfs.Default

// resolveRunDirectory completes the settings of the run directory. The data directory must exist.
func (c *Config) resolveRunDirectory(ownsProcess bool) (err error) {
	if !ownsProcess {
		if c.RunFS == nil {
			c.RunFS = vfs.NewMem()
		}
		return nil
	}
	if c.RunFS = systemFS; c.RunDirectory == "" {
		c.RunDirectory = rundir.GetDefaultRoot()
	}
	if c.BootID, err = rundir.ReadBootID(); err != nil {
		return fmt.Errorf("read the machine's boot ID: %w", err)
	}
	relative, err := filepath.Rel(resolvePath(c.DataDirectory), resolvePath(c.RunDirectory))
	if err == nil && filepath.IsLocal(relative) {
		return fmt.Errorf("--run-dir %s is inside --data-dir %s, expected a directory that no copy of the data includes",
			c.RunDirectory, c.DataDirectory)
	}
	return nil
}

// resolvePath returns the absolute form of path, without symbolic links in the part that exists.
func resolvePath(path string) string {
	path, _ = filepath.Abs(path) // The first use of path reports any error.
	if resolved, err := filepath.EvalSymlinks(path); err == nil || filepath.Dir(path) == path {
		return resolved
	}
	return filepath.Join(resolvePath(filepath.Dir(path)), filepath.Base(path))
}

// openRunDirectory precedes every write to the Raft log.
func (n *node) openRunDirectory(peerAddress string) (err error) {
	n.runDirectory, err = rundir.Open(rundir.Config{
		FS: n.config.RunFS, Root: n.config.RunDirectory,
		NodeID: uint64(n.transport.NodeID()), PeerAddress: peerAddress, BootID: n.config.BootID,
	})
	if err != nil {
		return fmt.Errorf("--run-dir %s: %w", n.config.RunDirectory, err)
	}
	n.registerCloser("run directory", n.runDirectory.Close)
	return n.directory.removeObsoleteFiles()
}

// removeRunDirectory follows the last use of a node ID.
func (n *node) removeRunDirectory() {
	if n.runDirectory == nil {
		return
	}
	if err := n.runDirectory.Remove(); err != nil {
		n.config.Logger.Warn("could not remove the node's part of --run-dir", "error", err)
	}
}

// beginConfirmation decides whether peers must confirm the Raft log. It precedes the start of any replica.
// A mismatch never sets the data aside, because all nodes may have been restored deliberately.
func (n *node) beginConfirmation() error {
	verdict := n.runDirectory.GetVerdict()
	if verdict == rundir.Matching || n.directory.isNew {
		return n.runDirectory.StartTracking()
	}
	n.config.Logger.Info("each replica waits until its peers confirm that the data directory is current",
		"local_stamp", verdict.String())
	n.host.RequireConfirmation(host.ConfirmationConfig{
		Metadata: n.cluster.GetCopyMetadata(),
		// Nodes that a recovery has given up would otherwise confirm each other in turn.
		RequiresAllVoters: verdict == rundir.Revoked,
		TrustsDisk:        n.config.TrustsDisk && verdict == rundir.Absent,
		OnConfirmed: func() error {
			n.config.Logger.Info("the data directory is confirmed to be current")
			return n.runDirectory.StartTracking()
		},
	})
	return nil
}

// handleSuccessor restarts the node without its local stamp at the first contact with each incarnation
// that has given it up. If the recovery ran on a copy by mistake, the node's own voters confirm it again.
func (n *node) handleSuccessor(incarnationID uint64) {
	fact := fmt.Sprintf("successor-%016x", incarnationID)
	hasMet, err := n.runDirectory.HasFact(fact)
	if hasMet {
		return
	}
	if err = errors.Join(err, n.runDirectory.RevokeStamp()); err == nil {
		err = n.runDirectory.RecordFact(fact)
	}
	n.fail(errors.Join(fmt.Errorf("a recovery has given this node up, and continues as incarnation %016x", incarnationID), err))
}

// checkStartIsConfirmed returns an error that names what the node waits for, and the command that ends the wait.
func (n *node) checkStartIsConfirmed(state *metadata.State) error {
	switch status := n.host.GetConfirmationStatus(); {
	case status.RequiresRecovery:
		return errors.New("the node " + metadata.RecoveryAdvice)
	case len(status.Awaited) > 0:
		return errors.New("the node " + state.DescribeWait(status.Awaited, status.Awaited))
	case status.IsPending:
		return errors.New("the data directory is not confirmed yet, and the node waits for the current metadata and log entries")
	}
	return nil
}
