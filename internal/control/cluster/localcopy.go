package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

var localCopyFormat = safefile.Format{Name: "cluster-state", Version: 1}

var errClosed = errors.New("the cluster manager is closed or has failed")

// localCopy is the newest committed state that this node has seen.
type localCopy struct {
	// current has been stored and delivered to OnState.
	current atomic.Pointer[metadata.EncodedState]
	// changed is closed and replaced after each change of current.
	changed atomic.Pointer[chan struct{}]
	// requestLearnedAt is when the RequestIDs of current last changed.
	requestLearnedAt atomic.Pointer[time.Time]
	// requestTimes is nil before the first state.
	requestTimes atomic.Pointer[metadata.RequestTimes]

	// mutex serializes changes, and guards the remaining fields.
	mutex sync.Mutex
	file  *peerpb.LocalCopy
	// loaded is the state that Open read, until Start delivers it.
	loaded   *metadata.EncodedState
	isClosed bool
}

func (c *localCopy) getRequestTimes() metadata.RequestTimes {
	if times := c.requestTimes.Load(); times != nil {
		return *times
	}
	return nil
}

// watch returns a channel that closes at the next change. Call it before
// reading the state.
func (c *localCopy) watch() <-chan struct{} { return *c.changed.Load() }

func (c *localCopy) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
}

func (m *Manager) getPath(format safefile.Format) string {
	return m.config.FS.PathJoin(m.config.Directory, format.Name)
}

// readLocalCopy returns a nil state if the node has not joined a cluster.
func readLocalCopy(fileSystem vfs.FS, directory string) (file *peerpb.LocalCopy, state *metadata.EncodedState, err error) {
	file = &peerpb.LocalCopy{}
	content, err := safefile.ReadBytes(fileSystem, fileSystem.PathJoin(directory, localCopyFormat.Name), localCopyFormat)
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil, nil
	}
	if err == nil {
		err = proto.Unmarshal(content, file)
	}
	if err == nil && len(file.State) > 0 {
		state, err = metadata.DecodeState(file.State)
	}
	return file, state, err
}

// ReadStoredState returns a state from a Config.Directory without opening a Manager,
// or nil if the node has not joined a cluster. It fails only if no copy is readable.
func ReadStoredState(fileSystem vfs.FS, directory string) (*metadata.State, error) {
	_, state, copyErr := readLocalCopy(fileSystem, directory)
	if state != nil {
		return state.State, nil
	}
	value, registerErr := readRegister(fileSystem, directory)
	if value != nil {
		return value.state.State, nil
	}
	return nil, errors.Join(copyErr, registerErr)
}

func (m *Manager) loadLocalCopy() (err error) {
	local := &m.localCopy
	local.changed.Store(new(make(chan struct{})))
	local.file, local.loaded, err = readLocalCopy(m.config.FS, m.config.Directory)
	if err := errors.Join(err, m.loadIncarnation(local.loaded)); err != nil || local.loaded == nil {
		return err
	}
	m.updateTransport(nil, local.loaded.State)
	return nil
}

func (m *Manager) writeLocalCopyLocked(file *peerpb.LocalCopy) error {
	content, err := proto.Marshal(file)
	if err != nil {
		return err
	}
	if err := safefile.WriteBytes(m.config.FS, m.getPath(localCopyFormat), localCopyFormat, content); err != nil {
		return err
	}
	m.localCopy.file = file
	return nil
}

func (m *Manager) deliverStoredState() error {
	local := &m.localCopy
	local.mutex.Lock()
	defer local.mutex.Unlock()
	loaded := local.loaded
	if loaded == nil {
		return nil
	}
	local.loaded = nil
	if err := m.deliverStateLocked(loaded); err != nil {
		return err
	}
	m.reportDeparture(loaded.State)
	return nil
}

// AdoptBytes is adoptState for an encoded state, but waits for the disk only until ctx ends.
// An adoption that has started continues.
func (m *Manager) AdoptBytes(ctx context.Context, data []byte) error {
	state, err := metadata.DecodeState(data)
	if err != nil {
		return err
	}
	if current := m.GetState(); current != nil && current.ClusterID == state.ClusterID && current.Version >= state.Version {
		return nil
	}
	select {
	case m.adoptionToken <- struct{}{}:
		done := make(chan error, 1)
		go func() {
			defer func() { <-m.adoptionToken }()
			done <- m.adoptState(state)
		}()
		select {
		case err := <-done:
			return err
		case <-ctx.Done():
		}
	case <-ctx.Done():
	}
	return fmt.Errorf("node %s has not stored metadata version %d, so its disk may be full or hung: %w",
		m.config.Self.Name, state.Version, ctx.Err())
}

// adoptState makes a committed state the local copy, unless that is newer.
func (m *Manager) adoptState(state *metadata.EncodedState) error {
	local := &m.localCopy
	local.mutex.Lock()
	defer local.mutex.Unlock()
	previous := m.GetState()
	switch {
	case previous != nil && previous.ClusterID != state.ClusterID:
		return fmt.Errorf("the state is of cluster %016x, but this node is in cluster %016x", state.ClusterID, previous.ClusterID)
	case previous != nil && previous.Version >= state.Version:
		return nil
	// During a transition, the survivors still exchange the states of the incarnations that it replaces.
	case previous != nil && !previous.IsPending(m.incarnation.Load().transition) &&
		previous.GetIncarnation().ID != state.GetIncarnation().ID:
		return fmt.Errorf("the state is of incarnation %016x, but this node is in incarnation %016x",
			state.GetIncarnation().ID, previous.GetIncarnation().ID)
	case local.isClosed:
		return errClosed
	case state.FindNode(m.config.Self.ID) == nil && m.getDepartureError(state.State) == nil:
		return fmt.Errorf("state version %d does not list node %s", state.Version, m.config.Self.Name)
	}
	err := m.writeLocalCopyLocked(&peerpb.LocalCopy{State: state.Data, Bootstrapped: local.file.Bootstrapped})
	if err == nil {
		failpoint.Reach("cluster/state-stored")
		m.updateTransport(previous, state.State)
		err = m.deliverStateLocked(state)
	}
	if err != nil {
		local.isClosed = true
		return m.fail(err)
	}
	if previous == nil {
		m.recordLeaderContact()
		m.config.Logger.Info("joined the cluster", "cluster_id", fmt.Sprintf("%016x", state.ClusterID),
			"node_count", len(state.Nodes))
	}
	m.reportDeparture(state.State)
	return nil
}

func (m *Manager) deliverStateLocked(state *metadata.EncodedState) error {
	m.host.GetWitness().WitnessStamp(lineage.OwnerClusterState, state.GetStamp())
	if err := m.config.OnState(state.State); err != nil {
		return fmt.Errorf("apply cluster state version %d: %w", state.Version, err)
	}
	if !m.localCopy.file.Bootstrapped {
		if err := m.bootstrapReplicasLocked(state); err != nil {
			return err
		}
	}
	if previous := m.GetState(); previous == nil || !slices.Equal(previous.RequestIDs, state.RequestIDs) {
		m.localCopy.requestLearnedAt.Store(new(time.Now()))
		m.localCopy.requestTimes.Store(new(m.localCopy.getRequestTimes().Advance(state.RequestIDs)))
	}
	m.localCopy.current.Store(state)
	close(*m.localCopy.changed.Swap(new(make(chan struct{}))))
	return nil
}

// bootstrapReplicasLocked creates the replicas that init assigned to this node.
// It runs only for the node's first state, so a replica that the node loses
// later is never re-created empty.
func (m *Manager) bootstrapReplicasLocked(state *metadata.EncodedState) error {
	for _, shard := range state.ListGroups() {
		if !slices.Contains(shard.InitialNodes, m.config.Self.ID) {
			continue
		}
		initial := membership.NewInitialState(shard.InitialNodes)
		var err error
		if shard == &state.Metadata {
			err = m.bootstrapRegister(initial, state)
		} else {
			err = m.config.BootstrapShard(shard.ID, shard.Range, initial)
		}
		if err != nil {
			return fmt.Errorf("create the initial replica of group %d: %w", shard.ID, err)
		}
		failpoint.Reach("cluster/replica-bootstrapped")
	}
	return m.writeLocalCopyLocked(&peerpb.LocalCopy{State: state.Data, Bootstrapped: true})
}

// updateTransport applies only the addresses that changed since previous,
// because the transport may have learned newer ones from the nodes themselves.
func (m *Manager) updateTransport(previous, state *metadata.State) {
	local, peers := m.incarnation.Load(), m.config.Transport
	peers.SetClusterID(local.resolve(state).ID)
	peers.AnnounceSchema(getSchemaStamp(state))
	peers.AllowPreviousRelease(state.AllowsPreviousRelease())
	if local.detachedID != 0 {
		return
	}
	previousAddresses := map[transport.NodeID]string{}
	if previous != nil {
		for _, node := range previous.Nodes {
			previousAddresses[node.ID] = node.PeerAddress
		}
	}
	isPending := state.IsPending(local.transition)
	for _, node := range state.Nodes {
		switch {
		case node.ID == m.config.Self.ID:
		case isPending && slices.Contains(local.transition.LostNodes, node.ID):
			peers.RemoveNode(node.ID)
		case isPending && previous == nil:
			peers.SetAddress(node.ID, cmp.Or(local.transition.PeerAddresses[node.ID], node.PeerAddress))
		case node.PeerAddress != previousAddresses[node.ID]:
			peers.SetAddress(node.ID, node.PeerAddress)
		}
		delete(previousAddresses, node.ID)
	}
	for id := range previousAddresses {
		peers.RemoveNode(id)
	}
}

// getDepartureError returns why this node is no longer a member, or nil.
func (m *Manager) getDepartureError(state *metadata.State) error {
	switch id := m.config.Self.ID; {
	case slices.Contains(state.RetiredNodes, id):
		return fmt.Errorf("%w: node ID %016x is retired, because another data directory joined under its name",
			ErrRetired, uint64(id))
	case slices.Contains(state.DecommissionedNodes, id):
		return ErrDecommissioned
	}
	return nil
}

func (m *Manager) reportDeparture(state *metadata.State) {
	if err := m.getDepartureError(state); err != nil {
		m.config.Logger.Warn("this node is no longer a member of the cluster", "reason", m.fail(err))
	}
}
