package cli

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/node"
)

type resetCommand struct {
	DataDir string `required:"" placeholder:"DIR" help:"The data directory of a stopped node."`
}

func (c *resetCommand) Run(streams *streams) error {
	path, err := node.Reset(vfs.Default, c.DataDir)
	if err != nil {
		return err
	}
	result := "The node has no data."
	if path != "" {
		result = fmt.Sprintf("The node's data is now in %s, until you delete it.", escapeText(path))
	}
	_, err = fmt.Fprintln(streams.stdout, result, "Start the node with a member of the cluster in --join.")
	return err
}
