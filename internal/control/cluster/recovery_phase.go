package cluster

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// beginRecovery must be committed before any other update can follow a shard's recovery. It keeps the data
// of the lost nodes from being deleted. It also cancels the running purges, because a recovered
// shard may have lost their deletes, and recovered metadata their cancellation.
func (s *State) beginRecovery(lost []transport.NodeID) {
	for _, id := range lost {
		if !slices.Contains(s.LostNodes, id) {
			s.LostNodes = append(s.LostNodes, id)
		}
	}
	for i := range s.Purges {
		if job := &s.Purges[i]; job.State == PurgeRunning {
			job.State = PurgeCanceling
		}
	}
}

// isBeingRecovered reports whether a recovery without the member id has begun, and has yet to retire it.
func (s *State) isBeingRecovered(id transport.NodeID) bool {
	return slices.Contains(s.LostNodes, id) && s.FindNode(id) != nil
}

// computeVacantID returns the ID that holds the name of a lost node from the end of its recovery until its replacement.
func computeVacantID(lost transport.NodeID) transport.NodeID {
	return transport.NodeID(record.NewKey(fmt.Sprintf("vacant-%d", uint64(lost))).Hash() | 1)
}

// isVacant reports whether id is the result of computeVacantID for a lost node.
func (s *State) isVacant(id transport.NodeID) bool {
	return slices.ContainsFunc(s.LostNodes, func(lost transport.NodeID) bool { return computeVacantID(lost) == id })
}

// hasFinishedRecovery reports whether a recovery has left each of ids in the position of a lost node.
func (s *State) hasFinishedRecovery(ids []transport.NodeID) bool {
	for _, id := range ids {
		if !s.isVacant(id) {
			return false
		}
	}
	return true
}

// describeUnfinishedRecovery names the members for which isLost holds, or returns "" if there are none.
func (s *State) describeUnfinishedRecovery(isLost func(transport.NodeID) bool) string {
	lost := slices.DeleteFunc(listNodeIDs(s.Nodes), func(id transport.NodeID) bool { return !isLost(id) })
	if len(lost) == 0 {
		return ""
	}
	return fmt.Sprintf("a recovery is unfinished; if it was interrupted, repeat `lagbound recover %s --accept-data-loss`",
		strings.Join(s.listNames(lost), " "))
}
