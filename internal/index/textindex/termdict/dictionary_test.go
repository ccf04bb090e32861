package termdict

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

func newTestDictionary(t *testing.T, limit int64) (*Dictionary, *memory.Budget) {
	budget := memory.NewBudget("test", limit)
	dictionary, err := New(budget)
	require.NoError(t, err)
	t.Cleanup(func() {
		dictionary.Close()
		assert.Zero(t, budget.Used())
	})
	return dictionary, budget
}

func acquireTerms(dictionary *Dictionary, terms ...string) ([]uint32, error) {
	ids := make([]uint32, len(terms))
	return ids, dictionary.AcquireTerms(func(i int) []byte { return []byte(terms[i]) }, ids)
}

func listTerms(dictionary *Dictionary, prefix string) (terms []string) {
	dictionary.VisitTerms(prefix, func(term Term) bool {
		terms = append(terms, string(term.Text))
		return true
	})
	return terms
}

// generateTerm returns short terms, long ones, and ones that share more than the directory's prefix.
func generateTerm(random *rand.Rand) string {
	number := strconv.FormatUint(random.Uint64N(1<<random.IntN(24)), 36)
	return []string{number, number, "sharedprefix" + number, number + strings.Repeat("x", 59)}[random.IntN(4)]
}

func TestDictionaryFollowsAModel(t *testing.T) {
	dictionary, budget := newTestDictionary(t, 64<<20)
	random := rand.New(rand.NewPCG(1, 1))
	ids, referenceCounts := map[string]uint32{}, map[string]int{}
	var references []string
	for _, targetCount := range []int{5, 30000, 2000, 20000, 0} {
		for len(references) != targetCount {
			if isGrowing := len(references) < targetCount; len(references) == 0 || isGrowing == (random.IntN(4) > 0) {
				term := generateTerm(random)
				acquired, err := acquireTerms(dictionary, term)
				require.NoError(t, err)
				require.True(t, referenceCounts[term] == 0 || ids[term] == acquired[0])
				ids[term], references = acquired[0], append(references, term)
				referenceCounts[term]++
				continue
			}
			index := random.IntN(len(references))
			term := references[index]
			references[index], references = references[len(references)-1], references[:len(references)-1]
			dictionary.ReleaseIDs([]uint32{ids[term]}, nil)
			if referenceCounts[term]--; referenceCounts[term] == 0 {
				delete(ids, term)
			}
			_, isPresent := dictionary.FindID(term)
			require.Equal(t, referenceCounts[term] > 0, isPresent)
		}
		requireTerms(t, ids, dictionary)
	}
	assert.Zero(t, budget.Used())
}

func requireTerms(t *testing.T, expected map[string]uint32, dictionary *Dictionary) {
	sorted, entryBytes := slices.Sorted(maps.Keys(expected)), 0
	for _, term := range sorted {
		id, isPresent := dictionary.FindID(term)
		require.True(t, isPresent && id == expected[term] && string(dictionary.AppendTerm(nil, id)) == term, term)
		entryBytes += getEntryBytes([]byte(term))
	}
	for _, prefix := range []string{"", "1", "sharedprefix", "sharedprefix2", "z", "~"} {
		matches := slices.DeleteFunc(slices.Clone(sorted), func(term string) bool { return !strings.HasPrefix(term, prefix) })
		require.True(t, slices.Equal(matches, listTerms(dictionary, prefix)), "prefix=%q", prefix)
	}
	termCount, _ := dictionary.GetStats()
	require.Len(t, expected, termCount)
	require.LessOrEqual(t, len(dictionary.directory), 3+2*entryBytes/pageCapacity, "pages must be about half full")
}

func TestExhaustedBudgetLeavesNoReference(t *testing.T) {
	dictionary, budget := newTestDictionary(t, 256<<10)
	expected := map[string]uint32{}
	for i := 0; ; i++ {
		terms := []string{fmt.Sprint("a", i), fmt.Sprint("b", i), fmt.Sprint("c", i)}
		ids, err := acquireTerms(dictionary, terms...)
		if err != nil {
			require.ErrorIs(t, err, memory.ErrExhausted)
			break
		}
		for j, term := range terms {
			expected[term] = ids[j]
		}
	}
	requireTerms(t, expected, dictionary)
	dictionary.ReleaseIDs(slices.Sorted(maps.Values(expected)), nil)
	assert.Zero(t, budget.Used())
}

func TestSuspensionKeepsTermsAndIDs(t *testing.T) {
	dictionary, _ := newTestDictionary(t, 1<<20)
	ids, _ := acquireTerms(dictionary, "a", "b", "c")
	dictionary.RetainIDs(ids[2:], nil)
	resume := dictionary.SuspendRemovals()
	dictionary.ReleaseIDs(ids, nil)
	_, _ = acquireTerms(dictionary, "d", "b")
	resume()
	_, _ = acquireTerms(dictionary, "e", "f")
	requireTerms(t, map[string]uint32{"b": 1, "c": 2, "d": 3, "e": 0, "f": 4}, dictionary)
}

func newTestLoader(t *testing.T) (*Loader, *Dictionary) {
	dictionary, _ := newTestDictionary(t, 1<<20)
	loader, err := dictionary.NewLoader(0)
	require.NoError(t, err)
	t.Cleanup(loader.Close)
	return loader, dictionary
}

func TestLoadKeepsIDs(t *testing.T) {
	loader, dictionary := newTestLoader(t)
	random, expected := rand.New(rand.NewPCG(3, 3)), map[string]uint32{}
	var repeatedIDs []uint32
	for range 9000 {
		term := generateTerm(random)
		if id, isRepeated := expected[term]; isRepeated {
			repeatedIDs = append(repeatedIDs, id)
		} else {
			expected[term] = uint32(2 * len(expected))
		}
		require.NoError(t, loader.AddTerms([][]byte{[]byte(term)}, []uint32{expected[term]}, nil))
	}
	require.NoError(t, loader.Finish())
	dictionary.ReleaseIDs(repeatedIDs, nil)
	_, _ = acquireTerms(dictionary, "x!", "y!")
	expected["x!"], expected["y!"] = 1, 3
	requireTerms(t, expected, dictionary)
}

func TestLoadRefusesInvalidIDs(t *testing.T) {
	loader, _ := newTestLoader(t)
	require.ErrorIs(t, loader.AddTerms([][]byte{{'a'}}, []uint32{1 << 30}, nil), memory.ErrExhausted)
	require.NoError(t, loader.AddTerms([][]byte{{'b'}, {'b'}}, []uint32{1, 2}, nil))
	require.ErrorIs(t, loader.Finish(), safefile.ErrMixedFiles)
}

func TestVisitSeesEveryUnchangedTermDuringWrites(t *testing.T) {
	dictionary, _ := newTestDictionary(t, 64<<20)
	var unchanged []string
	for i := range 3000 {
		unchanged = append(unchanged, strconv.FormatInt(int64(i), 36)+"!")
	}
	slices.Sort(unchanged)
	_, err := acquireTerms(dictionary, unchanged...)
	require.NoError(t, err)
	var group sync.WaitGroup
	for seed := range uint64(3) {
		group.Go(func() {
			random, terms := rand.New(rand.NewPCG(seed, 2)), make([]string, 3000)
			for range 8 {
				for i := range terms {
					terms[i] = generateTerm(random)
				}
				ids, err := acquireTerms(dictionary, terms...)
				assert.NoError(t, err)
				isTemporary := func(term string) bool { return !strings.HasSuffix(term, "!") }
				visited := slices.DeleteFunc(listTerms(dictionary, ""), isTemporary)
				assert.Equal(t, unchanged, visited)
				dictionary.ReleaseIDs(ids, nil)
			}
		})
	}
	group.Wait()
}

func TestReferencesAreCountedUntilClose(t *testing.T) {
	dictionary, _ := newTestDictionary(t, 1<<20)
	_, err := acquireTerms(dictionary, "coat", "boot", "coat")
	require.NoError(t, err)
	require.Equal(t, 2, dictionary.CountReferences("coat"))
	require.Zero(t, dictionary.CountReferences("hat"))
	dictionary.Close()
	require.Zero(t, dictionary.CountReferences("coat"))
}
