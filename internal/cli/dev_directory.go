package cli

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/node"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// checkStoredNodes rejects a --nodes that leaves a Raft group of the cluster in --data-dir without a majority.
func (c *devCommand) checkStoredNodes() error {
	if c.DataDir == "" {
		return nil
	}
	// The node itself handles a state that is unreadable.
	state, _ := node.ReadClusterState(filepath.Join(c.DataDir, localcluster.FormatNodeName(0)))
	if state == nil {
		return nil
	}
	// A node whose data is elsewhere may be running without dev.
	isOmitted := map[transport.NodeID]bool{}
	for _, stored := range state.Nodes {
		_, err := os.Stat(filepath.Join(c.DataDir, stored.Name))
		isOmitted[stored.ID] = err == nil
	}
	for index := range c.Nodes {
		if started := state.FindNodeByName(localcluster.FormatNodeName(index)); started != nil {
			isOmitted[started.ID] = false
		}
	}
	for _, group := range append(state.Shards, state.Metadata) {
		remaining := slices.DeleteFunc(slices.Clone(group.Members), func(id transport.NodeID) bool { return isOmitted[id] })
		if 2*len(remaining) <= len(group.Members) {
			return newInvalidArgument(
				"--nodes is %d, which leaves the cluster in --data-dir %s without a majority; expected --nodes %d",
				c.Nodes, c.DataDir, len(state.Nodes))
		}
	}
	return nil
}

// addRestartFlags lets the nodes of a stored cluster run on other ports than before, and without a minority of them.
func addRestartFlags(cluster *localcluster.Cluster) {
	for _, member := range cluster.GetNodes() {
		// The command that restarts a node by hand has no environment.
		member.Arguments = append(member.Arguments, "--run-dir="+member.RunDirectory)
		// The node itself handles a state that is unreadable.
		state, _ := node.ReadClusterState(member.DataDirectory)
		if state == nil {
			continue
		}
		if stored := state.FindNodeByName(member.Name); stored != nil && stored.PeerAddress != member.PeerAddress {
			member.Arguments = append(member.Arguments, "--moved-from="+stored.PeerAddress)
		}
		if len(state.Nodes) > len(cluster.GetNodes()) {
			member.Arguments = append(member.Arguments, "--trust-disk")
		}
	}
}
