package shard

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard/divergence"
)

var (
	errNotCompared   = errors.New("the replica has restarted, and has yet to compare its digest with its peers")
	errDiverged      = errors.New("the replica differs from the majority of its shard, and is being replaced")
	errDisputed      = errors.New("the replica differs from another, and no majority of its shard agrees")
	errDigestPending = errors.New("the replica has yet to be compared with a voter that is computing its digest")
)

// digestScanTimeout is the duration of one scan after which peers no longer wait for this node's digests.
const digestScanTimeout = time.Minute

// digestState is what a replica knows about the equality of its shard's replicas.
type digestState struct {
	// verdict holds a divergence.Verdict.
	verdict atomic.Int32
	// needsComparison is set from a restart until the first comparison after a read barrier.
	needsComparison atomic.Bool
	// hasFailedScan means that the last attempt to complete the digest failed, as on a full disk.
	hasFailedScan atomic.Bool

	// verdictMutex serializes changes of verdict, and is taken before mutex.
	verdictMutex sync.Mutex
	mutex        sync.Mutex
	tracker      divergence.Tracker
}

// GetVerdict returns the result of the replica's comparisons with its shard's voters.
func (r *Replica) GetVerdict() divergence.Verdict { return divergence.Verdict(r.digest.verdict.Load()) }

// GetLastDivergenceTime returns the Unix time at which a replica last had the verdict Diverged, or 0.
func (s *Set) GetLastDivergenceTime() int64 { return s.divergedAt.Load() }

// checkContent returns an error if the replica must not answer from its records.
func (r *Replica) checkContent() error {
	if err := r.checkSnapshotSource(); err != nil {
		return err
	}
	switch {
	case r.digest.needsComparison.Load() && !r.freshness.isConnected.Load():
		return errBehind // The comparison waits for a read barrier.
	case r.digest.needsComparison.Load():
		return errNotCompared
	default:
		return nil
	}
}

// checkSnapshotSource refuses a disputed replica too: its records may be wrong, and its copies would outvote the others.
func (r *Replica) checkSnapshotSource() error {
	switch r.GetVerdict() {
	case divergence.Disputed:
		return errDisputed
	case divergence.Diverged:
		return errDiverged
	default:
		return nil
	}
}

// loadDigest discards the samples and findings, and takes the verdict from the store.
func (r *Replica) loadDigest() {
	d := &r.digest
	d.verdictMutex.Lock()
	defer d.verdictMutex.Unlock()
	_, digest := r.set.config.Store.GetDigest(r.id)
	d.mutex.Lock()
	d.tracker = divergence.NewTracker(digest.IsDiverged)
	d.verdict.Store(int32(d.tracker.CompareWithVoters(nil)))
	d.mutex.Unlock()
	r.sampleDigest()
}

// sampleDigest records the digest of the store's latest commit.
func (r *Replica) sampleDigest() {
	r.digest.mutex.Lock()
	defer r.digest.mutex.Unlock()
	if state, digest := r.set.config.Store.GetDigest(r.id); state != nil {
		r.digest.tracker.AddSample(divergence.NewSample(state, digest))
	}
}

// GetDigests returns nil if the replica takes no part in its group.
func (r *Replica) GetDigests() *peerpb.ReplicaDigests {
	status := r.GetRaftStatus()
	digests := &peerpb.ReplicaDigests{ShardId: r.id, Diverged: r.GetVerdict() == divergence.Diverged}
	digests.LacksDiskSpace = r.lacksDiskSpace()
	for _, member := range status.Members {
		if member.Node == r.set.config.NodeID {
			digests.ReplicaId = member.ReplicaID
		}
	}
	if digests.ReplicaId == 0 || status.IsFenced {
		return nil
	}
	r.sampleDigest() // A scan may have completed or corrected the digest.
	r.digest.mutex.Lock()
	defer r.digest.mutex.Unlock()
	digests.Samples = r.digest.tracker.ListSamples()
	if count := len(digests.Samples); count > 0 && digests.Samples[count-1].GetContentHash() == 0 {
		startedAt := r.set.digestScanStartedAt.Load()
		digests.IsComputing = !r.digest.hasFailedScan.Load() && (startedAt == nil || time.Since(*startedAt) < digestScanTimeout)
	}
	return digests
}

// updateVerdict takes the argument of divergence.Tracker.CompareWithVoters.
func (r *Replica) updateVerdict(voters map[uint64]*peerpb.ReplicaDigests) (isConclusive bool) {
	d, config := &r.digest, &r.set.config
	d.verdictMutex.Lock()
	defer d.verdictMutex.Unlock()
	group := r.getGroup()
	if group == nil {
		return true
	}
	d.mutex.Lock()
	verdict := d.tracker.CompareWithVoters(voters)
	isConclusive = d.tracker.IsConclusive(voters)
	d.mutex.Unlock()
	isChanged, isDiverged := d.verdict.Swap(int32(verdict)) != int32(verdict), verdict == divergence.Diverged
	group.SetDiverged(isDiverged)
	if isDiverged {
		r.set.divergedAt.Store(time.Now().Unix())
	}
	if err := r.checkSnapshotSource(); isChanged && err != nil {
		config.Logger.Error("found a divergence", "shard", r.id, "index", r.GetState().AppliedIndex, "error", err)
	} else if isChanged {
		config.Logger.Info("the divergence is resolved", "shard", r.id)
	}
	if _, stored := config.Store.GetDigest(r.id); stored.IsDiverged != isDiverged && r.ctx.Err() == nil {
		if err := config.Store.SetDiverged(r.id, isDiverged); err != nil {
			config.Logger.Warn("could not store the verdict on a replica, and will retry", "shard", r.id, "error", err)
		}
	}
	return isConclusive
}

// completeDigests scans, one at a time, the replicas whose digest is incomplete: new
// shards, the halves of a split, and data of release 0.3.0 or earlier.
func (s *Set) completeDigests() {
	var yielder concurrent.Yielder
	for isRunning := true; isRunning; isRunning = concurrent.WaitForTick(s.ctx, comparisonInterval) {
		for _, replica := range s.List() {
			if _, digest := s.config.Store.GetDigest(replica.id); digest.IsComplete {
				continue
			}
			s.digestScanStartedAt.Store(new(time.Now()))
			err := s.config.Store.RecomputeDigest(replica.id, func() error {
				yielder.YieldAtLowestPriority()
				return replica.ctx.Err()
			})
			s.digestScanStartedAt.Store(nil)
			replica.digest.hasFailedScan.Store(err != nil)
			if err != nil && replica.ctx.Err() == nil {
				s.config.Logger.Warn("could not compute a digest, and will retry", "shard", replica.id, "error", err)
			}
		}
	}
}
