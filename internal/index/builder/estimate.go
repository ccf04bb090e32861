package builder

import (
	"fmt"
	"maps"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	// EstimateField checks its result after each sampleStepCount records, and after the first
	// step stops at maxSampleDuration, which is half of the time that its caller waits.
	sampleStepCount   = 4096
	maxSampleDuration = time.Second
	// maxSampledKeywords bounds the memory of a keywordSample.
	maxSampledKeywords = 32 << 10
)

// keywordSample measures the values of one field in a random sample of records.
type keywordSample struct {
	recordCount int
	listBytes   int64
	// keywords has those whose hash is a multiple of 1<<shift.
	keywords map[uint64]sampledKeyword
	shift    int
}

type sampledKeyword struct {
	// lastRecord is the number of the latest record with the keyword.
	lastRecord int32
	cost       uint16
	// recordCount stops at 3.
	recordCount uint8
}

func (s *keywordSample) isSampled(hash uint64) bool { return hash&(1<<s.shift-1) == 0 }

func (s *keywordSample) addRecord(value record.Value) {
	s.recordCount++
	s.listBytes += int64(fieldindex.GetListCost(value.CountElements()))
	for keyword := range value.Keywords() {
		hash := xxhash.Sum64(keyword)
		if previous := s.keywords[hash]; s.isSampled(hash) && previous.lastRecord != int32(s.recordCount) {
			cost := uint16(fieldindex.GetKeywordCost(len(keyword)))
			s.keywords[hash] = sampledKeyword{int32(s.recordCount), cost, min(previous.recordCount+1, 3)}
		}
	}
	if len(s.keywords) > maxSampledKeywords {
		s.shift++
		maps.DeleteFunc(s.keywords, func(hash uint64, _ sampledKeyword) bool { return !s.isSampled(hash) })
	}
}

// estimateBytes returns the likely size of the keywords and lists of rowCount records, and an upper bound.
func (s *keywordSample) estimateBytes(rowCount int) (likelyBytes, maxBytes int64) {
	var seenBytes, singletonBytes, singletonCount, doubletonCount float64
	for _, keyword := range s.keywords {
		seenBytes += float64(keyword.cost)
		switch keyword.recordCount {
		case 1:
			singletonBytes, singletonCount = singletonBytes+float64(keyword.cost), singletonCount+1
		case 2:
			doubletonCount++
		}
	}
	// The keywords of a single record give the rate at which further records bring new ones. Those of
	// two give the decay of that rate, as in the Chao1 estimator, which errs toward fewer keywords.
	growth := max(0, float64(rowCount)/float64(max(1, s.recordCount))-1)
	likelyGrowth := growth
	if singletonCount > 0 && doubletonCount > 0 {
		decay := 2 * doubletonCount / singletonCount
		likelyGrowth = -math.Expm1(-decay*growth) / decay
	}
	computeSize := func(keywordGrowth float64) int64 {
		return int64(float64(s.listBytes)*(1+growth) + math.Ldexp(seenBytes+singletonBytes*keywordGrowth, s.shift))
	}
	return computeSize(likelyGrowth), computeSize(growth)
}

// EstimateField returns the index memory that field would take, and what is free for it. Keywords are
// estimated from the first records, which are a random sample because keys are hashes. The sample grows
// for as long as the field might not fit.
func (b *Builder) EstimateField(field record.Field) (requiredBytes, availableBytes int64, err error) {
	current, err := b.GetIndex()
	if err != nil {
		return 0, 0, err
	}
	columnBytes, err := current.EstimateFieldBytes(field.Type)
	if err != nil {
		return 0, 0, err
	}
	stats, deadline := current.GetStats(), time.Now().Add(maxSampleDuration)
	availableBytes = stats.GetBackfillRoom()
	sample := keywordSample{keywords: map[uint64]sampledKeyword{}}
	err = b.config.Store.WithView(func(view *store.View) error {
		return view.ScanRecords(record.FullRange, record.Key{},
			func(_ record.Key, stored *record.Record, _ record.Embedding) (bool, error) {
				sample.addRecord(stored.Fields.Get(field.ID))
				if sample.recordCount%sampleStepCount == 0 {
					if _, maxBytes := sample.estimateBytes(stats.RowCount); columnBytes+maxBytes <= availableBytes {
						return false, nil
					}
				}
				return sample.recordCount < sampleStepCount || time.Now().Before(deadline), nil
			})
	})
	if err != nil {
		return 0, 0, fmt.Errorf("sample the values of field %d: %w", field.ID, err)
	}
	likelyBytes, _ := sample.estimateBytes(stats.RowCount)
	return columnBytes + likelyBytes, availableBytes, nil
}

// EstimatePeerStats is index.Index.EstimatePeerStats. Its result is zero until the index is loaded.
func (b *Builder) EstimatePeerStats(peer index.PeerLoad) index.Stats {
	current, err := b.GetIndex()
	if err != nil {
		return index.Stats{}
	}
	return current.EstimatePeerStats(peer)
}
