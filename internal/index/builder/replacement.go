package builder

import (
	"slices"

	"github.com/lagbound/lagbound/internal/index/component"
)

// estimateReplacementBytes returns the free memory from which a text index may be built beside the present one.
func (r *run) estimateReplacementBytes() int64 {
	// The only error is that of a closed index, which ends the run.
	indexBytes, _, _ := r.index.EstimateTextIndex(r.backfill.schema)
	return r.index.GetStats().ComputeReplacementRetryBytes(indexBytes)
}

// hasRoomForReplacement keeps an attempt that cannot succeed from taking the memory of writes.
func (r *run) hasRoomForReplacement() bool {
	return r.index.GetStats().KeywordBytesAvailable >= r.estimateReplacementBytes()
}

// suspendReplacement requires that the index lacks the replacement. The next attempt needs at least failedBytes.
func (r *run) suspendReplacement(failedBytes int64) error {
	r.backfill.suspension = &suspension{requiredBytes: max(failedBytes, r.estimateReplacementBytes()), failedBytes: failedBytes}
	r.publishBackfill()
	return nil
}

// updateReplacementEstimate follows the size of the present text index.
func (r *run) updateReplacementEstimate() {
	s := r.backfill.suspension
	if requiredBytes := max(s.failedBytes, r.estimateReplacementBytes()); requiredBytes != s.requiredBytes {
		s.requiredBytes = requiredBytes
		r.publishBackfill()
	}
}

// dropCompleteReplacementIfFull gives writes the memory of a replacement that waits for the builds of other nodes.
func (r *run) dropCompleteReplacementIfFull() error {
	schema := r.backfill.schema
	replacement := schema.GetTextReplacement()
	if replacement == nil || !slices.Contains(r.listCompleteComponents(), replacement.ID) ||
		!r.index.GetStats().MustSuspendReplacement(true) {
		return nil
	}
	present := r.index.ListComponentIDs()
	err := r.setComponents(slices.DeleteFunc(slices.Clone(r.builder.config.Index.GetDefinitions(schema)),
		func(d component.Definition) bool { return d.ID == replacement.ID || !slices.Contains(present, d.ID) }))
	if err != nil {
		return err
	}
	return r.indexFields(schema)
}
