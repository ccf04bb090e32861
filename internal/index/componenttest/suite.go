// Package componenttest checks an implementation of component.Component against a model. It runs two instances of the
// component in a real index, beside the field columns and the default embedding.
package componenttest

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

// Subject describes the kind of component under test.
type Subject struct {
	Kind component.Kind
	// GenerateValue returns a valid part that is not empty. Results should sometimes repeat. The component must
	// distinguish most of those that differ.
	GenerateValue func(*rand.Rand) []byte
	// GenerateLargeValue, unless it is nil, returns a part that takes much memory and has little in common with others.
	GenerateLargeValue func(*rand.Rand) []byte
	// CheckReads reads the rows of scope through the component, and requires the answers that follow from expected,
	// which holds the part of each such row that has one. The writer may change other rows meanwhile.
	CheckReads func(t *testing.T, c component.Component, scope rowtable.Scope, expected map[record.Key][]byte)
}

// Run runs each check as a subtest.
func Run(t *testing.T, subject Subject) {
	for name, check := range map[string]func(*testing.T, Subject){
		"Model":                checkModel,
		"Comparison":           checkComparison,
		"ConcurrentReads":      checkConcurrentReads,
		"CrashAndReplay":       checkCrashAndReplay,
		"UnreadableSection":    checkUnreadableSection,
		"Backfill":             checkBackfill,
		"DropDuringRead":       checkDropDuringRead,
		"DropDuringCheckpoint": checkDropDuringCheckpoint,
		"Exhaustion":           checkExhaustion,
		"Compaction":           checkCompaction,
		"Footprint":            checkFootprint,
		"Capacity":             checkCapacity,
		"Rebuild":              checkRebuild,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, subject)
		})
	}
}

// checkModel uses batches on both sides of the sizes from which the index overlaps and parallelizes its writes.
func checkModel(t *testing.T, subject Subject) {
	f := newFixture(t, subject, 1, defaultBudgetBytes)
	for round, deletePercent := range []int{0, 30, 95, 10} {
		require.NoError(t, f.index.SetWorkerCount([]int{4, 1, 4, 2}[round]))
		for _, count := range []int{1, 7, 100, 2500} {
			changes := f.applyRandomChanges(count, deletePercent)
			f.index.Reclaim(time.Millisecond)
			require.NoError(t, f.index.Apply(changes[count/2:]), "a replay")
		}
		f.requireExact()
	}
	f.runMaintenance()
	f.requireExact()
}

// checkComparison requires that verification finds a wrong, a missing and a surplus value.
func checkComparison(t *testing.T, subject Subject) {
	f := newFixture(t, subject, 2, defaultBudgetBytes)
	f.applyRandomChanges(300, 0)
	replacedCount, foundCount := 0, 0
	for _, stored := range f.listRecords() {
		old, _ := stored.GetPart(partIDs[0])
		other := subject.GenerateValue(f.random)
		if len(old) == 0 {
			require.Equal(t, index.Different, f.compareRecord(replacePart(stored, partIDs[0], other)))
			continue
		}
		require.Equal(t, index.Different, f.compareRecord(replacePart(stored, partIDs[0], nil)))
		if !bytes.Equal(old, other) {
			replacedCount++
			if f.compareRecord(replacePart(stored, partIDs[0], other)) == index.Different {
				foundCount++
			}
		}
	}
	require.Greater(t, foundCount, replacedCount*9/10)
}

// checkConcurrentReads reads rows that keep their values, while writes and compactions change and move the others.
func checkConcurrentReads(t *testing.T, subject Subject) {
	const stableCount, stablePrice = 300, priceLimit
	f := newFixture(t, subject, 3, defaultBudgetBytes)
	f.applyRandomChanges(3000, 0)
	var stable []index.Change
	for number := range stableCount {
		stable = append(stable, f.commitChange(f.generatePut(getKey(keyCount+number), stablePrice)))
	}
	require.NoError(t, f.index.Apply(stable))
	scope := newPriceScope(stablePrice, stablePrice+1)
	expected, x := f.listParts(scope, partIDs[0]), f.index
	var batches [][]index.Change
	for round := range 12 {
		batches = append(batches, f.generateChanges(900, []int{95, 95, 10}[round%3]))
	}
	var (
		writer       sync.WaitGroup
		isWriterDone atomic.Bool
	)
	defer writer.Wait()
	writer.Go(func() {
		defer isWriterDone.Store(true)
		for _, changes := range batches {
			assert.NoError(t, errors.Join(x.Apply(changes), runMaintenance(x)))
		}
	})
	for isLast := false; !isLast; {
		isLast = isWriterDone.Load()
		f.useSubject(0, func(c component.Component) { subject.CheckReads(t, c, scope, expected) })
	}
	f.requireExact()
}
