package analyzer

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// frozenDigests must never be edited. If an upgrade of Go or of a library changes one, the analyzer of that name has
// to keep the old tables, and the new behavior needs a new version. Go 1.27 moves from Unicode 15 to 17.
var frozenDigests = map[string]string{
	"none@1": "28a0857897a33b0d746989c1",
	"de@1":   "0e4bb97c28b2518f648da520",
	"en@1":   "a5f33edbdaa26839d87a1cb2",
	"es@1":   "4e7571ed8eb8dda4e2cc5a56",
	"fi@1":   "4632b0e76af46e301c0e48c8",
	"fr@1":   "c6db5fc6eeedd9c44d7d9c2a",
	"it@1":   "98f1c240584e688e36d95565",
	"nl@1":   "42b4349d72f92f6cac0651b1",
	"pt@1":   "9cdd496bf864461ee30a5198",
	"ru@1":   "482c4a6e8a9dd5e247bcfcbe",
	"sv@1":   "73f2fee1a6689b61e22cde2a",
	"tr@1":   "b052ce6a49a651b4d54f8579",
	"de@2":   "5b6a7bab525e4bf1bca0a087",
	"en@2":   "e2cca81574350cc821f19e6c",
	"es@2":   "8dde151089028394e5888f15",
	"fi@2":   "28755735108b699d69539577",
	"fr@2":   "4e83c839e2c1a38c44befb9e",
	"it@2":   "91e0baef3357643492c9e1a1",
	"nl@2":   "0115cda697778af11549aa8a",
	"none@2": "0ac947f2480fdeeddd5223fb",
	"pt@2":   "f51fa48824f497d5ac58a506",
	"ru@2":   "a75da11ce9e45df07902debc",
	"sv@2":   "8cda0d01e7536e7da50749aa",
	"tr@2":   "1f394a6029346a7db9c53984",
}

func computeDigest(analyzer *Analyzer, texts iter.Seq[[]byte]) string {
	hash, tokenizer := sha256.New(), analyzer.NewTokenizer()
	var output []byte
	appendToken := func(token Token) { output = append(append(output, token.Term...), byte(token.Kind)) }
	for text := range texts {
		output = append(output[:0], '\n')
		tokenizer.VisitTokens(text, appendToken)
		hash.Write(output)
	}
	return fmt.Sprintf("%x", hash.Sum(nil)[:12])
}

// generateCodePointTexts has each code point between letters. An assigned one is also doubled, and between digits.
func generateCodePointTexts(yield func([]byte) bool) {
	var text []byte
	for character := range rune(unicode.MaxRune + 1) {
		text = append(utf8.AppendRune(append(text[:0], 'a'), character), 'b')
		if unicode.IsGraphic(character) {
			text = fmt.Appendf(text, " %[1]c%[1]c 1%[1]c2", character)
		}
		if !yield(text) {
			return
		}
	}
}

// generateInflectedWords combines letters with suffixes that the stemmers remove.
func generateInflectedWords(yield func([]byte) bool) {
	random := rand.New(rand.NewPCG(4, 4))
	for _, parts := range []string{
		"a e i o u y b d g k l m n r s t v ing ed ly es ation ness ful ive ize en er ung heit lich isch ement euse " +
			"ique ando mente idad ione ista heid lijk arna ande ssa lla ksi nsa lar ler dan dir",
		"а е и о у ы я в к л н р с т ами ого ость ться ейш ую ешь вши",
	} {
		fields := strings.Fields(parts)
		for range 4000 {
			if !yield([]byte(generateText(random, fields, 7))) {
				return
			}
		}
	}
}

// generateFoldedEndings has what the rules of Version2 for accents and numbers look at.
func generateFoldedEndings(yield func([]byte) bool) {
	random := rand.New(rand.NewPCG(5, 5))
	for _, parts := range []string{
		"a e i o u b g m n r s t cion ogia ian anes eses frances ee ere erent ite ifie ivita ao coes encia avel uido los " +
			"lar ler mis tik",
		"0 1 25 300 000 . , x",
	} {
		for range 4000 {
			if !yield([]byte(generateText(random, strings.Fields(parts), 7))) {
				return
			}
		}
	}
}

func TestDigestsAreFrozen(t *testing.T) {
	digests := map[string]string{}
	for _, language := range append(ListLanguages(), "") {
		texts := generateInflectedWords
		if language == "" {
			texts = generateCodePointTexts
		}
		first, err := New(FormatName(language, Version1))
		require.NoError(t, err)
		digests[first.GetName()] = computeDigest(first, texts)
		second := newTestAnalyzer(t, language)
		digests[second.GetName()] = computeDigest(second, func(yield func([]byte) bool) {
			texts(yield)
			generateFoldedEndings(yield)
		})
	}
	assert.Equal(t, frozenDigests, digests)
}
