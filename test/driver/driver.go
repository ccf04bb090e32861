// Package driver sends a seeded workload to a cluster through recording clients, and waits
// for the cluster to recover and converge. The fault tests and the simulation share it.
package driver

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/test/checker"
)

const (
	// RequestTimeout limits each request of the workload.
	RequestTimeout = 1500 * time.Millisecond
	// PollInterval is the time between two checks of a condition.
	PollInterval = 25 * time.Millisecond
)

// Node is a node that receives requests.
type Node interface {
	GetClient() *checker.Client
	CheckReady(context.Context) error
	// SampleStatus records the node's index lag and memory.
	SampleStatus(context.Context)
}

// ComparableNode is a pointer type that implements Node.
type ComparableNode interface {
	comparable
	Node
}

// Driver drives one cluster.
type Driver[N ComparableNode] struct {
	Seed         uint64
	Recorder     *checker.Recorder
	ReplicaCount int
	// RecoveryTimeout limits every wait for something that must happen.
	RecoveryTimeout time.Duration
	// HotSetLifetime is how long an id stays hot, or 0 for the whole run. It bounds the
	// writes with unknown outcomes on one id, in which linearization time is exponential.
	HotSetLifetime time.Duration
	// PurgeInterval is the least mean time between the starts of two purges.
	PurgeInterval time.Duration
	OmitsPurges   bool
	// RateDivisor lowers the rate of requests and polls, and RecordDivisor the number of ids. Zero means 1.
	RateDivisor, RecordDivisor int
	// SnapshotDivisor confines snapshots to the last part of that many of the hash range. Zero means 1.
	SnapshotDivisor int
	// UsesLists adds the field sizes, and filters with it, exists, $id and $or.
	UsesLists atomic.Bool
	// UsesText adds the fields of checker.NewTextSchema, filters with them, and text searches.
	UsesText atomic.Bool
	// IsFinalized says that no node runs an earlier release, or can return to one.
	IsFinalized atomic.Bool
	// ListNodes returns the nodes that have not been decommissioned, except those in excluded.
	ListNodes func(excluded ...N) []N
	// Fatalf must not return.
	Fatalf, LogEvent func(format string, arguments ...any)
	// Workload is nil until StartWorkload.
	Workload *Workload[N]
}

func (d *Driver[N]) scaleInterval(interval time.Duration) time.Duration {
	return interval * time.Duration(max(d.RateDivisor, 1))
}

// PollUntil calls check until it returns nil or RecoveryTimeout has passed, and
// returns its last error. check must set a timeout on its requests.
func (d *Driver[N]) PollUntil(check func() error) error {
	for deadline := time.Now().Add(d.RecoveryTimeout); ; time.Sleep(d.scaleInterval(PollInterval)) {
		if err := check(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// WaitUntil is pollUntil with a timeout for each check, and fails the test.
func (d *Driver[N]) WaitUntil(description string, check func(context.Context) error) {
	attemptCount := 0
	err := d.PollUntil(func() error {
		// The timeout grows, so that a slow machine is not taken for a stuck cluster.
		attemptCount++
		ctx, cancel := context.WithTimeout(context.Background(), RequestTimeout*time.Duration(min(attemptCount, 8)))
		defer cancel()
		return check(ctx)
	})
	if err != nil {
		d.Fatalf("timeout of %s while waiting until %s: %v", d.RecoveryTimeout, description, err)
	}
}

// ConvertCall returns the failure of call as an error, or nil.
func ConvertCall(call checker.Call) error {
	if call.Code == "" {
		return nil
	}
	return fmt.Errorf("node %s: %s: %s", call.Node, call.Code, call.Message)
}

// GetStatus repeats a status request at node until it succeeds.
func (d *Driver[N]) GetStatus(node N) (status *lagboundv1.StatusResponse) {
	d.WaitUntil("status succeeds", func(ctx context.Context) error {
		var call checker.Call
		status, call = node.GetClient().GetStatus(ctx)
		return ConvertCall(call)
	})
	return status
}

// WaitUntilRepaired waits for what an operator would before the next failure:
// every node is ready, and reports a full set of serving replicas for each shard.
func (d *Driver[N]) WaitUntilRepaired() {
	d.WaitUntil("the cluster is repaired", func(ctx context.Context) error {
		for _, node := range d.ListNodes() {
			if err := node.CheckReady(ctx); err != nil {
				return err
			}
			status, call := node.GetClient().GetStatus(ctx)
			if err := cmp.Or(ConvertCall(call), d.CheckReplicas(status)); err != nil {
				return fmt.Errorf("status at %v: %w", node, err)
			}
		}
		return nil
	})
}

// CheckReplicas returns an error unless each shard has a leader, and exactly ReplicaCount replicas that all serve.
func (d *Driver[N]) CheckReplicas(status *lagboundv1.StatusResponse) error {
	for _, shard := range status.GetShards() {
		servingNodes := map[string]bool{}
		for _, replica := range shard.Replicas {
			if replica.State == lagboundv1.ReplicaState_REPLICA_STATE_SERVING {
				servingNodes[replica.Node] = true
			}
		}
		if shard.Leader == "" || len(servingNodes) != d.ReplicaCount || len(shard.Replicas) != d.ReplicaCount {
			return fmt.Errorf("expected a leader and %d serving replicas: %v", d.ReplicaCount, shard)
		}
	}
	return nil
}
