package node

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/rundir"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/transport"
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

func (n *node) getRunDirectoryConfig(id transport.NodeID) rundir.Config {
	return rundir.Config{
		FS: n.config.RunFS, Root: n.config.RunDirectory, NodeID: uint64(id), PeerAddress: n.peerAddress, BootID: n.config.BootID,
		OnWriteError: func(err error) {
			n.config.Logger.Warn("cannot write to --run-dir, so a restart counts as a reboot until a write succeeds", "error", err)
		},
	}
}

// openRunDirectory precedes every write to the Raft log.
func (n *node) openRunDirectory() (err error) {
	if n.runDirectory, err = rundir.Open(n.getRunDirectoryConfig(n.transport.NodeID())); err != nil {
		return fmt.Errorf("--run-dir %s: %w", n.config.RunDirectory, err)
	}
	n.registerCloser("run directory", n.runDirectory.Close)
	return n.directory.removeObsoleteFiles()
}

// removeRunDirectory follows the departure of a node ID. Until then, data that was set aside may return with its stamp.
func (n *node) removeRunDirectory(id transport.NodeID) {
	if err := rundir.Remove(n.getRunDirectoryConfig(id)); err != nil {
		n.config.Logger.Warn("could not remove the node's part of --run-dir", "error", err)
	}
}

// beginConfirmation decides whether peers must confirm the Raft log. It precedes the start of any replica.
// A mismatch never sets the data aside, because all nodes may have been restored deliberately.
func (n *node) beginConfirmation() error {
	verdict := n.runDirectory.GetVerdict()
	if verdict == rundir.Matching || n.directory.isNew {
		n.loadWaiver()
		return n.runDirectory.StartTracking()
	}
	n.writeWaiverNote(nil)
	n.config.Logger.Info("each replica waits until its peers confirm that the data directory is current",
		"local_stamp", verdict.String())
	hasProof := n.proof.current.Load() != nil
	n.host.RequireConfirmation(host.ConfirmationConfig{
		Metadata: n.cluster.GetCopyMetadata(),
		// Nodes that a recovery has given up would otherwise confirm each other in turn.
		RequiresAllVoters: verdict == rundir.Revoked || len(n.proof.get().Successors) > 0,
		ListExtraWitnesses: func() []transport.NodeID {
			return append(n.proof.get().listSurvivors(), n.proof.get().listLaterWitnesses()...)
		},
		ListReplacedMembers:   n.cluster.ListReplacedMembers,
		GetStoredKeyFractions: n.cluster.GetStoredKeyFractions,
		ReviewWaiver:          n.reviewWaiver,
		TrustsDisk:            n.config.TrustsDisk && verdict == rundir.Absent && !hasProof,
		OnConfirmed: func() error {
			n.config.Logger.Info("the data directory is confirmed to be current")
			n.refuteSuccessors()
			if err := n.discardProof(); err != nil {
				return err
			}
			return n.runDirectory.StartTracking()
		},
	})
	return nil
}

// describeResumeRefusal returns peerpb.NodeReport.ResumeRefusal. A sole voter that was rolled back has its usual advice.
func (n *node) describeResumeRefusal(state *metadata.State, status host.ConfirmationStatus) string {
	proof := n.proof.get()
	awaitsWitness := len(status.Awaited) > 0 && !status.AwaitsOnlyReplacedMembers
	if state == nil || !awaitsWitness || status.RequiresRecovery && len(proof.Successors) == 0 {
		return ""
	}
	return proof.describeWait(state, status)
}

// checkStartIsConfirmed returns an error that names what the node waits for, and the command that ends the wait.
func (n *node) checkStartIsConfirmed(state *metadata.State) error {
	status := n.host.GetConfirmationStatus()
	switch refusal := n.describeResumeRefusal(state, status); {
	case refusal != "":
		return errors.New("the node " + refusal)
	case status.RequiresRecovery:
		return errors.New("the node " + metadata.RecoveryAdvice)
	case len(status.Awaited) > 0:
		absent := slices.DeleteFunc(slices.Clone(status.Awaited), func(node transport.NodeID) bool {
			return slices.Contains(status.Running, node)
		})
		return errors.New("the node " + state.DescribeWait(status.Awaited, absent))
	case status.AwaitsOnlyMetadata && n.proof.current.Load() == nil:
		// Its replicas serve. Otherwise one absent metadata voter would take all nodes out of a load balancer.
	case status.IsPending:
		return errors.New("the data directory is not confirmed yet, and the node waits for the current metadata and log entries")
	}
	return nil
}
