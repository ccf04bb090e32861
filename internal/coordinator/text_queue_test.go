package coordinator

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/index/textindex/expansion"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func generateSimilarWord(random *rand.Rand) string {
	word := "k"
	for range 9 {
		word += string("aeiolnrt"[random.IntN(8)])
	}
	return word
}

// textQueueFixture has many similar words, and records with long texts.
type textQueueFixture struct {
	*fixture
	schema     *record.Schema
	statistics *termstats.Statistics
	keys       []record.Key
}

func newTextQueueFixture(t *testing.T) *textQueueFixture {
	f, random, words := &textQueueFixture{fixture: newFixture(t, 1)}, rand.New(rand.NewPCG(1, 1)), map[string]bool{}
	schema := *f.metadata.state.Load().Schema
	title := record.Field{ID: 40, Name: "title", LogicalType: record.Text}
	schema.Text.Index = &record.TextIndex{ID: 9, Fields: []record.Field{title}}
	for range 30_000 {
		words[generateSimilarWord(random)] = true
	}
	f.schema = &schema
	var err error
	f.statistics, err = termstats.Build(len(words), func(yield func([]byte, int) bool) {
		for _, word := range slices.Sorted(maps.Keys(words)) {
			if !yield([]byte(word), 1) {
				return
			}
		}
	}, nil)
	require.NoError(t, err)
	text := record.Fields{}.Append(title.ID, record.NewKeyword(strings.Repeat("café ", 2000)))
	extensions := record.Extensions{Parts: record.Parts{}.Append(record.TextPart, text)}
	f.change(func(data *fakeData) {
		for i := range 20 {
			id := fmt.Sprint("r", i)
			f.keys = append(f.keys, record.NewKey(id))
			data.rows[f.keys[i]] = fakeRow{base: record.Record{Version: 1, ID: []byte(id), Extensions: extensions}}
		}
	})
	return f
}

// runStep runs step as a request with text, on a node whose queue has slots.
func (f *textQueueFixture) runStep(ctx context.Context, slots *semaphore.Weighted, step func(*session) error) error {
	s, err := f.startSession()
	require.NoError(f.t, err)
	defer s.memory.release()
	s.schema = f.schema
	closeText, err := s.openText(ctx)
	require.NoError(f.t, err)
	defer closeText()
	statistics, err := termstats.Decode(f.statistics.GetEncoding())
	require.NoError(f.t, err)
	s.text.meter.slots, s.text.statistics = slots, statistics.WithMeter(&s.text.meter)
	return step(s)
}

// H368.
func TestLongWorkOnTextNeedsASlotAndEndsWithItsRequest(t *testing.T) {
	t.Parallel()
	f, random, slots := newTextQueueFixture(t), rand.New(rand.NewPCG(2, 2)), semaphore.NewWeighted(1)
	resolve := func(s *session, text string) error {
		query := &request.TextQuery{Text: text, Options: expansion.Options{CorrectsTypos: true, Match: expansion.MatchAuto}}
		_, err := s.resolveText(t.Context(), nil, &request.Selection{}, query, func(*request.TextQuery) (bool, error) {
			require.False(t, s.text.meter.hasSlot, "a peer call holds no slot")
			return false, nil
		})
		return err
	}
	analyze := func(s *session, keys []record.Key) error {
		return s.readRecords(t.Context(), baseRead{keys: keys}, func(_ int, base record.Record, _ *peerpb.StoredRecord) error {
			s.text.analyzeRecord(s.text.batch, &base)
			return nil
		})
	}
	typos := ""
	for range 32 {
		typos += generateSimilarWord(random) + "x "
	}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for name, step := range map[string]func(*session) error{
		"corrections": func(s *session) error { return resolve(s, typos) },
		"records":     func(s *session) error { return analyze(s, f.keys) },
		"suggestions": func(s *session) error {
			_, err := (&suggestionFinder{session: s}).findSuggestions(t.Context(), "k", 5)
			return err
		},
	} {
		require.NoError(t, f.runStep(t.Context(), slots, step), name)
		require.Contains(t, requireCode(t, apierror.Unavailable, f.runStep(canceled, slots, step)).Message, "analysis of text")
		require.True(t, slots.TryAcquire(1), "%s has released its slot", name)
		requireCode(t, apierror.Overloaded, f.runStep(t.Context(), slots, step))
		slots.Release(1)
	}

	require.True(t, slots.TryAcquire(1))
	require.NoError(t, f.runStep(t.Context(), slots, func(s *session) error { return resolve(s, "wool coat") }))
	require.NoError(t, f.runStep(t.Context(), slots, func(s *session) error { return analyze(s, f.keys[:1]) }))
}
