package purge

import (
	"slices"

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

// awaitsEarlierUpdate reports whether job is an update whose result depends on its order with an earlier, active one.
// A purge never waits, because an update may need the space that it frees.
func awaitsEarlierUpdate(state *metadata.State, job *metadata.Purge) bool {
	if !job.IsUpdate || job.State != metadata.PurgeRunning {
		return false
	}
	access := decodeAccess(job)
	return slices.ContainsFunc(state.Purges, func(earlier metadata.Purge) bool {
		if earlier.ID >= job.ID || !earlier.IsUpdate || !isActive(&earlier) {
			return false
		}
		earlierAccess := decodeAccess(&earlier)
		return earlierAccess.affects(access) || access.affects(earlierAccess)
	})
}
