package host

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/snapshot"
)

var machineFormat = safefile.Format{Name: "test-machine", Version: 1}

// machineData is the content of a listMachine.
type machineData struct {
	State membership.AppliedState
	// Values holds each command up to its first space.
	Values []string
}

// listMachine appends commands to a list, and is durable only when flushed.
type listMachine struct {
	fs   vfs.FS
	path string
	// applyMutex lets a test pause Apply.
	applyMutex     sync.Mutex
	isApplyDurable *atomic.Bool
	maxBatchBytes  atomic.Int64

	mutex        sync.Mutex
	data         machineData
	durableIndex uint64
	isFlushDue   bool
}

func getMachinePath(id membership.GroupID) string { return fmt.Sprintf("/group-%d", id) }

func (m *listMachine) Apply(commands []Entry, state membership.AppliedState) ([]any, error) {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	results, err := m.appendValues(commands, state)
	if err == nil && m.isApplyDurable.Load() {
		err = m.flush()
	}
	return results, err
}

func (m *listMachine) appendValues(commands []Entry, state membership.AppliedState) ([]any, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if state.Index <= m.data.State.Index || (len(commands) > 0 && commands[0].Index <= m.data.State.Index) {
		return nil, fmt.Errorf("a batch through index %d overlaps applied index %d", state.Index, m.data.State.Index)
	}
	var results []any
	var batchBytes int64
	for _, command := range commands {
		batchBytes += int64(len(command.Data))
		value, _, _ := bytes.Cut(command.Data, []byte(" "))
		m.data.Values = append(m.data.Values, string(value))
		results = append(results, len(m.data.Values))
	}
	m.data.State = state
	m.maxBatchBytes.Store(max(m.maxBatchBytes.Load(), batchBytes))
	return results, nil
}

func (m *listMachine) getData() machineData {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return machineData{m.data.State, slices.Clip(m.data.Values)}
}

func (m *listMachine) flush() error {
	data := m.getData()
	err := safefile.Write(m.fs, m.path, machineFormat, func(writer io.Writer) error {
		return json.NewEncoder(writer).Encode(data)
	})
	if err == nil {
		m.durableIndex, m.isFlushDue = data.State.Index, false
	}
	return err
}

// GetDurableIndex performs the requested flush, so that it lags the request.
func (m *listMachine) GetDurableIndex() uint64 {
	m.mutex.Lock()
	isFlushDue := m.isFlushDue
	m.mutex.Unlock()
	if isFlushDue {
		if err := m.flush(); err != nil {
			panic(err)
		}
	}
	return m.durableIndex
}

func (m *listMachine) RequestFlush() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isFlushDue = true
}

func (m *listMachine) OpenSnapshot() (snapshot.Source, error) { return listSnapshot{m.getData()}, nil }

func (m *listMachine) Destroy() error {
	return errors.Join(m.fs.Remove(m.path), safefile.SyncDirectory(m.fs, "/"))
}

type listSnapshot struct{ data machineData }

func (s listSnapshot) GetState() membership.AppliedState { return s.data.State }
func (s listSnapshot) Close() error                      { return nil }

func (s listSnapshot) WriteTo(writer io.Writer) (int64, error) {
	data, err := json.Marshal(s.data)
	if err != nil {
		return 0, err
	}
	return bytes.NewReader(data).WriteTo(writer)
}

type stagedList struct {
	process *process
	id      membership.GroupID
	data    machineData
}

func (s stagedList) Discard() {}

func (s stagedList) Install() (StateMachine, error) {
	s.process.installCount.Add(1)
	machine := s.process.addMachine(s.id, s.data)
	return machine, machine.flush()
}
