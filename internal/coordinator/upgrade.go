package coordinator

import (
	"slices"
	"strings"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/control/cluster"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// facetsEntryVersion is the log entry version of the first release that counts facets.
const facetsEntryVersion = 3

// listOutdatedNodes returns the names of the nodes whose recorded log entry version is below entryVersion.
func listOutdatedNodes(state *cluster.State, entryVersion uint32) (names []string) {
	for _, node := range state.Nodes {
		if node.EntryVersion < entryVersion {
			names = append(names, node.Name)
		}
	}
	return names
}

func checkFacetSupport(state *cluster.State) error {
	if names := listOutdatedNodes(state, facetsEntryVersion); len(names) > 0 {
		return apierror.New(apierror.InvalidArgument, "facets need every node to run a release after 0.3.0: the cluster has recorded no upgrade of %s",
			strings.Join(names, ", "))
	}
	return nil
}

// failUnsupported ends and removes the operations that a node of the cluster is too old
// to apply. No retry of them can succeed, and the leader would refuse the others with them.
func (b *shardBatch) failUnsupported(state *cluster.State) {
	outdatedNames := listOutdatedNodes(state, statemachine.PatchOptionsVersion)
	if len(outdatedNames) == 0 {
		return
	}
	cause := apierror.New(apierror.InvalidArgument, "%s: the cluster has recorded no upgrade of %s",
		record.UpgradeRequiredMessage, strings.Join(outdatedNames, ", "))
	b.operations = slices.DeleteFunc(b.operations, func(pending *operation) bool {
		decoder := wire.NewDecoder(pending.encoded)
		if decoded := record.ReadOperation(&decoder); decoded.HasPatchOptions() {
			pending.fail(cause)
		}
		return pending.err != nil
	})
}
