package checker

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// checkUnknownPurges checks an upsert whose retry returns found, around 40 purges with unknown outcomes and
// different filters, which isSubsumedBy cannot remove.
func checkUnknownPurges(found bool) []Violation {
	return checkScript(func(s *script) {
		s.addCreate("b", expiring)
		upsert := s.addWrite(Write{Kind: Patch, IsUpsert: true, ID: "b", Parts: PricePart, Content: cheap}, NoResponse, 0, false)
		for i := range 40 {
			purge := s.addPurge()
			purge.Code, purge.Filter.PriceBelow = NoResponse, int64(100+i)
		}
		s.addRead(Record{ID: "b"})
		s.addRetry(upsert, "", 2, found)
		s.addRead(Record{ID: "b"})
	})
}

func TestManyDifferentUnknownPurgesAreCheckedWithoutTimeout(t *testing.T) {
	require.Empty(t, checkUnknownPurges(true))

	// An upsert that created the record has stored no expiry time, so no purge can have deleted it.
	violations := checkUnknownPurges(false)
	require.NotEmpty(t, violations)
	require.Equal(t, P1, violations[0].Promise)
	require.Contains(t, violations[0].Message, "are not linearizable")
}

func generateRegisterStep(random *rand.Rand) *step {
	start := time.Duration(random.IntN(10))
	s := &step{start: start, end: start + time.Duration(random.IntN(5))}
	content, version := []Content{cheap, expiring}[random.IntN(2)], 1+random.Uint64N(3)
	kind := random.IntN(6)
	switch kind {
	case 0:
		s.observed = &Record{}
	case 1:
		s.observed = &Record{Version: version, Content: content}
	case 2:
		s.purge = &Filter{ExpiresAt: 1}
	default:
		s.write = &Write{Kind: []WriteKind{Put, Put, Patch, Delete}[random.IntN(4)], Content: content, Parts: ExpiresAtPart}
		if random.IntN(4) == 0 {
			s.write.IfVersion = new(random.Uint64N(3))
		}
	}
	if kind == 3 {
		s.result = &Attempt{Version: version, Found: random.IntN(2) == 0}
	} else if s.observed == nil && random.IntN(4) > 0 {
		s.end = never
	}
	return s
}

func TestPrunedRegisterSearchAgreesWithTheFullSearch(t *testing.T) {
	random, verdictCounts := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for range 10_000 {
		steps := make([]*step, 1+random.IntN(8))
		for i := range steps {
			steps[i] = generateRegisterStep(random)
		}
		expected := findLinearizationFailure(register.apply, steps) == ""
		require.Equal(t, expected, findRegisterFailure(steps) == "", "%v", steps)
		verdictCounts[expected]++
	}
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), 1000)
}
