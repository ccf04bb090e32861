package textquery

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var walletClauses = []Clause{{{{"lv", 10}}, {{"louis", 4}, {"vuitton", 6}}}, {{{"wallet", 3}}}}

func TestScoreIsTheSumOfTheBestAlternatives(t *testing.T) {
	for _, testCase := range []struct {
		impacts                  map[string]uint8
		expectedAny, expectedAll int
	}{
		{map[string]uint8{"lv": 2, "wallet": 5}, 35, 35},
		{map[string]uint8{"lv": 2, "louis": 3, "vuitton": 4, "wallet": 5}, 51, 51},
		{map[string]uint8{"louis": 3, "wallet": 5}, 15, 0},
		{map[string]uint8{"vuitton": 3}, 0, 0},
	} {
		getImpact := func(term string) uint8 { return testCase.impacts[term] }
		assert.Equal(t, testCase.expectedAny, Query{Clauses: walletClauses, RequiresAll: false}.ComputeScore(getImpact))
		assert.Equal(t, testCase.expectedAll, Query{Clauses: walletClauses, RequiresAll: true}.ComputeScore(getImpact))
		assert.Zero(t, Query{RequiresAll: true}.ComputeScore(getImpact))
	}
}

func TestDecodeAcceptsOnlyAWholeEncoding(t *testing.T) {
	query := Query{Clauses: walletClauses, RequiresAll: true}
	encoding := query.AppendEncoding(nil)
	decoded, err := Decode(encoding)
	require.NoError(t, err)
	assert.Equal(t, query, decoded)
	for length := range encoding {
		_, err := Decode(encoding[:length])
		assert.Error(t, err, "length=%d", length)
	}
}

func TestDecodeRefusesQueriesBeyondTheLimits(t *testing.T) {
	for expectedMessage, clauses := range map[string][]Clause{
		"must have 1 to 510": slices.Repeat([]Clause{{{{"a", 511}}}}, 129),
		"1025 terms":         {slices.Repeat(Clause{{{"a", 1}}}, 1025)},
		"malformed":          {slices.Repeat(Clause{{{"a", 1}}}, 5000)},
		"no alternative":     {{}},
		"total weight 0":     {{{}}},
		"total weight 600":   {{{{"a", 300}, {"b", 300}}}},
		"has weight -1":      {{{{"a", -1}}}},
		"65 bytes":           {{{{strings.Repeat("a", 65), 1}}}},
	} {
		_, err := Decode(Query{Clauses: clauses}.AppendEncoding(nil))
		assert.ErrorContains(t, err, expectedMessage)
	}
}
