package statemachine

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// maxFinishedPurges is how many finished purges keep their deleted count.
const maxFinishedPurges = 64

// PurgeFilter is an encoded filter. Commands wait in that form, because the decoded one is up to 20 times as large.
// The zero value matches every record.
type PurgeFilter struct {
	encoded []byte
}

// NewPurgeFilter validates encoded, and retains it.
func NewPurgeFilter(encoded []byte) (PurgeFilter, error) {
	_, err := record.DecodeFilter(encoded)
	return PurgeFilter{encoded}, err
}

// Purge deletes or patches those of Keys that still match Filter, and records the job's
// progress. If its entry ends early, or a patch exceeds the capacity, the Result has an error at the first key that is left.
type Purge struct {
	ID     uint64
	Filter PurgeFilter
	// Patch, unless nil, makes the job an update. Its Key and ID are ignored.
	Patch *record.Operation
	// Keys are in ascending order.
	Keys []record.Key
	// Done ends the job in this shard. Later commands of the job do nothing.
	Done bool
	// EarlierActiveIDs has every job before ID that may still be active. It needs Version6 unless it is empty.
	EarlierActiveIDs []uint64
}

// GetWeight implements Command.
func (p *Purge) GetWeight() uint64 {
	return uint64(len(p.Keys)) * computeWeight(new(p.getOperation(record.Key{})))
}

// GetSize implements Command.
func (p *Purge) GetSize() int {
	return len(p.Keys)*record.KeySize + len(p.Filter.encoded) + p.getPatchBytes() + 4*len(p.EarlierActiveIDs) + 32
}

func (p *Purge) appendTo(buffer []byte) []byte {
	if len(p.EarlierActiveIDs) > 0 {
		buffer = binary.AppendUvarint(append(buffer, activeJobsKind), uint64(len(p.EarlierActiveIDs)))
		buffer = wire.AppendUvarints(buffer, p.EarlierActiveIDs...)
	}
	if p.Patch == nil {
		buffer = append(buffer, purgeKind)
	} else {
		buffer = p.Patch.Append(append(buffer, updateKind))
	}
	buffer = wire.AppendBytes(binary.AppendUvarint(buffer, p.ID), p.Filter.encoded)
	buffer = binary.AppendUvarint(wire.AppendBool(buffer, p.Done), uint64(len(p.Keys)))
	for _, key := range p.Keys {
		buffer = append(buffer, key[:]...)
	}
	return buffer
}

func readPurge(decoder *wire.Decoder) *Purge {
	purge := &Purge{ID: decoder.ReadUvarint(), Filter: PurgeFilter{encoded: decoder.ReadBytes()}, Done: decoder.ReadBool()}
	for range decoder.ReadCount() {
		purge.Keys = append(purge.Keys, record.ReadKey(decoder))
	}
	return purge
}

// readJobWithActiveIDs reads a command that begins with activeJobsKind.
func readJobWithActiveIDs(decoder *wire.Decoder) (job *Purge) {
	ids := make([]uint64, decoder.ReadCount())
	for i := range ids {
		ids[i] = decoder.ReadUvarint()
	}
	switch decoder.ReadUint8() {
	case purgeKind:
		job = readPurge(decoder)
	case updateKind:
		job = readUpdate(decoder)
	default:
		decoder.Fail()
		return nil
	}
	job.EarlierActiveIDs = ids
	return job
}

func (p *Purge) applyTo(t *transaction) (Result, error) {
	progress := t.state.GetPurge(p.ID)
	if progress.Done {
		return Result{}, nil
	}
	if t.mayNeedParts() {
		// The holder of the store's group may wait for filterBytes.
		if err := t.beginGroup(); err != nil {
			return Result{}, err
		}
	}
	filterBytes := record.EstimateDecodedFilterBytes(p.Filter.encoded)
	acquireWeight(t.config.Limiter.filterBytes, filterBytes)
	defer t.config.Limiter.filterBytes.Release(filterBytes)
	filter, err := record.DecodeFilter(p.Filter.encoded)
	if err != nil {
		return Result{}, err
	}
	t.jobID = p.ID
	defer func() { t.jobID = 0 }()
	for i, key := range p.Keys {
		// A patched record may still match, and any step of the job may be repeated.
		if !t.state.Range.Contains(key.Hash()) || p.Patch != nil && key.Compare(progress.Cursor) <= 0 {
			continue
		}
		if t.isEntryFull() {
			p.saveProgress(t, progress)
			return Result{Errors: []OperationError{{Index: i, Error: errDeferred}}}, nil
		}
		if err := t.accessRow(key); err != nil {
			return Result{}, err
		}
		switch target := t.getRow(key); {
		case !target.exists || !filter.Matches(key, &target.record):
		case p.Patch == nil:
			t.advanceVersion()
			t.deleteRow(target, target.record.SourceVersion)
			progress.DeletedCount++
		default:
			if shortage, err := p.patchMatch(t, target, &progress); shortage != nil || err != nil {
				p.saveProgress(t, progress)
				return Result{Errors: []OperationError{{Index: i, Error: shortage}}}, err
			}
		}
		if key.Compare(progress.Cursor) > 0 {
			progress.Cursor = key
		}
	}
	// Only the abort of a restore purges without a filter. It must leave nothing of the backup.
	if progress.Done = p.Done; p.Done && len(filter) == 0 {
		t.clearMarkers()
	}
	p.saveProgress(t, progress)
	return Result{}, nil
}

func savePurge(state *store.ShardState, progress store.Purge) {
	i, exists := slices.BinarySearchFunc(state.Purges, progress.ID, func(purge store.Purge, id uint64) int {
		return cmp.Compare(purge.ID, id)
	})
	if exists {
		state.Purges[i] = progress
	} else {
		state.Purges = slices.Insert(state.Purges, i, progress)
	}
}

// saveProgress stores progress, and forgets the oldest jobs that have finished.
func (p *Purge) saveProgress(t *transaction, progress store.Purge) {
	state := t.state
	savePurge(state, progress)
	if t.header.Version < Version6 {
		for len(state.Purges) > maxFinishedPurges && state.Purges[0].Done {
			state.PurgeFloor, state.Purges = max(state.PurgeFloor, state.Purges[0].ID), state.Purges[1:]
		}
		return
	}
	// An active job keeps its counts, and one that has not begun here must not fall below the floor.
	for _, id := range p.EarlierActiveIDs {
		savePurge(state, state.GetPurge(id))
	}
	excessCount := len(state.Purges) - maxFinishedPurges
	state.Purges = slices.DeleteFunc(state.Purges, func(job store.Purge) bool {
		if excessCount <= 0 || job.ID >= p.ID || slices.Contains(p.EarlierActiveIDs, job.ID) {
			return false
		}
		excessCount, state.PurgeFloor = excessCount-1, max(state.PurgeFloor, job.ID)
		return true
	})
}
