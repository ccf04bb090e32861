package textindex

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

// keepAnswersConstant restricts the writer to changes that no request can observe. It gives each existing record a new
// document with the same terms, and creates and deletes records with other words, which causes moves of rows.
func (m *model) keepAnswersConstant() {
	m.runWriterSteps(300)
	m.finishBatch()
	for id := uint32(0); id < modelIDLimit; id += 3 {
		require.NoError(m.t, m.applyChanges([]change{{id: id}}))
		m.recordChange(change{id: id})
	}
	m.adjustChange = func(generated *change) {
		if stored, exists := m.records[generated.id]; exists && generated.id%3 != 0 {
			*generated = stored.change
			generated.document = Document{append([]byte(" "), stored.document[0]...), stored.document[1]}
		} else if generated.document != nil {
			generated.document = newTitle("other%d", m.random.Uint32())
		}
	}
}

func TestReadsAreExactWhileDocumentsMoveBetweenSlices(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, m *model) {
		m.keepAnswersConstant()
		m.table.beforeRead = func() { m.runWriterSteps(1) }
		for range 40 {
			asked := generateRequest(m.random)
			require.Equal(t, computeAnswer(m.listMatches(asked), asked.limit), m.readAnswer(asked), "%+v", asked)
		}
	})
}

func TestCountIsExactAtItsLastSlice(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, m *model) {
		m.table.beforeRead = func() { m.runWriterSteps(1) }
		for range 80 {
			query := generateRequest(m.random).query
			reader, err := m.index.OpenReader(query)
			require.NoError(t, err)
			count, err := reader.CountMatches(m.table.newSource())
			require.NoError(t, err)
			require.Len(t, m.listMatches(request{query: query}), count)
			reader.Close()
		}
	})
}

func TestStatisticsReportConcurrentChanges(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, m *model) {
		m.runWriterSteps(200)
		m.table.beforeRead = func() { m.runWriterSteps(5) }
		_, isExact, err := m.index.BuildStatistics(m.table.newSource(), memory.NewBudget("scratch", 1<<20), 1<<30)
		require.NoError(t, err)
		assert.False(t, isExact)
	})
}

func TestReadEndsAtAFailedSlice(t *testing.T) {
	f := newFixture(t, 1, 64<<20, listingLengths)
	reader, err := f.index.OpenReader(newTermQuery("coat"))
	require.NoError(t, err)
	defer reader.Close()
	_, err = reader.CountMatches(rowtable.Source{RunSlice: func(func()) error { return context.Canceled }})
	assert.ErrorIs(t, err, context.Canceled)
	_, err = f.index.OpenReader(newTermQuery(""))
	assert.ErrorContains(t, err, "a term has 0 bytes")
}

func TestReadersCheckpointsAndBatchesRunConcurrently(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, m *model) {
		m.keepAnswersConstant()
		var group sync.WaitGroup
		var isStopped atomic.Bool
		repeatUntilStopped := func(step func() (isCorrect bool)) {
			group.Go(func() {
				for isCorrect := step(); isCorrect && !isStopped.Load(); {
					isCorrect = step()
				}
			})
		}
		for range 3 {
			requests, answers := make([]request, 20), make([]answer, 20)
			for i := range requests {
				requests[i] = generateRequest(m.random)
				answers[i] = computeAnswer(m.listMatches(requests[i]), requests[i].limit)
			}
			index := 0
			repeatUntilStopped(func() bool {
				index = (index + 1) % len(requests)
				return assert.Equal(t, answers[index], m.readAnswer(requests[index]))
			})
		}
		directory, random := Directory{vfs.NewMem(), "text"}, rand.New(rand.NewPCG(1, 1))
		repeatUntilStopped(func() bool {
			_, writeErr := m.index.WriteCheckpoint(t.Context(), directory)
			violationCount, checkErr := m.index.CheckStructure(func() {})
			return assert.NoError(t, writeErr) && assert.NoError(t, checkErr) && assert.Zero(t, violationCount)
		})
		repeatUntilStopped(func() bool {
			abandoned, err := m.index.Prepare([]Document{{generateText(random, 500), nil}})
			if err == nil {
				abandoned.Release()
				_, err = m.index.ListCompletions(m.table.runSlice, "other", 10)
			}
			return assert.NoError(t, err)
		})
		defer group.Wait()
		defer isStopped.Store(true)
		m.runWriterSteps(400)
	})
}
