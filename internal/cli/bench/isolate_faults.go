//go:build faults

package bench

import (
	"os"
	"slices"

	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func getControlDirectory(node *localcluster.Node) string { return node.DataDirectory + ".faults" }

// enableIsolation gives node a control directory.
func enableIsolation(node *localcluster.Node) error {
	node.Environment = append(node.Environment, faultinject.DirectoryVariable+"="+getControlDirectory(node))
	return os.Mkdir(getControlDirectory(node), 0o700)
}

// setIsolatedNodes stalls every link to or from a node in isolated, and restores the others.
// The isolated nodes of one zone still reach each other.
func (c *LocalCluster) setIsolatedNodes(isolated []*localcluster.Node) error {
	for _, source := range c.GetNodes() {
		links := map[string]faultinject.LinkFault{}
		for _, target := range c.GetNodes() {
			isSourceIsolated, isTargetIsolated := slices.Contains(isolated, source), slices.Contains(isolated, target)
			areTogether := source == target || c.getZone(source) != "" && c.getZone(source) == c.getZone(target)
			if isSourceIsolated != isTargetIsolated || isSourceIsolated && !areTogether {
				links[target.PeerAddress] = faultinject.Stall
			}
		}
		if err := faultinject.Apply(getControlDirectory(source), faultinject.Faults{Links: links}); err != nil {
			return err
		}
	}
	return nil
}
