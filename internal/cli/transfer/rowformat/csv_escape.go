package rowformat

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"
)

// Apostrophes says what a leading apostrophe in a CSV cell is. The zero value is EscapeApostrophes in an export.
// In any other file, it rejects a cell that the two values read differently.
type Apostrophes string

const (
	// EscapeApostrophes removes the escapes that a CSVWriter adds.
	EscapeApostrophes Apostrophes = "escape"
	// TextApostrophes keeps every apostrophe.
	TextApostrophes Apostrophes = "text"
)

// replacementCharacter is what a decoder substitutes for invalid text, so that different texts become equal.
const replacementCharacter = "\uFFFD"

// nullMarker is a missing value in the text files of PostgreSQL, MySQL and Hive.
const nullMarker = `\N`

const monthExpression = `(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|(?:nov|dec)(?:ember)?)`

var (
	// convertiblePattern matches text that a spreadsheet evaluates as a formula, or
	// converts to a number, date or boolean.
	convertiblePattern = regexp.MustCompile(`^(?:[=+\-@＝＋－＠]|[.($€£]?\d[\d.,:/ eE%+\-)]*$|(?i:true|false)$)`)
	// textualDatePattern matches the dates and times with English words that a spreadsheet converts, such as SEPT2.
	textualDatePattern = regexp.MustCompile(`(?i)^(?:\d{1,2}[ /-]?` + monthExpression + `(?:[ /-]?\d{2,4})?|` +
		monthExpression + `[ /-]?\d{1,4}(?:,? \d{2,4})?|\d{1,2}(?::\d\d){0,2} [ap]m?)$`)
	// roundedNumberPattern matches the form in which a spreadsheet or pandas saves a long integer.
	roundedNumberPattern = regexp.MustCompile(`^-?[1-9](?:[.,]\d+)?[Ee]\+\d{2,3}$`)
	// plainIntegerPattern matches the integers that a spreadsheet saves unchanged.
	plainIntegerPattern = regexp.MustCompile(`^(?:0|[1-9]\d{0,10})$`)
	// splitFormulaPattern matches text in which a formula starts if a spreadsheet splits at semicolons.
	splitFormulaPattern = regexp.MustCompile(`;[ "]*[=+\-@＝＋－＠]`)
)

// isTotalLabel matches the first cell of a spreadsheet's summary row.
func isTotalLabel(text string) bool {
	return slices.ContainsFunc([]string{"total", "totals", "subtotal", "grand total"}, func(label string) bool {
		return strings.EqualFold(text, label)
	})
}

// isRoundedNumber matches a cell such as 4.00638E+11, which several barcodes may have become.
func isRoundedNumber(text string) bool {
	return strings.Contains(text, "+") && roundedNumberPattern.MatchString(text)
}

// isWidenedInteger matches a cell such as 77.0, which pandas writes for 77 in a column with missing values.
func isWidenedInteger(text string) bool {
	digits, hasSuffix := strings.CutSuffix(strings.TrimPrefix(text, "-"), ".0")
	return hasSuffix && digits != "" && strings.Trim(digits, "0123456789") == ""
}

func needsApostrophe(text string) bool {
	return text == "" || text == nullMarker || isIDName(text) || trimMark(text) == "sep=" || isTotalLabel(text) ||
		textualDatePattern.MatchString(text) ||
		convertiblePattern.MatchString(text) && !plainIntegerPattern.MatchString(text)
}

// escapeCell returns a non-empty cell that a spreadsheet keeps as text, and from
// which unescapeCell recovers text. Most text is unchanged. The rest gets a leading
// apostrophe, and becomes a JSON string if a CSV reader could alter it.
func escapeCell(text string) string {
	hasSplitFormula := strings.Contains(text, ";") && splitFormulaPattern.MatchString(text)
	switch {
	case hasSplitFormula || strings.HasPrefix(text, "'") || text != strings.TrimSpace(text) ||
		strings.ContainsFunc(text, unicode.IsControl),
		strings.Contains(text, replacementCharacter) || text != trimMark(text):
		return "'" + strings.ReplaceAll(string(appendQuoted(nil, text)), ";", `\u003b`)
	case needsApostrophe(text):
		return "'" + text
	}
	return text
}

// unescapeCell inverts escapeCell. It keeps an apostrophe that escapeCell would not have added, as in '90s.
func unescapeCell(escaped string) string {
	text, hasApostrophe := strings.CutPrefix(escaped, "'")
	if !hasApostrophe || needsApostrophe(text) {
		return text
	}
	if unquoted, err := jsontext.AppendUnquote(nil, text); err == nil && escapeCell(string(unquoted)) == escaped {
		return string(unquoted)
	}
	return escaped
}

func (r *csvReader) hasEscapes() bool {
	return r.options.Apostrophes == EscapeApostrophes || r.options.Apostrophes == "" && r.isExport
}

// adviseEscape says how a cell of the current file can have the value text.
func (r *csvReader) adviseEscape(text string) string {
	advice := fmt.Sprintf("write the cell as %.70s", escapeCell(text))
	if !r.hasEscapes() {
		advice += " and pass --apostrophes escape"
	}
	return advice
}

// setEscapedCell sets destination to text, without its escape if the file has escapes.
func (r *csvReader) setEscapedCell(builder *rowBuilder, destination column, text string) {
	unescaped := unescapeCell(text)
	// No value of another column starts with an apostrophe.
	canKeepApostrophe := destination.role.isText() || destination.role == payloadMemberRole
	switch {
	case r.options.Apostrophes == TextApostrophes:
		builder.setCell(destination, cell{text: text})
	case unescaped == text || r.hasEscapes() || !canKeepApostrophe:
		builder.setCell(destination, cell{text: unescaped})
	default:
		builder.setError(fmt.Errorf("%s is %.64q, whose apostrophe may be text or an escape: pass --apostrophes text "+
			"to keep it, or --apostrophes escape to store %.64q", destination.name, text, unescaped))
	}
}
