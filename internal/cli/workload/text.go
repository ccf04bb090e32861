package workload

import (
	"slices"
	"strconv"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

// The text fields of listings with Config.HasText.
const (
	TitleField       = "title"
	DescriptionField = "description"
)

const (
	// Words follow Zipf's law without its first commonWordCount ranks, which a description has as stop words.
	vocabularySize, commonWordCount = 60_000, 20
	// Each category has topicSize words that its listings use more often.
	topicSize, topicShare = 300, 0.4
	modelNumberCount      = 5_000_000

	minTitleLength, maxTitleLength             = 6, 10
	minDescriptionLength, maxDescriptionLength = 20, 60
	titleWeight                                = 3
)

// Word is an index of the vocabulary, or from vocabularySize on a model number.
type Word uint32

// Text holds the words of a listing.
type Text struct{ Title, Description []Word }

// AddTextFields declares the text fields in schema, which has the default fields if it has none.
func AddTextFields(schema *lagboundv1.Schema) {
	if len(schema.Fields) == 0 {
		schema.Fields = map[string]string{
			SellerField: "keyword", CategoryField: "keyword", PriceField: "int64", ExpiresAtField: "int64",
		}
	}
	schema.Fields[TitleField], schema.Fields[DescriptionField] = "text", "text"
	schema.FieldOptions = map[string]*lagboundv1.FieldOptions{
		TitleField:       {Weight: new(float64(titleWeight)), MeanLength: new(float64(minTitleLength+maxTitleLength) / 2)},
		DescriptionField: {MeanLength: new(float64(minDescriptionLength+maxDescriptionLength) / 2)},
	}
}

// DeclaresText reports whether a schema's fieldTypes include the text fields.
func DeclaresText(fieldTypes map[string]string) bool {
	return fieldTypes[TitleField] == "text" && fieldTypes[DescriptionField] == "text"
}

// appendSpelling gives each word syllables and a final x, which no stemmer removes. Frequent words are short.
func (w Word) appendSpelling(buffer []byte) []byte {
	const consonants, vowels = "bdfgklmnprstvz", "aeiou"
	if w >= vocabularySize {
		return strconv.AppendUint(append(buffer, 'x'), uint64(w), 10)
	}
	for number := int(w) + 1; number > 0; number /= len(consonants) * len(vowels) {
		buffer = append(buffer, consonants[number%len(consonants)], vowels[number/len(consonants)%len(vowels)])
	}
	return append(buffer, 'x')
}

// FormatWords joins the spellings of words with spaces.
func FormatWords(words []Word) string {
	buffer := make([]byte, 0, 8*len(words))
	for _, word := range words {
		buffer = append(word.appendSpelling(buffer), ' ')
	}
	return strings.TrimSuffix(string(buffer), " ")
}

func drawWord(source *stream, category, minRank int) Word {
	if source.nextUniform() < topicShare {
		return Word(vocabularySize - 1 - category*topicSize - ComputeZipfRank(source.nextUniform(), topicSize))
	}
	share := computeZipfShare(0, minRank, vocabularySize)
	return Word(ComputeZipfRank(share+(1-share)*source.nextUniform(), vocabularySize))
}

func appendWords(words []Word, source stream, category, minRank, minLength, maxLength int) []Word {
	for range minLength + int(source.nextUint64()%uint64(maxLength-minLength+1)) {
		words = append(words, drawWord(&source, category, minRank))
	}
	return words
}

// FillText stores the words of listing in text, whose memory it reuses. A fifth of the titles end in a model number.
func (g *Generator) FillText(text *Text, listing Listing) {
	source := g.deriveSource(listing.Identity)
	category := g.config.Dataset.computeCategory(listing, g.computeNumber(listing.Identity), source)
	titleSource := source.deriveStream(titleLabel).deriveStream(uint64(listing.TitleRevision))
	hasModelNumber, modelNumber := titleSource.nextUniform() < 0.2, titleSource.nextUniform()
	text.Title = appendWords(text.Title[:0], titleSource, category, commonWordCount, minTitleLength, maxTitleLength)
	if hasModelNumber {
		text.Title[len(text.Title)-1] = Word(vocabularySize + ComputeZipfRank(modelNumber, modelNumberCount))
	}
	text.Description = appendWords(text.Description[:0], source.deriveStream(descriptionLabel), category, 0,
		minDescriptionLength, maxDescriptionLength)
}

// ComputeText returns the words of listing, which are empty without Config.HasText.
func (g *Generator) ComputeText(listing Listing) (text Text) {
	if g.config.HasText {
		g.FillText(&text, listing)
	}
	return text
}

// addValues adds the text fields to values, unless t is empty.
func (t Text) addValues(values map[string]*lagboundv1.Value) map[string]*lagboundv1.Value {
	if len(t.Title) > 0 {
		values[TitleField], values[DescriptionField] = client.Text(FormatWords(t.Title)), client.Text(FormatWords(t.Description))
	}
	return values
}

// IsStoredIn reports whether the fields of a record have exactly this text.
func (t Text) IsStoredIn(values map[string]*lagboundv1.Value) bool {
	return values[TitleField].GetText() == FormatWords(t.Title) &&
		values[DescriptionField].GetText() == FormatWords(t.Description)
}

// TextQuery is a query without corrections, evaluated independently of the server's analyzer.
type TextQuery struct {
	Words      []Word
	MatchesAny bool
}

// Matches reports whether text has the words of q.
func (q *TextQuery) Matches(text *Text) bool {
	for _, word := range q.Words {
		if isFound := slices.Contains(text.Title, word) || slices.Contains(text.Description, word); isFound == q.MatchesAny {
			return isFound
		}
	}
	return !q.MatchesAny
}

// ToProto returns q as it appears in a request.
func (q *TextQuery) ToProto() *lagboundv1.TextQuery {
	message := &lagboundv1.TextQuery{Query: FormatWords(q.Words), Match: lagboundv1.TextMatch_TEXT_MATCH_ALL, Typos: new(false)}
	if q.MatchesAny {
		message.Match = lagboundv1.TextMatch_TEXT_MATCH_ANY
	}
	return message
}
