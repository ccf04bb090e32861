package purge

import (
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

// updateAccess is what an update reads and writes.
type updateAccess struct {
	filtered record.FieldSet
	// values has the encoded new value of each field that the update sets or clears.
	values map[record.FieldID]string
}

// decodeAccess ignores a malformed job, which every shard refuses.
func decodeAccess(job *metadata.Purge) updateAccess {
	filter, _ := record.DecodeFilter(job.Filter)
	access := updateAccess{filtered: filter.GetFieldSet(), values: map[record.FieldID]string{}}
	decoder := wire.NewDecoder(job.Patch)
	patch := record.ReadOperation(&decoder)
	for _, fields := range []record.Fields{patch.Fields, patch.Parts.GetText()} {
		for id, value := range fields.All() {
			access.values[id] = string(record.Fields{}.Append(id, value))
		}
	}
	return access
}

// affects reports whether a's writes change which records other matches, or what other leaves in them.
func (a updateAccess) affects(other updateAccess) bool {
	for id, value := range a.values {
		if otherValue, isSet := other.values[id]; other.filtered.Contains(id) || isSet && otherValue != value {
			return true
		}
	}
	return false
}

// listPredecessorIDs returns the earlier, active updates whose order with job decides its result. A record is in one shard,
// so job waits for them only shard by shard. A purge never waits, because an update may need the space that it frees.
func listPredecessorIDs(state *metadata.State, job *metadata.Purge) (ids []uint64) {
	if !job.IsUpdate || job.State != metadata.PurgeRunning {
		return nil
	}
	access := decodeAccess(job)
	for _, earlier := range state.Purges {
		if earlier.ID >= job.ID || !earlier.IsUpdate || !isActive(&earlier) {
			continue
		}
		if earlierAccess := decodeAccess(&earlier); earlierAccess.affects(access) || access.affects(earlierAccess) {
			ids = append(ids, earlier.ID)
		}
	}
	return ids
}

// hasJobEnded reports whether this node knows that the job id changes no further record in keyRange.
func (m *Manager) hasJobEnded(id uint64, keyRange record.Range) bool {
	if job := m.cluster.GetState().FindPurge(id); job == nil || !isActive(job) {
		return true
	}
	m.obstacles.mutex.Lock()
	defer m.obstacles.mutex.Unlock()
	for counts, job := range m.obstacles.runs {
		if job.ID == id && counts.hasEnded(keyRange) {
			return true
		}
	}
	return false
}
