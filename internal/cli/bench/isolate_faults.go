//go:build faults

package bench

import (
	"os"
	"slices"

	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func getControlDirectory(node *localcluster.Node) string { return node.DataDirectory + ".faults" }

// enableIsolation gives each node a control directory.
func (c *LocalCluster) enableIsolation() error {
	for _, node := range c.GetNodes() {
		if err := os.Mkdir(getControlDirectory(node), 0o700); err != nil {
			return err
		}
		node.Environment = append(node.Environment, faultinject.DirectoryVariable+"="+getControlDirectory(node))
	}
	return nil
}

// setIsolatedNodes stalls every link to or from a node in isolated, and restores the others.
func (c *LocalCluster) setIsolatedNodes(isolated []*localcluster.Node) error {
	for _, source := range c.GetNodes() {
		links := map[string]faultinject.LinkFault{}
		for _, target := range c.GetNodes() {
			if source != target && (slices.Contains(isolated, source) || slices.Contains(isolated, target)) {
				links[target.PeerAddress] = faultinject.Stall
			}
		}
		if err := faultinject.Apply(getControlDirectory(source), faultinject.Faults{Links: links}); err != nil {
			return err
		}
	}
	return nil
}
