package cluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/snapshot"
)

var registerFormat = safefile.Format{Name: "cluster-register", Version: 2, OldestVersion: 1}

// register is the metadata group's state machine. A command is an encoded State,
// which replaces the value if it has the next version, or comes from a recovery.
//
// A replica may start from any committed state: the log's commands up to that
// version then fail, and the later ones have their usual effect.
type register struct {
	manager *Manager
	value   atomic.Pointer[registerValue]
}

// registerValue is the durable content of a register. It is also its snapshot.
type registerValue struct {
	applied membership.AppliedState
	state   *metadata.EncodedState
	// stampCounter rises with each value that this node stores, also when a recovery has lowered applied.Index.
	stampCounter uint64
}

func (v *registerValue) GetState() membership.AppliedState { return v.applied }

func (v *registerValue) WriteTo(writer io.Writer) (int64, error) {
	size, err := writer.Write(v.state.Data)
	return int64(size), err
}

func (v *registerValue) Close() error { return nil }

func (r *register) Apply(commands []host.Entry, applied membership.AppliedState) ([]any, error) {
	state := r.value.Load().state
	for _, command := range commands {
		proposal, err := metadata.DecodeState(command.Data)
		if err != nil {
			return nil, fmt.Errorf("metadata log index %d: %w", command.Index, err)
		}
		if proposal.CanReplace(state.State) {
			state = proposal
		}
	}
	return make([]any, len(commands)), r.storeValue(&registerValue{applied: applied, state: state})
}

func (r *register) storeValue(value *registerValue) error {
	applied, err := value.applied.MarshalBinary()
	if err != nil {
		return err
	}
	m := r.manager
	witnessed := m.host.GetWitness().GetWitnessedStamp(lineage.OwnerClusterRegister)
	value.stampCounter = max(value.applied.Index, witnessed.Counter+1)
	content := append(wire.AppendBytes(wire.AppendUvarints(nil, value.stampCounter), applied), value.state.Data...)
	if err := safefile.WriteBytes(m.config.FS, m.getPath(registerFormat), registerFormat, content); err != nil {
		return err
	}
	m.host.GetWitness().WitnessStamp(lineage.OwnerClusterRegister, value.getStamp())
	r.value.Store(value)
	m.register.Store(r)
	concurrent.Signal(m.registerChanged)
	return nil
}

func (r *register) GetDurableIndex() uint64 { return r.value.Load().applied.Index }

// RequestFlush has nothing to do, because Apply is durable.
func (r *register) RequestFlush() {}

func (r *register) OpenSnapshot() (snapshot.Source, error) { return r.value.Load(), nil }

func (r *register) Destroy() error {
	m := r.manager
	m.register.CompareAndSwap(r, nil)
	if err := m.config.FS.Remove(m.getPath(registerFormat)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return safefile.SyncDirectory(m.config.FS, m.config.Directory)
}

// readRegister returns nil if the node has no replica of the metadata group.
func readRegister(fileSystem vfs.FS, directory string) (*registerValue, error) {
	var content []byte
	var version uint32
	path := fileSystem.PathJoin(directory, registerFormat.Name)
	err := safefile.Read(fileSystem, path, registerFormat, func(reader io.Reader) (err error) {
		version = safefile.GetVersion(reader)
		content, err = io.ReadAll(reader)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	value, decoder := &registerValue{}, wire.NewDecoder(content)
	if version > 1 {
		value.stampCounter = decoder.ReadUvarint()
	}
	if err := value.applied.UnmarshalBinary(decoder.ReadBytes()); err != nil {
		return nil, err
	}
	if value.state, err = metadata.DecodeState(decoder.Remaining()); err != nil {
		return nil, err
	}
	if version == 1 {
		value.stampCounter = value.applied.Index
		// Version 1 was stamped with its index, so the Raft log may hold a stamp of the history that was lost.
		if value.state.RecoveredVersion > 0 {
			value.stampCounter = math.MaxUint64
		}
	}
	return value, nil
}

func (m *Manager) loadRegister() error {
	value, err := readRegister(m.config.FS, m.config.Directory)
	if value == nil {
		return err
	}
	stored := &register{manager: m}
	stored.value.Store(value)
	m.register.Store(stored)
	m.registerChanged <- struct{}{}
	return nil
}

func (m *Manager) startRegister(stored *register) error {
	_, err := m.host.StartGroup(metadata.MetadataGroup, stored, stored.value.Load().applied)
	return err
}

func (m *Manager) bootstrapRegister(initial membership.AppliedState, state *metadata.EncodedState) error {
	if m.register.Load() != nil {
		return nil
	}
	created := &register{manager: m}
	if err := created.storeValue(&registerValue{applied: initial, state: state}); err != nil {
		return err
	}
	return m.startRegister(created)
}

// runRegisterLoop copies the register's state to the local copy, off the
// group's apply goroutine.
func (m *Manager) runRegisterLoop() {
	for {
		select {
		case <-m.lifetime.Done():
			return
		case <-m.registerChanged:
		}
		if current := m.register.Load(); current != nil {
			if err := m.adoptState(current.value.Load().state); err != nil {
				m.config.Logger.Warn("cannot adopt the metadata replica's state", "error", err)
			}
		}
	}
}

// stagedRegister is a received snapshot, held in memory.
type stagedRegister struct {
	manager *Manager
	value   *registerValue
}

func (s *stagedRegister) Install() (host.StateMachine, error) {
	installed := &register{manager: s.manager}
	return installed, installed.storeValue(s.value)
}

func (s *stagedRegister) Discard() {}

// StageSnapshot receives a snapshot of MetadataGroup.
func (m *Manager) StageSnapshot(applied membership.AppliedState, stream io.Reader) (host.StagedSnapshot, error) {
	// Until then the node may be creating an initial replica of the group.
	if m.GetState() == nil {
		return nil, errors.New("the node has not received its first cluster state")
	}
	data, err := io.ReadAll(io.LimitReader(stream, metadata.MaxEncodedStateBytes+1))
	if err != nil {
		return nil, err
	}
	state, err := metadata.DecodeState(data)
	if err != nil {
		return nil, err
	}
	return &stagedRegister{manager: m, value: &registerValue{applied: applied, state: state}}, nil
}
