package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestNewGroupCampaignsEarlyWithoutItsFirstVoter(t *testing.T) {
	d := newDriver(t, 2, 3)
	d.step(Activate{})
	d.advanceTicks(campaignStaggerTicks)
	d.syncWrites()
	d.requireSent(raftpb.MsgPreVote, 1, 3)
}
