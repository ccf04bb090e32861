package backup

import (
	"context"
	"fmt"
	"maps"
	"math/bits"
	"sync"
	"sync/atomic"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

// Verify reads every part of a backup, and compares its digest and the types of its values with the manifest.
// The command of release 0.3.0 stored lists whole, but declared them as int64, which Verify corrects in manifest.
func Verify(ctx context.Context, config Config, manifest *Manifest) error {
	var mutex sync.Mutex
	declaredTypes := maps.Clone(manifest.Fields)
	manifest.HashRangeCounts = make([]uint64, record.MaxHashRangeCount)
	checkRecord := func(message *lagboundv1.Record) error {
		if message.GetDeleted() {
			return nil
		}
		rangeIndex, _ := bits.Mul64(record.NewKey(message.GetId()).Hash(), record.MaxHashRangeCount)
		atomic.AddUint64(&manifest.HashRangeCounts[rangeIndex], 1)
		for name, value := range message.GetFields() {
			actual, declared := value.GetTypeName(), declaredTypes[name]
			if actual == declared {
				continue
			}
			if actual != record.KeywordList.String() || declared != record.Int64.String() {
				return fmt.Errorf("%w: field %q of record %q has the type %q, but %s declares %q",
					safefile.ErrCorrupt, name, message.GetId(), actual, manifestName, declared)
			}
			mutex.Lock()
			manifest.Fields[name] = actual
			mutex.Unlock()
		}
		return nil
	}
	return visitParts(ctx, config, manifest, func(_ context.Context, counter *progress, part Part, data []byte) error {
		if err := decodePart(data, checkRecord); err != nil {
			return fmt.Errorf("verify %s: %w", part.Name, err)
		}
		counter.add(int64(part.RecordCount))
		return nil
	})
}
