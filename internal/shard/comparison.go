package shard

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	comparisonInterval = time.Second
	// comparisonTimeout bounds the delay that a silent peer adds to a restart or a snapshot.
	comparisonTimeout = 500 * time.Millisecond
	// verdictTimeout bounds the wait for a voter that responds, but is far behind.
	verdictTimeout = 2 * time.Second
)

type replicaKey struct{ shardID, replicaID uint64 }

func (s *Set) runComparisons() {
	for concurrent.WaitForTick(s.ctx, comparisonInterval) {
		replicas := s.List()
		for _, replica := range replicas {
			if group := replica.getGroup(); group != nil {
				group.SetServing(replica.GetIndexStatus().Serving)
			}
		}
		s.compareDigests(replicas...)
	}
}

// waitForVerdict repeats the comparison until the voters that respond have sampled one
// common log position. On a busy shard that can take one sample interval.
func (r *Replica) waitForVerdict() {
	ctx, cancel := context.WithTimeout(r.ctx, verdictTimeout)
	defer cancel()
	for isRunning := true; isRunning; isRunning = concurrent.Sleep(ctx, barrierRetryDelay) {
		if r.set.compareDigests(r) {
			return
		}
	}
}

// compareDigests updates the verdicts of replicas, with one call to each node that shares a shard with them.
func (s *Set) compareDigests(replicas ...*Replica) (isConclusive bool) {
	isConclusive = true
	digests := s.fetchDigests(replicas)
	for _, replica := range replicas {
		own, group := replica.GetDigests(), replica.getGroup()
		if own == nil || group == nil {
			continue
		}
		digests[replicaKey{own.ShardId, own.ReplicaId}] = own
		voters := map[uint64]*peerpb.ReplicaDigests{}
		var replacedIDs []uint64
		for _, member := range group.GetStatus().Members {
			reported := digests[replicaKey{replica.id, member.ReplicaID}]
			if !member.Learner {
				voters[member.ReplicaID] = reported
			}
			if reported.GetDiverged() || reported.GetLacksDiskSpace() {
				replacedIDs = append(replacedIDs, member.ReplicaID)
			}
		}
		isConclusive = replica.updateVerdict(voters) && isConclusive
		group.ReplaceReplicas(replacedIDs)
	}
	return isConclusive
}

func (s *Set) fetchDigests(replicas []*Replica) map[replicaKey]*peerpb.ReplicaDigests {
	shardIDs := map[transport.NodeID][]uint64{}
	for _, replica := range replicas {
		for _, member := range replica.GetRaftStatus().Members {
			if member.Node != s.config.NodeID {
				shardIDs[member.Node] = append(shardIDs[member.Node], replica.id)
			}
		}
	}
	ctx, cancel := context.WithTimeout(s.ctx, comparisonTimeout)
	defer cancel()
	nodes := slices.Collect(maps.Keys(shardIDs))
	responses := make([]*peerpb.GetDigestsResponse, len(nodes))
	concurrent.RunParallel(len(nodes), func(i int) {
		client := peerpb.NewDigestsClient(s.config.Transport.GetConnection(nodes[i]))
		// A node that is down, or runs release 0.3.0, counts neither for nor against a replica.
		responses[i], _ = client.GetDigests(ctx, &peerpb.GetDigestsRequest{ShardIds: shardIDs[nodes[i]]})
	})
	digests := map[replicaKey]*peerpb.ReplicaDigests{}
	for _, response := range responses {
		for _, reported := range response.GetReplicas() {
			digests[replicaKey{reported.GetShardId(), reported.GetReplicaId()}] = reported
		}
	}
	return digests
}
