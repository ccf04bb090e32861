// Package node wires one node together, and decides what happens when a part of
// it fails.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/diskspace"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/control/cluster"
	"github.com/lagbound/lagbound/internal/control/cluster/discovery"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/frontend/tracing"
	"github.com/lagbound/lagbound/internal/replication/replica"
)

const (
	// closeTimeout bounds a shutdown, since a failed part may never close.
	closeTimeout = 5 * time.Second
	restartDelay = time.Second
)

// ErrRestart asks the caller to run the same command line in a fresh process.
// The cause has been logged.
var ErrRestart = errors.New("the node must restart")

// dialPeer is nil, which selects plain TCP, except in a build with the tag "faults".
var dialPeer func(ctx context.Context, address string) (net.Conn, error)

// Run serves until ctx ends, and then shuts down gracefully.
func Run(ctx context.Context, config Config) error {
	if config.Name == "" {
		return errors.New("--name is empty")
	}
	plan, err := memory.NewPlan(config.MemoryLimit)
	if err != nil {
		return fmt.Errorf("--memory-limit: %w", err)
	}
	ownsProcess := config.FS == nil
	if ownsProcess {
		if err := checkCgroupLimit(config.MemoryLimit, memlimit.FromCgroup); err != nil {
			return err
		}
		config.FS, config.DialPeer, config.SkipsCloseOnRestart = vfs.Default, dialPeer, true
		memory.ReleaseExecutablePages()
		config.LookupHost = net.DefaultResolver.LookupHost
		if runtime.GOMAXPROCS(0) > plan.MaxProcessors {
			runtime.GOMAXPROCS(plan.MaxProcessors)
		}
	}
	loaded, err := config.loadCredentials()
	if err != nil {
		return err
	}
	tracer, err := tracing.NewTracer(tracing.Config{
		SlowQueryThreshold: config.SlowQueryThreshold, Endpoint: config.OTLPEndpoint,
		NodeName: config.Name, Version: config.Version, Logger: config.Logger,
	})
	if err != nil {
		return err
	}
	defer tracer.Close()
	sockets, err := config.listen()
	if err != nil {
		return err
	}
	defer sockets.close()
	directory, err := lockDataDirectory(config.FS, config.DataDirectory)
	if err != nil {
		return err
	}
	defer directory.lock.Close()
	if err := config.resolveRunDirectory(ownsProcess); err != nil {
		return err
	}

	config.FS = safefile.NewDamageReportingFS(config.FS, config.DataDirectory)
	disk := diskspace.Open(config.FS, config.DataDirectory, config.Logger)
	config.FS = disk.NewWaitingFS(ctx)
	directory.fs = config.FS

	n := newNode(config, plan, directory, disk, loaded)
	n.tracer = tracer
	if ownsProcess {
		governorContext, stopGovernor := context.WithCancel(context.Background())
		defer stopGovernor()
		go plan.RunGovernor(governorContext, n.requests, process.GetResidentBytes, n.countReplicas)
	}
	hasStarted, err := n.serveUntilStopped(ctx, sockets)
	err = n.handleFailure(err, hasStarted)
	// A failed part may hang or panic while it closes, and a restart frees it anyway.
	if !config.SkipsCloseOnRestart || !errors.Is(err, ErrRestart) {
		n.close()
	}
	return err
}

// serveUntilStopped returns the first failure, or nil after a graceful shutdown.
// hasStarted is false if the start itself returned the error.
func (n *node) serveUntilStopped(ctx context.Context, sockets listeners) (hasStarted bool, err error) {
	started := make(chan error, 1)
	go func() { started <- n.start(ctx, sockets) }()
	select {
	case err = <-started:
		if err != nil {
			return false, err
		}
	case err = <-n.failures:
		// A part that fails while it opens may never return.
		select {
		case startError := <-started:
			err = errors.Join(err, startError)
		case <-time.After(closeTimeout):
		}
		return true, err
	}
	select {
	case <-ctx.Done():
		n.drain()
	case err = <-n.failures:
		if errors.Is(err, cluster.ErrDecommissioned) {
			n.drainRequests()
		}
	}
	return true, err
}

// handleFailure returns what Run should return after err. An error during the
// start would only recur, so it does not cause a restart.
func (n *node) handleFailure(err error, hasStarted bool) error {
	logger := n.config.Logger
	switch {
	case err == nil, errors.Is(err, errStartCanceled):
		return nil
	case errors.Is(err, cluster.ErrDecommissioned):
		logger.Info("the node was decommissioned, and stops")
		n.removeRunDirectory(n.directory.identity.NodeID)
		return nil
	case errors.Is(err, errGivenUp), errors.Is(err, errLaterWitness), errors.Is(err, errDataIsReadable):
		// None recurs, and a node that was given up would answer during a delay.
		logger.Error("the node stops", "error", err)
		return ErrRestart
	case errors.Is(err, discovery.ErrJoinRefused), errors.Is(err, safefile.ErrUnsupportedVersion):
		return err
	case errors.Is(err, replica.ErrStaleDisk), errors.Is(err, replica.ErrCorrupt), errors.Is(err, safefile.ErrCorrupt):
		if n.hasOnlyCopy(err) {
			return fmt.Errorf("the data in %s is damaged or out of date, and the cluster has no other replica: %w",
				n.config.DataDirectory, err)
		}
		logger.Error("the node's data is damaged or out of date, so it is set aside and copied again from other replicas",
			"error", err)
		if retireErr := n.directory.retireIdentity(err); retireErr != nil {
			logger.Error("could not retire the node's identity", "error", retireErr)
			time.Sleep(restartDelay)
		}
		return ErrRestart
	case hasStarted, errors.Is(err, syscall.ENOSPC) && !errors.Is(err, context.Canceled):
		logger.Error("the node failed", "error", err)
		time.Sleep(restartDelay)
		return ErrRestart
	default:
		return err
	}
}

// hasOnlyCopy reads the disk, because damage is often found before the state is loaded.
func (n *node) hasOnlyCopy(failure error) bool {
	state, err := n.directory.readClusterState()
	if err != nil {
		n.config.Logger.Warn("could not read the cluster's replica count", "error", err)
	}
	if state = cmp.Or(state, n.appliedState.Load()); state == nil {
		return n.directory.isSoleReplica()
	}
	switch {
	case state.ReplicaCount == 1:
		return true
	case errors.Is(failure, cluster.ErrRetired):
		return false
	case errors.Is(failure, replica.ErrStaleDisk):
		// On a stale disk, the recorded voters are outdated.
		newest := n.cluster.GetDiscoverer().FetchNewestState(context.Background(), state)
		return newest.FindNode(n.transport.NodeID()) != nil && n.isSoleVoter(newest)
	}
	return n.isSoleVoter(state)
}

// isSoleVoter reports whether state has a shard whose only voter is this node, as a recovery can leave it.
func (n *node) isSoleVoter(state *metadata.State) bool {
	self := state.FindNodeByName(n.config.Name)
	return self != nil && slices.ContainsFunc(state.Shards, func(shard metadata.Shard) bool {
		return len(shard.Members) == 1 && shard.Members[0] == self.ID
	})
}
