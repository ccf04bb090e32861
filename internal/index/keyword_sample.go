package index

import (
	"fmt"
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

const (
	// One sample inserts sampleKeywordCount keywords, which takes a few milliseconds.
	sampleKeywordCount = 512
	keywordSampleBytes = sampleKeywordCount * record.MaxKeywordBytes
	// minMeteredKeywordBytes of new keywords replace the initial rate of long keywords.
	minMeteredKeywordBytes = 64 * keywordSampleBytes
)

// keywordSampler meters inserts into a scratch table, until the rate of long keywords has enough samples. Leaders
// charge a repeated keyword as a new one, so an index that gets only those would keep the window of the initial rate.
type keywordSampler struct {
	// unmeteredBytes sums the long keywords of the unmetered batches since the last sample.
	meteredBytes, unmeteredBytes int
}

// sampleKeywordWork follows a batch with longBytes of long keywords that did not measure their rate.
func (x *Index) sampleKeywordWork(longBytes int) {
	sampler := &x.keywordSampler
	if sampler.meteredBytes >= minMeteredKeywordBytes {
		return
	}
	// Leaders also charge the keywords that a batch removes, which longBytes omits.
	mayOnlyRemove := longBytes == 0 && x.HasCostlyKeywords()
	if sampler.unmeteredBytes += longBytes; sampler.unmeteredBytes < keywordSampleBytes && !mayOnlyRemove {
		return
	}
	sampler.unmeteredBytes = 0
	// Without memory for the scratch table, the rate stays as it is.
	if busy, err := x.measureKeywordInserts(); err == nil {
		x.recordKeywordWork(keywordSampleBytes, busy)
	}
}

func (x *Index) recordKeywordWork(addedBytes int, busy time.Duration) {
	x.keywordSampler.meteredBytes += addedBytes
	x.meters[admission.LongKeywordWork].Record(admission.ComputeLongKeywordWork(addedBytes), busy)
}

// measureKeywordInserts uses the costliest keywords: the longest, with a common prefix.
func (x *Index) measureKeywordInserts() (time.Duration, error) {
	table, err := fieldindex.NewTable(x.config.Budget, sampleKeywordCount)
	if err != nil {
		return 0, err
	}
	defer table.Close()
	field := record.Field{ID: 1, Name: "sample", Type: record.Keyword}
	if err := table.SetFields([]record.Field{field}); err != nil {
		return 0, err
	}
	start := time.Now()
	var fields record.Fields
	for i := range sampleKeywordCount {
		const stride = 317 // It is odd, so it permutes the keywords.
		keyword := fmt.Sprintf("%0*d", record.MaxKeywordBytes, i*stride%sampleKeywordCount)
		fields = fields[:0].Append(field.ID, record.NewKeyword(keyword))
		if _, err := table.Insert(record.NewKey(keyword), 0, fields); err != nil {
			return 0, err
		}
	}
	return time.Since(start), nil
}
