package metadata

import (
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	// maxRecentChangeCount bounds the changes within the retention of saved results, up to the last add.
	maxRecentChangeCount = 128
	// maxFormerEmbeddingSets has room for the drop of every embedding after that add, so that no drop is refused.
	maxFormerEmbeddingSets = maxRecentChangeCount + record.MaxEmbeddingCount
	// formerEmbeddingsRetention exceeds that of the saved results of idempotency keys.
	formerEmbeddingsRetention = time.Hour
)

// FormerEmbeddings has the members of a record.Schema that declare embeddings, as they were before ReplacedAt.
// The encoding of a write depends on them, and so does the fingerprint of its saved result.
type FormerEmbeddings struct {
	Dimensions int                    `json:"dimensions,omitempty"`
	Metric     vector.Metric          `json:"metric,omitempty"`
	Embeddings []record.EmbeddingSpec `json:"embeddings,omitempty"`
	// ReplacedAt is in Unix seconds.
	ReplacedAt int64 `json:"replaced_at"`
}

func (f *FormerEmbeddings) isRetained(now time.Time) bool {
	return now.Sub(time.Unix(f.ReplacedAt, 0)) < formerEmbeddingsRetention
}

// RecordFormerEmbeddings remembers the embeddings of previous, if s has added or dropped one.
func (s *State) RecordFormerEmbeddings(previous *record.Schema, now time.Time) {
	if s.Schema.LastEmbeddingSerial != previous.LastEmbeddingSerial || s.Schema.DropCount != previous.DropCount {
		former := FormerEmbeddings{previous.Dimensions, previous.Metric, previous.Embeddings, now.Unix()}
		keptCount := min(len(s.FormerEmbeddings), maxFormerEmbeddingSets-1)
		for keptCount > 0 && !s.FormerEmbeddings[keptCount-1].isRetained(now) {
			keptCount--
		}
		s.FormerEmbeddings = slices.Concat([]FormerEmbeddings{former}, s.FormerEmbeddings[:keptCount])
	}
}

// CheckEmbeddingChangeRate refuses the add of an embedding if s could then forget a set that a saved result needs.
func (s *State) CheckEmbeddingChangeRate(now time.Time) error {
	if len(s.FormerEmbeddings) < maxRecentChangeCount {
		return nil
	}
	expiresAt := time.Unix(s.FormerEmbeddings[maxRecentChangeCount-1].ReplacedAt+1, 0).Add(lagboundv1.KeyRetention)
	if !now.Before(expiresAt) {
		return nil
	}
	return apierror.NewOverloaded(time.Second, "embeddings were added or dropped %d times within %s, which is the limit; "+
		"the next can be added in %s", maxRecentChangeCount, lagboundv1.KeyRetention, expiresAt.Sub(now).Round(time.Second))
}

// ListFormerSchemas returns the schema with each set of embeddings under which a saved result may have been encoded.
func (s *State) ListFormerSchemas(now time.Time) (schemas []*record.Schema) {
	for _, former := range s.FormerEmbeddings {
		if former.isRetained(now) {
			schema := *s.Schema
			schema.Dimensions, schema.Metric, schema.Embeddings = former.Dimensions, former.Metric, former.Embeddings
			schemas = append(schemas, &schema)
		}
	}
	return schemas
}
