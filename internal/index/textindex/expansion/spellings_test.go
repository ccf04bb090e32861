package expansion

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestFormsWithAccentsFindEachOther(t *testing.T) {
	for name, group := range map[string]string{
		"es@2": "comer comía COMIÓ comeré comi\u0301a", "fr@2": "parler parlât parlé", "it@2": "parlare parlerò parlerà",
		"sv@2": "besvär besvärliga", "tr@2": "proje projeden", "pt@2": "espiã espião",
	} {
		words := strings.Fields(group)
		c := newCatalog(t, name, append(words, "zapatos")...)
		c.options = Options{}
		c.assertMatches("abcde"[:len(words)], words...)
	}
}

func TestSpellingTermsOnlyAddMatchesOfLowerRank(t *testing.T) {
	c := newCatalog(t, "es@2", "batería", "bateria", "bata", "radio", "rada")
	c.options = Options{}
	c.assertMatches("ab", "bateria")
	c.assertMatches("d", "radio")
	c.assertMatches("abc", "batería")
	scores := c.searchText("batería").scores
	assert.Equal(t, scores[0], scores[1])
	assert.Less(t, scores[2], scores[0])
	scores = c.searchText("bata").scores
	assert.Less(t, scores[0], scores[2])
}
