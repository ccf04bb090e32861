package store

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/datalog"
	"github.com/lagbound/lagbound/internal/storage/keydir"
)

// version is the store after one commit. What it refers to is immutable.
//
// Its records are those of the current directory, with the updates of later
// commits undone.
type version struct {
	number uint64
	end    datalog.Position
	// states holds each replica's encoded ShardState.
	states stateTable
	logs   logTable
	// replacement, unless nil, takes precedence over the directory in its ranges.
	replacement *replacement
	undo        *undoNode
}

// undoNode holds the updates of one commit, in order of hash. Only older
// versions refer to it, so it is freed with the last of them.
type undoNode struct {
	updates []update
	next    *undoNode
}

// pin keeps the segments of a version readable.
type pin struct {
	version
	// isDetached means that the holder does not read the directory.
	isDetached bool
}

type pinSet struct {
	mutex  sync.Mutex
	pinned map[*pin]struct{}
}

func (p *pinSet) add(added *pin) *pin {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pinned[added] = struct{}{}
	return added
}

func (p *pinSet) remove(removed *pin) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.pinned, removed)
}

func (p *pinSet) containsFunc(matches func(*pin) bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for pinned := range p.pinned {
		if matches(pinned) {
			return true
		}
	}
	return false
}

func (s *Store) pinCurrent() *pin {
	s.directoryMutex.RLock()
	defer s.directoryMutex.RUnlock()
	return s.pins.add(&pin{version: s.current})
}

// pinShard is pinCurrent with only the state and the change logs of one shard. Each commit copies those of all shards,
// so whole versions for every shard would take quadratic memory. The caller must hold writer.mutex.
func (s *Store) pinShard(shardID uint64) (*pin, *ShardState, error) {
	stored := s.current.states.getState(shardID)
	if stored.encoded == nil {
		return nil, nil, fmt.Errorf("the node has no replica of shard %d", shardID)
	}
	state, _, err := stored.decode()
	if err != nil {
		return nil, nil, err
	}
	pinned := &pin{version: s.current}
	pinned.states = stateTable{}
	pinned.states.setState(shardID, stored)
	ownLogs := map[uint64]changeLog{}
	for _, log := range state.listLogs() {
		ownLogs[log.ShardID] = s.current.logs.getLog(log.ShardID)
	}
	pinned.logs = logTable{}.replaceLogs(ownLogs)
	return s.pins.add(pinned), state, nil
}

func (s *Store) listStatesAndUnpin(pinned *pin) ([]*ShardState, error) {
	defer s.pins.remove(pinned)
	return pinned.listStates()
}

// appendEntries appends a version's entries like keydir.Directory.AppendRange.
func (s *Store) appendEntries(
	buffer []keydir.Entry, at *version, first, last uint64, limit int,
) (_ []keydir.Entry, covered uint64, err error) {
	if at.replacement != nil {
		var isReplaced bool
		if last, isReplaced = at.replacement.clipRange(first, last); isReplaced && at.replacement.table == nil {
			return buffer, last, nil
		} else if isReplaced {
			return at.replacement.table.AppendRange(buffer, first, last, limit)
		}
	}
	start := len(buffer)
	s.directoryMutex.RLock()
	buffer, covered = s.directory.AppendRange(buffer, first, last, limit)
	latest := s.current.undo
	s.directoryMutex.RUnlock()
	if at.undo != latest {
		buffer = append(buffer[:start], undoUpdates(buffer[start:], at.undo, latest, record.Range{First: first, Last: covered})...)
	}
	return buffer, covered, nil
}

// undoUpdates turns the entries in keyRange at latest into those at node. No
// location is used twice, so the order of the updates does not matter.
func undoUpdates(entries []keydir.Entry, node, latest *undoNode, keyRange record.Range) []keydir.Entry {
	var added []keydir.Entry
	count := len(entries)
	for node != latest {
		node = node.next
		updates := node.updates
		if len(updates) == 0 || updates[0].hash > keyRange.Last || updates[len(updates)-1].hash < keyRange.First {
			continue
		}
		i, _ := slices.BinarySearchFunc(updates, keyRange.First, func(u update, hash uint64) int {
			return cmp.Compare(u.hash, hash)
		})
		for ; i < len(updates) && updates[i].hash <= keyRange.Last; i++ {
			if updates[i].previous != 0 {
				entries = append(entries, keydir.Entry{Hash: updates[i].hash, Location: updates[i].previous})
			}
			added = append(added, keydir.Entry{Hash: updates[i].hash, Location: updates[i].next})
		}
	}
	if len(entries) > count {
		slices.SortFunc(entries, keydir.Entry.Compare)
	}
	slices.SortFunc(added, keydir.Entry.Compare)
	return slices.DeleteFunc(entries, func(entry keydir.Entry) bool {
		_, isAdded := slices.BinarySearchFunc(added, entry, keydir.Entry.Compare)
		return isAdded
	})
}

func (v *version) listStates() (states []*ShardState, err error) {
	for _, id := range v.states.listIDs() {
		state, _, err := v.states.getState(id).decode()
		if err != nil {
			return nil, err
		}
		states = append(states, state)
	}
	return states, nil
}
