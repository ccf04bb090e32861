package shard

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	comparisonInterval = time.Second
	// comparisonTimeout bounds the delay that a silent peer adds to a restart or a snapshot.
	comparisonTimeout = 500 * time.Millisecond
	// verdictTimeout bounds the wait for a voter that responds, but is far behind.
	verdictTimeout = 2 * time.Second
	// digestWaitTimeout bounds a snapshot's wait for a voter's digest, below the time after which its stream stalls.
	digestWaitTimeout = 10 * time.Second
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

// waitForVerdicts repeats the comparison of each replica until the voters that respond have sampled one
// common log position, and then calls onVerdict. On a busy shard that can take one sample interval.
func (s *Set) waitForVerdicts(replicas []*Replica, onVerdict func(*Replica)) {
	ctx, cancel := context.WithTimeout(s.ctx, verdictTimeout)
	defer cancel()
	for len(replicas) > 0 {
		inconclusive := s.compareDigests(replicas...)
		for _, replica := range replicas {
			if !slices.Contains(inconclusive, replica) {
				onVerdict(replica)
			}
		}
		if replicas = inconclusive; len(replicas) > 0 && !concurrent.Sleep(ctx, barrierRetryDelay) {
			break
		}
	}
	for _, replica := range replicas {
		onVerdict(replica)
	}
}

// confirmSnapshot repeats the comparison until it covers the records of state, and returns an error if they
// must not be copied. The digests from before a split do not count: each half computes its own from the records.
func (r *Replica) confirmSnapshot(state *store.ShardState) error {
	var splitIndex uint64
	if count := len(state.Splits); count > 0 {
		splitIndex = state.Splits[count-1].Index
	}
	startedAt := time.Now()
	for computingAt := startedAt; ; {
		r.set.compareDigests(r)
		r.digest.mutex.Lock()
		isPending, isComputing := r.digest.tracker.GetPendingComparisons(splitIndex)
		r.digest.mutex.Unlock()
		if isComputing {
			computingAt = time.Now()
		}
		if err := r.checkSnapshotSource(); err != nil || !isPending || time.Since(computingAt) > verdictTimeout {
			return err
		}
		if isComputing && time.Since(startedAt) > digestWaitTimeout {
			return errDigestPending
		}
		if !concurrent.Sleep(r.ctx, barrierRetryDelay) {
			return r.ctx.Err()
		}
	}
}

// ConfirmRecords returns an error if what the node has derived from its replicas' records must not be copied.
func (s *Set) ConfirmRecords() error {
	for _, replica := range s.List() {
		if err := replica.confirmSnapshot(replica.GetState()); err != nil {
			return fmt.Errorf("shard %d: %w", replica.id, err)
		}
	}
	return nil
}

// compareDigests updates the verdicts of replicas, with one call to each node that shares a shard with them.
func (s *Set) compareDigests(replicas ...*Replica) (inconclusive []*Replica) {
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
		if !replica.updateVerdict(voters) {
			inconclusive = append(inconclusive, replica)
		}
		group.ReplaceReplicas(replacedIDs)
	}
	return inconclusive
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
		// A node that is down counts neither for nor against a replica.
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
