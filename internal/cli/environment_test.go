package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

func TestVariableOfEachFlagFollowsItsName(t *testing.T) {
	var checkCommand func(*kong.Node)
	checkCommand = func(command *kong.Node) {
		for _, flag := range command.Flags {
			if len(flag.Envs) > 0 && !slices.Contains(flag.Envs, "-") {
				require.Contains(t, flag.Envs, "LAGBOUND_"+strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_")))
			}
		}
		for _, child := range command.Children {
			checkCommand(child)
		}
	}
	checkCommand(kong.Must(&commands{}, kong.DefaultEnvars("LAGBOUND"),
		kong.NamedMapper("addresses", newListMapper(splitAddresses)), kong.NamedMapper("names", newListMapper(splitNames)),
		kong.Vars{"endpoint": "", "timeout": "1s", "connect_timeout": "1s"}).Model.Node)
}
