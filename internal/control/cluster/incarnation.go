package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// transitionFormat holds the last identity.Transition of this node. It is absent if the node took part in none.
var transitionFormat = safefile.Format{Name: "incarnation", Version: 1}

// localIncarnation is what a node knows of its incarnation besides the metadata. It is immutable once shared.
type localIncarnation struct {
	// transition is zero if the node's incarnation is that of its first state.
	transition identity.Transition
	// isEnteredByProcess means that this process has stored transition.
	isEnteredByProcess bool
	// detachedID, if not 0, isolates a node whose peer address is not recordedAddress, or that isUndone.
	detachedID      uint64
	recordedAddress string
	// isUndone means that the cluster was rolled back without this node.
	isUndone bool
}

func readTransition(fileSystem vfs.FS, directory string) (transition identity.Transition, err error) {
	content, err := safefile.ReadBytes(fileSystem, fileSystem.PathJoin(directory, transitionFormat.Name), transitionFormat)
	if errors.Is(err, fs.ErrNotExist) {
		return transition, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &transition)
	}
	return transition, err
}

// ReadRecordedAddress returns the peer address that a Config.Directory has for its node id, or "".
func ReadRecordedAddress(fileSystem vfs.FS, directory string, id transport.NodeID) (string, error) {
	state, err := ReadStoredState(fileSystem, directory)
	if state == nil {
		return "", err
	}
	transition, err := readTransition(fileSystem, directory)
	return state.GetRecordedAddress(id, transition), err
}

// ReadFormerMembership describes the node id in a Config.Directory that it has set aside.
// It returns nil if that has no readable state.
func ReadFormerMembership(fileSystem vfs.FS, directory string, id transport.NodeID) *metadata.FormerMembership {
	state, _ := ReadStoredState(fileSystem, directory)
	transition, err := readTransition(fileSystem, directory)
	if state == nil || err != nil {
		return nil
	}
	former := &metadata.FormerMembership{
		NodeID: id, IncarnationID: cmp.Or(transition.ID, state.GetIncarnation().ID),
		RecordedAddress: state.GetRecordedAddress(id, transition), MemberAddresses: state.ListPeerAddresses(),
	}
	if state.IsPending(transition) {
		former.MemberAddresses = slices.Sorted(maps.Values(transition.PeerAddresses))
	}
	return former
}

// loadIncarnation precedes the first use of the stored state, which may be nil.
func (m *Manager) loadIncarnation(state *metadata.EncodedState) (err error) {
	local := &localIncarnation{}
	if state != nil {
		local.transition, err = readTransition(m.config.FS, m.config.Directory)
		local.recordedAddress = state.GetRecordedAddress(m.config.Self.ID, local.transition)
	}
	if identity.IsDetached(m.config.Self.PeerAddress, local.recordedAddress, m.config.MovedFrom) {
		local.detachedID = rand.Uint64() | 1
	}
	m.incarnation.Store(local)
	return err
}

// getIncarnation returns the incarnation that this node is in while it has state.
func (m *Manager) getIncarnation(state *metadata.State) identity.Incarnation {
	return m.incarnation.Load().resolve(state)
}

func (l *localIncarnation) resolve(state *metadata.State) identity.Incarnation {
	switch {
	case l.detachedID != 0:
		return identity.Incarnation{ID: l.detachedID}
	case l.transition.ID != 0:
		return l.transition.Incarnation
	}
	return state.GetIncarnation()
}

// GetIdentity describes this node, which must have a state.
func (m *Manager) GetIdentity() identity.Identity {
	state, local := m.GetState(), m.incarnation.Load()
	isConfirmed := !m.host.GetConfirmationStatus().IsPending
	return identity.Identity{
		NodeID: m.config.Self.ID, PeerAddress: m.config.Self.PeerAddress,
		Incarnation: local.resolve(state), MetadataIncarnationID: state.GetIncarnation().ID,
		IsDetached: local.detachedID != 0, IsConfirmed: isConfirmed || local.isEnteredByProcess,
	}
}

// GetPublicIDs returns the value of lagboundv1.ClusterHeader, and its values
// from before each recovery. id is "" if this node is in no cluster, or is detached. It is also ""
// during a fork, because the repeat of an interrupted one may choose another incarnation, which no client would follow.
func (m *Manager) GetPublicIDs() (id string, predecessorIDs []string) {
	state, transition := m.GetState(), m.incarnation.Load().transition
	if state == nil || m.isDetached() || state.IsPending(transition) && transition.IsFork() {
		return "", nil
	}
	formatID := func(incarnationID uint64) string { return fmt.Sprintf("%016x-%016x", state.ClusterID, incarnationID) }
	incarnation := m.getIncarnation(state)
	for _, predecessor := range incarnation.Predecessors {
		predecessorIDs = append(predecessorIDs, formatID(predecessor))
	}
	return formatID(incarnation.ID), predecessorIDs
}

func (m *Manager) isDetached() bool { return m.incarnation.Load().detachedID != 0 }

// CheckAttached returns an error while this node waits at a peer address that is neither recorded nor declared,
// or has metadata that the cluster has undone.
func (m *Manager) CheckAttached() error {
	if !m.isDetached() {
		return nil
	}
	if m.incarnation.Load().isUndone {
		return apierror.New(apierror.Unavailable, "the cluster was rolled back without node %s, whose data is from after that state; %s",
			m.config.Self.Name, metadata.ResetAdvice)
	}
	return apierror.New(apierror.Unavailable,
		"node %s waits at the unrecorded peer address %s: if it has moved, restart it with `--moved-from %s`; "+
			"if it is a copy, run `lagbound fork`",
		m.config.Self.Name, m.config.Self.PeerAddress, m.incarnation.Load().recordedAddress,
	).WithReason(lagboundv1.ErrorReason_ERROR_REASON_UNRECORDED_ADDRESS)
}

// EnterIncarnation durably moves this node from the incarnation previousID to that of transition. It is repeatable.
func (m *Manager) EnterIncarnation(_ context.Context, previousID uint64, transition identity.Transition) error {
	m.localCopy.mutex.Lock()
	defer m.localCopy.mutex.Unlock()
	state := m.GetState()
	if state == nil {
		return metadata.NewUninitializedError()
	}
	if id := m.getIncarnation(state).ID; id != previousID && id != transition.ID {
		return fmt.Errorf("node %s is in incarnation %016x, expected %016x", m.config.Self.Name, id, previousID)
	}
	content, err := json.Marshal(transition)
	// The previous release would ignore the file, and return to the former incarnation.
	if err := cmp.Or(err, m.config.RequireCurrentRelease()); err != nil {
		return err
	}
	// After an error, only a restart shows which incarnation the disk has.
	if err := safefile.WriteBytes(m.config.FS, m.getPath(transitionFormat), transitionFormat, content); err != nil {
		return m.fail(err)
	}
	failpoint.Reach("recover/after-incarnation")
	m.incarnation.Store(&localIncarnation{transition: transition, isEnteredByProcess: true})
	m.updateTransport(nil, state)
	m.config.Logger.Warn("entered a new incarnation of the cluster",
		"incarnation_id", fmt.Sprintf("%016x", transition.ID), "is_fork", transition.IsFork())
	err = m.host.BanNodes(transition.LostNodes)
	failpoint.Reach("recover/after-ban")
	if err == nil && m.config.OnIncarnation != nil {
		err = m.config.OnIncarnation()
	}
	return err
}

// DescribeUnfinishedCommand returns a warning if a recovery or a fork has begun and not finished, and otherwise "".
func (m *Manager) DescribeUnfinishedCommand(state *metadata.State) string {
	transition := m.incarnation.Load().transition
	if state.IsPending(transition) && transition.IsFork() {
		return "a fork is unfinished; if it was interrupted, repeat `lagbound fork` with the same arguments"
	}
	return state.DescribeUnfinishedRecovery(func(id transport.NodeID) bool {
		return state.IsBeingRecovered(id) || slices.Contains(transition.LostNodes, id) || m.host.IsBanned(id)
	})
}
