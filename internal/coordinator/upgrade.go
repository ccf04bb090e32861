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

// failUnsupported ends and removes the operations that a node of the cluster is too old
// to apply. No retry of them can succeed, and the leader would refuse the others with them.
func (b *shardBatch) failUnsupported(state *cluster.State) {
	var outdatedNames []string
	for _, node := range state.Nodes {
		if node.EntryVersion < statemachine.PatchOptionsVersion {
			outdatedNames = append(outdatedNames, node.Name)
		}
	}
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
