package expansion

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersionsAndModelNumbersMatchOnlyThemselves(t *testing.T) {
	titles := []string{"firmware 1.2.3", "firmware 3.2.1", "1 table 2 benches 3 chairs", "omega 311.30.42.30.01.005"}
	checkTokenization(t, titles, func(c *catalog) {
		c.assertMatches("a", "1.2.3")
		c.options.MatchesPrefix = true
		c.assertMatches("a", "1.2", "1.2.3")
		c.assertMatches("d", "311.30", "311.30.4", "311.30.42.30")
	})
}

func TestListsOfNumbersMatchByTheirElements(t *testing.T) {
	c := newCatalog(t, "none@2", "sizes 38,39,40", "sizes 37,38,39,40", "sizes 38/39/40", "sizes 39.40.41")
	c.assertMatches("abcd", "39")
	c.assertMatches("abc", "38,39,40", "40,39,38")
	c.assertMatches("b", "37,38,39")
	c.assertMatches("abcd", strings.Repeat("39,", MaxQueryBytes/3))
}

func TestNumberQueriesKeepTheMatchesOfVersion1(t *testing.T) {
	random, parts := rand.New(rand.NewPCG(1, 1)), strings.Fields("0 1 25 300 000 . . , , x -")
	for range 300 {
		title := "1"
		for range 1 + random.IntN(9) {
			title += parts[random.IntN(len(parts))]
		}
		first, second := newCatalog(t, "none@1", title), newCatalog(t, "none@2", title)
		first.options.MatchesPrefix, second.options.MatchesPrefix = true, true
		for end := range len(title) {
			if query := title[:end+1]; len(first.searchText(query).names) > 0 {
				require.NotEmpty(t, second.searchText(query).names, "title=%q query=%q", title, query)
			}
		}
	}
}
