package analyzer

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newTestAnalyzer(t testing.TB, language string) *Analyzer {
	analyzer, err := New(FormatName(language, Version2))
	require.NoError(t, err)
	return analyzer
}

// formatTerms marks a Compound with +, a Unigram with *, a ListElement with , and a DottedElement with /.
func formatTerms(tokenizer *Tokenizer, text string) string {
	var terms []string
	tokenizer.VisitTokens([]byte(text), func(token Token) {
		terms = append(terms, [...]string{Compound: "+", Unigram: "*", ListElement: ",", DottedElement: "/"}[token.Kind]+string(token.Term))
	})
	return strings.Join(terms, " ")
}

func generateText(random *rand.Rand, parts []string, maxPartCount int) string {
	var text strings.Builder
	for range 1 + random.Uint64()%uint64(maxPartCount) {
		text.WriteString(parts[random.Uint64()%uint64(len(parts))])
	}
	return text.String()
}

func TestTermsWithoutALanguage(t *testing.T) {
	tokenizer := newTestAnalyzer(t, "").NewTokenizer()
	for _, testCase := range [][2]string{
		{"", ""},
		{"!!! 🦄 -- ' &", ""},
		{"iPhone13 128GB\r\n\tC++", "iphone13 128gb c"},
		{"Levi's Levi’s Levi´s Levi`s 'Levis' kids'", "levis levis levis levis levis kids"},
		{"L'Oréal d’hiver O'Neill M&M's", "l oreal +loreal d hiver +dhiver oneill m ms +mms"},
		{"T-shirt T\u2011shirt a--b a - b a- b -a", "t shirt +tshirt t shirt +tshirt a b a b a b a"},
		{"RTX-4090 10-5 a-b-c", "rtx 4090 +rtx4090 10 5 a b +ab c +bc"},
		{"size:m nike.air a_b red,blue W32/L34", "size m nike air a b red blue w32 l34"},
		{"10.5 10,5 10. .5 5'10 1;2 10½", "10.5 10.5 10 5 5 10 1 2 10 1 2"},
		{"38,39,40 9.5,10,10.5", "38.39.40 ,38 ,39 ,40 9.5.10.10.5 ,9.5 ,10 ,10.5"},
		{"38.39.40 98,104,110cm 38，39", "38.39.40 /38 /39 /40 98.104.110cm ,98 ,104 ,110cm 38 39"},
		{"ios-1.2.3-rc", "ios 1.2.3 +ios1.2.3 /1 /2 /3 rc +1.2.3rc"},
		{"1,299.99 1.299,99 2,499,999 12.500.000 1,5x2,5", "1.299.99 1.299.99 2.499.999 12.500.000 1.5x2.5"},
		{"25㎝ 80㎡ 5㎏ 30℃ 30°C №5", "25 cm +25cm 80 m2 +80m2 5 kg +5kg 30 c 30 c no 5 +no5"},
		{"ⓝⓘⓚⓔ NikeⓇAir ㍉", "nike nike r air ミリ"},
		{"كِتَاب كتـــاب أحمد שָׁלוֹם ג׳ינס за\u0301мок", "كتاب كتاب احمد שלום גינס замок"},
		{"Hermès Herme\u0300s Søstrene Łódź Œuvre", "hermes hermes sostrene lodz oeuvre"},
		{"weiß GRÖẞE KIRMIZI kırmızı İPEK", "weiss grosse kirmizi kirmizi ipek"},
		{"ΟΔΌΣ οδός Ёлка чай", "οδοσ οδοσ елка чай"},
		{"Nike™ Nike®Air 𝐍𝐢𝐤𝐞 ＮＩＫＥ ﬁt", "nike nike air nike nike fit"},
		{"\ufeffwin\u00adter\u200bcoat\u00a0red", "winter coat red"},
		{"🔥Supreme🔥hoodie Supreme❤\ufe0f 1\ufe0f\u20e3", "supreme hoodie supreme 1"},
		{"a\xffb\x00c", "a b c"},
		{"屋 東京の", "屋 *東 東京 *京 京の"},
		{"ナイキAirMax ﾊﾞｯｸﾞ・カー", "ナイ イキ airmax バッ ッグ カー"},
		{"운동화 ผ้า", "운동 동화 ผ้ ้า"},
		{"किताब שלום", "किताब שלום"},
		{strings.Repeat("a", 63) + "яя b", strings.Repeat("a", 63) + " b"},
	} {
		assert.Equal(t, testCase[1], formatTerms(tokenizer, testCase[0]), "text=%q", testCase[0])
	}
}

func TestLanguageAddsStemming(t *testing.T) {
	for _, testCase := range [][3]string{
		{"en", "Running dresses T-shirts Levi's levi 1990s", "run dress t shirt +tshirt levi levi 1990s"},
		{"de", "Schuhe Größe", "schuh gross"},
		{"fr", "chaussures", "chaussur"},
		{"ru", "Куртки куртка", "куртк куртк"},
	} {
		assert.Equal(t, testCase[2], formatTerms(newTestAnalyzer(t, testCase[0]).NewTokenizer(), testCase[1]))
	}
}

func TestUnknownNamesAreRefused(t *testing.T) {
	assert.ErrorContains(t, CheckLanguage("english"), `language "english" is not supported: use one of de, en,`)
	for _, name := range []string{"", "en", "none", "en@3", "en@02", "@2", "xx@1"} {
		_, err := New(name)
		assert.ErrorContains(t, err, "unknown to this release", name)
	}
}

func TestASCIIPathEqualsUnicodePath(t *testing.T) {
	random, tokenizer := rand.New(rand.NewPCG(1, 1)), newTestAnalyzer(t, "").NewTokenizer()
	parts := strings.Split(strings.Repeat("aL1'.,-&  ", 20)+"Éß\u0301\u3099カ´½\u00ad\xff", "")
	for character := range rune(utf8.RuneSelf) {
		parts = append(parts, string(character))
	}
	for range 10000 {
		text := generateText(random, parts, 40)
		expected := string(newTestAnalyzer(t, "").NewTokenizer().normalizer.foldUnicode([]byte(text)))
		require.Equal(t, expected, tokenizer.FoldText(text), "text=%q", text)
		require.Equal(t, strings.TrimSpace(formatTerms(tokenizer, text)+" я"), formatTerms(tokenizer, text+" я"))
		require.Equal(t, formatTerms(tokenizer, strings.ReplaceAll(text+" ", " ", "\t")), formatTerms(tokenizer, text))
	}
}

func TestTokensAreValidForArbitraryInput(t *testing.T) {
	parts := append(strings.Split("aeinsrlıİßяи1'.-& 東ｶﾞー한ำ\u0301\u200d\ufe0f🔥ﷺ½", ""), "\xff", "\xe3\x81",
		strings.Repeat("\u093e", 40), strings.Repeat("é", 40))
	for _, language := range ListLanguages() {
		random, tokenizer := rand.New(rand.NewPCG(2, 2)), newTestAnalyzer(t, language).NewTokenizer()
		for range 1000 {
			text := generateText(random, parts, 20)
			tokenizer.VisitTokens([]byte(text), func(token Token) {
				for _, value := range [][]byte{token.Word, token.Term} {
					if len(value) == 0 || len(value) > MaxTermBytes || !utf8.Valid(value) {
						t.Fatalf("language=%s text=%q token=%q", language, text, value)
					}
				}
			})
		}
	}
}

func TestStemCacheIsCorrectUnderConcurrentEviction(t *testing.T) {
	analyzer := newTestAnalyzer(t, "en")
	parts := strings.Fields("a e i o b d l n r t s ing ed ly ational fulness")
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 3))
			for range 2 << stemCacheBits {
				word := generateText(random, parts, 6)
				expected, actual := analyzer.stemmer.computeStem(word), analyzer.StemWord([]byte(word))
				if expected != string(actual) {
					t.Errorf("word=%q expected=%q actual=%q", word, expected, actual)
				}
			}
		})
	}
	group.Wait()
}

func TestPlainPartsNeedNoSegmentation(t *testing.T) {
	random, tokenizer, plainCount := rand.New(rand.NewPCG(1, 2)), newTestAnalyzer(t, "none").NewTokenizer(), 0
	listTokens := func(split func([]byte), part []byte) (tokens []string) {
		tokenizer.visit = func(token Token) { tokens = append(tokens, fmt.Sprint(token.Kind, string(token.Word))) }
		split(part)
		return tokens
	}
	for range 50_000 {
		const frequentCharacters = "ab12.,-&_:;'"
		part := make([]byte, 1+random.IntN(12))
		for i := range part {
			if part[i] = frequentCharacters[random.IntN(len(frequentCharacters))]; random.IntN(8) == 0 {
				part[i] = foldedASCII[random.IntN(utf8.RuneSelf)]
			}
		}
		if end, isPlain := findPartEnd(part, countAlphanumerics(part)); isPlain {
			plainCount++
			require.Equal(t, listTokens(tokenizer.splitPart, part[:end]), listTokens(tokenizer.splitPlainPart, part[:end]), "%q", part)
		}
	}
	require.Greater(t, plainCount, 20_000)
}

func BenchmarkVisitTokens(b *testing.B) {
	const sentence = "Solid wood platform bed with a mid-century headboard, in walnut. Fits "
	for name, text := range map[string]string{"ascii": sentence, "accents": sentence + "Hermès "} {
		b.Run(name, func(b *testing.B) {
			tokenizer, listing := newTestAnalyzer(b, "en").NewTokenizer(), []byte(strings.Repeat(text, 4))
			b.ReportAllocs()
			for b.Loop() {
				tokenizer.VisitTokens(listing, func(Token) {})
			}
		})
	}
}
