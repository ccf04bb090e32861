package expansion

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// Each test covers a defect that users have reported for other search engines.

func TestTermsWithDigitsGetNoCorrections(t *testing.T) {
	titles := []string{
		"iPhone 13 128GB", "iPhone 14 128GB", "iPhone 13 256GB", "RTX3080 card", "RTX3090 card", "LEGO 75192", "LEGO 75292",
	}
	checkEachAnalyzer(t, titles, func(c *catalog) {
		c.assertMatches("ac", "iphone 13")
		c.assertMatches("a", "ihpone 13 128gb")
		c.assertMatches("d", "rtx3080")
		c.assertMatches("f", "75192")
		c.assertMatches("", "iphone 15", "rtx3070", "75193")
	})
}

func TestMisspellingsRankBelowTheTypedTerm(t *testing.T) {
	titles := append(slices.Repeat([]string{"adidas jacket blue"}, 200), "addidas jacket blue", "addidas adiddas jacket")
	checkEachAnalyzer(t, titles, func(c *catalog) {
		exact := c.searchText("adidas")
		assert.Len(t, exact.names, 200)
		assert.Empty(t, exact.Corrections)

		c.options.Match = MatchAuto
		widened := c.searchText("adidas hat")
		assert.Len(t, widened.names, 202)
		assert.Greater(t, slices.Min(widened.scores[:200]), slices.Max(widened.scores[200:]))
	})
}

func TestPrefixMatchesAllItsCompletions(t *testing.T) {
	titles := []string{"jacket carhartt"}
	for i := range 2000 {
		titles = append(titles, fmt.Sprintf("car%c%c", 'i'+i%10, 'a'+i/10%20))
	}
	checkEachAnalyzer(t, titles, func(c *catalog) {
		c.options.MatchesPrefix = true
		c.assertMatches("a", "jacket carh", "jacket car")
		found := c.searchText("car")
		assert.Len(t, found.names, 2001)
		assert.False(t, found.IsIncomplete)
	})
}

func TestApostrophesAreEquivalent(t *testing.T) {
	checkTokenization(t, []string{"Levi's 501", "Levi’s 501", "Levis 501", "Shirt size S"}, func(c *catalog) {
		for _, text := range []string{"levi's", "levi’s", "levis"} {
			c.assertMatches("abc", text)
			assert.Len(t, slices.Compact(c.searchText(text).scores[:3]), 1)
		}
		c.assertMatches("d", "s")
	})
}

func TestAmpersandSeparatesWords(t *testing.T) {
	checkTokenization(t, []string{"H&M dress", "H & M dress", "Dress size M model H", "Dolce&Gabbana bag"}, func(c *catalog) {
		for _, text := range []string{"h&m", "h & m"} {
			c.assertMatches("abc", text)
			scores := c.searchText(text).scores
			assert.Greater(t, min(scores[0], scores[1]), scores[2])
		}
		c.assertMatches("d", "gabbana", "dolce gabbana")
		c.assertMatches("a", "hm")
	})
}

func TestHyphenAndSlashSeparateWords(t *testing.T) {
	titles := []string{"Nike T-shirt", "Nike t shirt", "Nike tshirt", "Nike T\u2011shirt", "Ray-Ban black/gold"}
	checkTokenization(t, titles, func(c *catalog) {
		c.assertMatches("abcd", "t-shirt")
		c.assertMatches("abd", "t shirt")
		c.assertMatches("acd", "tshirt")
		c.assertMatches("e", "ray ban", "gold", "rayban")
	})
}

func TestDecimalNumbersStayWhole(t *testing.T) {
	titles := []string{
		"Boots size 10.5", "Boots size 10", "Boots size 5 heel 10 cm", "Belt size 105", "Boots size 10.", "Boots size 10,5",
	}
	checkTokenization(t, titles, func(c *catalog) {
		c.assertMatches("af", "size 10.5")
		c.assertMatches("bce", "size 10")
	})
}

func TestAccentsFoldInBothDirections(t *testing.T) {
	checkTokenization(t, []string{"Hermès scarf", "Herme\u0300s scarf", "HERMES scarf", "Søstrene vase"}, func(c *catalog) {
		c.assertMatches("d", "sostrene")
		for _, text := range []string{"hermes", "hermès", "herme\u0300s", "hermè"} {
			c.options.MatchesPrefix = text == "hermè"
			c.assertMatches("abc", text)
			assert.Len(t, slices.Compact(c.searchText(text).scores[:3]), 1)
		}
	})
}

func TestGermanWordsFoldAndStayWhole(t *testing.T) {
	titles := []string{"Winterjacke weiß Größe M", "Winter Jacke weiss Grösse M", "Jackett grau"}
	checkTokenization(t, titles, func(c *catalog) {
		c.setSynonyms()
		c.assertMatches("ab", "WEISS", "weiß", "grösse")
		c.assertMatches("a", "winterjacke")
		c.assertMatches("", "ja", "ck")
		c.setSynonyms([]string{"winterjacke", "winter jacke"}, []string{"größe", "groesse"})
		c.assertMatches("ab", "winterjacke", "groesse")
	})
}

func TestTurkishLettersFoldWithoutALanguage(t *testing.T) {
	checkTokenization(t, []string{"KIRMIZI İPEK ŞAL", "kırmızı ipek şal"}, func(c *catalog) {
		c.assertMatches("ab", "kırmızı", "kirmizi", "KIRMIZI", "ipek", "İpek")
	})
}

func TestJapaneseMatchesByBigrams(t *testing.T) {
	checkTokenization(t, []string{"東京限定バッグ", "京都の東屋", "ナイキAirMaxスニーカー", "ﾅｲｷ　ＡＩＲ"}, func(c *catalog) {
		c.titles = c.titles[:4]
		c.assertMatches("a", "東京")
		c.titles = append(c.titles, "東京限定版")
		c.assertMatches("ae", "東京")
		c.assertMatches("cd", "ナイキ")
		c.assertMatches("c", "airmax")
		c.assertMatches("b", "屋")
	})
}

func TestEmojiSeparateWordsAndMatchNothing(t *testing.T) {
	checkTokenization(t, []string{"🔥Supreme🔥hoodie", "Supreme❤\ufe0f cap", "Plain hoodie"}, func(c *catalog) {
		c.assertMatches("ab", "supreme")
		c.assertMatches("ac", "hoodie")
		c.assertMatches("", "🦄", "!!!")
		c.options.Match, c.options.MatchesPrefix = MatchAuto, true
		c.assertMatches("", "🦄", "!!!", "")
	})
}

func TestSynonymsOfDifferentLengthsRemoveNoHit(t *testing.T) {
	checkEachAnalyzer(t, []string{"LV wallet", "Louis Vuitton wallet", "Louis Garneau wallet", "LV belt"}, func(c *catalog) {
		c.setSynonyms([]string{"lv", "louis vuitton"})
		c.assertMatches("ab", "lv wallet", "louis vuitton wallet")
		c.options.Match = MatchAny
		c.assertMatches("abcd", "louis vuitton")
		c.assertMatches("abd", "lv")
		c.setSynonyms()
		c.assertMatches("bc", "louis vuitton")
	})
}
