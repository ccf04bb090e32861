package rowformat

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"
)

var (
	// convertiblePattern matches text that a spreadsheet evaluates as a formula, or
	// converts to a number, date or boolean.
	convertiblePattern = regexp.MustCompile(`^(?:[=+\-@＝＋－＠]|[.($€£]?\d[\d.,:/ eE%+\-)]*$|(?i:true|false)$)`)
	// plainIntegerPattern matches the integers that a spreadsheet saves unchanged.
	plainIntegerPattern = regexp.MustCompile(`^(?:0|[1-9]\d{0,10})$`)
	// splitFormulaPattern matches text in which a formula starts if a spreadsheet splits at semicolons.
	splitFormulaPattern = regexp.MustCompile(`;[ "]*[=+\-@＝＋－＠]`)
)

// isTotalLabel matches the first cell of a spreadsheet's summary row.
func isTotalLabel(text string) bool {
	return slices.ContainsFunc([]string{"total", "totals", "subtotal", "grand total"}, func(label string) bool { return strings.EqualFold(text, label) })
}

func needsApostrophe(text string) bool {
	return text == "" || isTotalLabel(text) || convertiblePattern.MatchString(text) && !plainIntegerPattern.MatchString(text)
}

// escapeCell returns a non-empty cell that a spreadsheet keeps as text, and from
// which unescapeCell recovers text. Most text is unchanged. The rest gets a leading
// apostrophe, and becomes a JSON string if a CSV reader could alter it.
func escapeCell(text string) string {
	hasSplitFormula := strings.Contains(text, ";") && splitFormulaPattern.MatchString(text)
	switch {
	case hasSplitFormula || strings.HasPrefix(text, "'") || text != strings.TrimSpace(text) || strings.ContainsFunc(text, unicode.IsControl):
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
