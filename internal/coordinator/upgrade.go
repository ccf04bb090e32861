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

func checkFacetSupport(state *cluster.State) error {
	return state.CheckUpgraded("facets", facetsEntryVersion)
}

// failUnsupported ends and removes the operations that a node of the cluster is too old
// to apply. No retry of them can succeed, and the leader would refuse the others with them.
func (b *shardBatch) failUnsupported(state *cluster.State) {
	outdatedNames := state.ListOutdatedNodes(statemachine.PatchOptionsVersion)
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
