package analyzer

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/testtier"
)

// readPackageFile skips the test unless the Debian package that has path is installed.
func readPackageFile(t *testing.T, packageName, path string) string {
	content, err := os.ReadFile(path)
	if os.IsNotExist(err) {
		testtier.SkipOutsideCI(t, "needs "+path+" of the package "+packageName)
	}
	require.NoError(t, err)
	return string(content)
}

func TestInflectionsWithAccentsHaveOneStem(t *testing.T) {
	for language, groups := range map[string]string{
		"es": "decoración decoraciones, habitación habitaciones habitacion, tecnología tecnologías, " +
			"francés francesa franceses, sartén sartenes, diván divanes, alemán alemana alemanes, tira tiras",
		"fr": "brodé brodée brodés brodées, doré dorées, rayé rayée, marié mariée, dernier dernière, qualité qualités, " +
			"maladroit maladroite",
		"it": "attività attivo, servito servita",
		"pt": "decoração decorações decoracao, irmão irmãos, ajustável ajustáveis, inglês inglesa, " +
			"ambulância ambulâncias, fragrância fragrâncias",
		"sv": "trådlös trådlösa, tillbehör tillbehören",
		"tr": "yüzük yüzükler yüzüğü yuzukler, kılıf kılıflar kılıfı, altın altınlar, lastik lastikler, klima klimalar",
	} {
		tokenizer := newTestAnalyzer(t, language).NewTokenizer()
		for group := range strings.SplitSeq(groups, ", ") {
			words := strings.Fields(group)
			for _, word := range words[1:] {
				assert.Equal(t, formatTerms(tokenizer, words[0]), formatTerms(tokenizer, word), "%s: %s", language, word)
			}
		}
	}
}

// Folding loses what tells some words apart, so a guess of their accents cannot always be right.
func TestWordsOfOneSnowballStemMostlyHaveOneTerm(t *testing.T) {
	for _, testCase := range []struct {
		language, directory string
		maxSplitPercent     float64
	}{
		{"de", "german", 0.1}, {"en", "english", 0}, {"es", "spanish", 10}, {"fi", "finnish", 0.1}, {"fr", "french", 4},
		{"it", "italian", 5.2}, {"nl", "dutch", 0}, {"pt", "portuguese", 0.3}, {"ru", "russian", 0.1},
		{"sv", "swedish", 0.7}, {"tr", "turkish", 8},
	} {
		t.Run(testCase.language, func(t *testing.T) {
			vocabulary := readPackageFile(t, "snowball-data", "/usr/share/snowball/data/"+testCase.directory+"/voc.txt")
			analyzer, termsByStem := newTestAnalyzer(t, testCase.language), map[string][]string{}
			tokenizer, pairCount, splitCount, distinctTerms := analyzer.NewTokenizer(), 0, 0, map[string]bool{}
			for word := range strings.FieldsSeq(vocabulary) {
				if strings.Contains(word, "'") {
					continue
				}
				stem, term := analyzer.stemmer.stem.computeRawStem(word), formatTerms(tokenizer, word)
				for _, other := range termsByStem[stem] {
					if pairCount++; other != term {
						splitCount++
					}
				}
				termsByStem[stem], distinctTerms[term] = append(termsByStem[stem], term), true
				require.Equal(t, tokenizer.FoldText(term), term, "the term of %q is not folded", word)
			}
			t.Logf("pairs=%d split=%d stems=%d terms=%d", pairCount, splitCount, len(termsByStem), len(distinctTerms))
			assert.LessOrEqual(t, 100*float64(splitCount)/float64(pairCount), testCase.maxSplitPercent)
			assert.Greater(t, 10*len(distinctTerms), 9*len(termsByStem), "too many stems share a term")
		})
	}
}

func parseCodePoints(t *testing.T, field string) (text string) {
	for digits := range strings.FieldsSeq(field) {
		if digits[0] != '<' {
			number, err := strconv.ParseInt(digits, 16, 32)
			require.NoError(t, err)
			text += string(rune(number))
		}
	}
	return text
}

func TestCharactersHaveTheTermsOfTheirUnicodeMappings(t *testing.T) {
	tokenizer := newTestAnalyzer(t, "").NewTokenizer()
	for line := range strings.Lines(readPackageFile(t, "unicode-data", "/usr/share/unicode/UnicodeData.txt")) {
		fields := strings.Split(line, ";")
		character, name, category := parseCodePoints(t, fields[0]), fields[1], fields[2]
		decomposition, lowerCase := parseCodePoints(t, fields[5]), parseCodePoints(t, fields[13])
		_, isReplaced := replacements[[]rune(character)[0]]
		for _, mapped := range []string{decomposition, lowerCase} {
			if mapped != "" && !isReplaced && (category[0] == 'L' || category == "So") {
				assert.Equal(t, formatTerms(tokenizer, mapped), formatTerms(tokenizer, character), name)
			}
		}
		for script, letter := range map[string]string{"ARABIC ": "\u0628", "HEBREW ": "\u05d1"} {
			if category == "Mn" && strings.HasPrefix(name, script) {
				assert.Equal(t, letter+letter, formatTerms(tokenizer, letter+character+letter), name)
			}
		}
	}
}
