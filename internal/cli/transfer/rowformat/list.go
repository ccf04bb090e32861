package rowformat

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"
)

// defaultListSeparator is the only common separator that keywords such as "41,5" rarely contain.
const defaultListSeparator = "|"

// asciiSpaces is the white space for which DuckDB and PostgreSQL quote an element. Any other, such as U+00A0, is a
// part of an unquoted element.
const asciiSpaces = " \t\n\v\f\r"

// postgresElementExpression matches an element as PostgreSQL prints it. An apostrophe is an ordinary character there.
const postgresElementExpression = `(?:[^\s,"\\{}]+|"(?:[^"\\]|\\.)*")`

const floatExpression = `(?:\d+\.?\d*(?:[eE][-+]\d+)?|inf|nan)`

var (
	postgresElementPattern = regexp.MustCompile(postgresElementExpression)
	postgresArrayPattern   = regexp.MustCompile(`^\{` + postgresElementExpression + `(?:,` + postgresElementExpression + `)*\}$`)
	postgresEscapePattern  = regexp.MustCompile(`\\(.)`)
	// nullElements are the unquoted forms of a missing element in JSON, SQL, Python and pandas.
	nullElements = []string{"null", "NULL", "None", "nan", "NaN", "NaT", "<NA>"}
	// numberArrayPattern matches what NumPy prints between the brackets of several numbers.
	numberArrayPattern = regexp.MustCompile(`^-?\d[\d.]*(?:\s+-?\d[\d.]*)+$`)
	// scalarPattern matches the words other than nullElements that Python and NumPy print without quotes:
	// real and complex numbers, booleans, a masked element, and the mark of omitted elements.
	scalarPattern = regexp.MustCompile(
		`^(?:[-+]?` + floatExpression + `(?:(?:[-+]` + floatExpression + `)?j)?|True|False|--|\.\.\.)$`)
	// exactScalarsPattern matches the sequences of such words that are also ordinary keywords.
	exactScalarsPattern = regexp.MustCompile(`^(?:True|False|(?:[-+]?\d+(?:\.\d+)?(?: |$))+)$`)
	// tuplePattern matches the start of a Python tuple, as opposed to a keyword such as "(EU) 41".
	tuplePattern = regexp.MustCompile(`^\((?:\)$|(?:["']|np\.).*,|(?:-?[\d.]+|None|nan),(?: |\)$))`)
	// numPyScalarPattern matches a string or an integer as NumPy 2 prints it, and captures the literal.
	numPyScalarPattern = regexp.MustCompile(`^np\.(?:str_|u?int\d+)\((-?\d+|'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*")\)`)
	// pythonObjectPattern matches the start of other printed objects, such as np.float64(1.5) and Decimal('1').
	pythonObjectPattern = regexp.MustCompile(`^(?:(?:np|datetime)\.\w+(?:\(|_$)|(?:[A-Z]\w*\(|b)['"])`)
)

// ParseKeywordList accepts the bracketed forms of JSON, Python, NumPy, PostgreSQL and DuckDB, and
// keywords between separators. An empty separator means "|", and rejects text that suggests another.
// The error continues a sentence that starts with the list's name.
func ParseKeywordList(text, separator string) ([]string, error) {
	text = strings.TrimSpace(text)
	content, isBracketed := cutBrackets(text)
	switch {
	case text == "" || text == "set()":
		return nil, nil
	case isBracketed && text[0] == '[' && numberArrayPattern.MatchString(strings.Trim(content, asciiSpaces)):
		return parseNumberArray(content, separator)
	case strings.Contains(content, "'") && postgresArrayPattern.MatchString(text):
		return parseArrayOrSet(content)
	case isBracketed && text[0] == '{':
		return parseElements(content, parseUnquotedElement)
	case isBracketed && (text[0] == '[' || separator == "," && isParenthesizedList(content)):
		return parseSpacedElements(content)
	case isBracketed && tuplePattern.MatchString(text):
		return parseElements(content, parseLiteral)
	case strings.ContainsAny(text[:1], "[{") && strings.IndexAny(text, `"'`) == 1:
		return nil, fmt.Errorf(" is %.64q, expected a closing bracket", text)
	}
	other := strings.IndexAny(text, ",;\t\n")
	if separator == "" && other >= 0 && !strings.Contains(text, defaultListSeparator) {
		return nil, fmt.Errorf(" is %.64q, which may be one keyword or several: set --list-separator to %q to split it, or to %q",
			text, text[other:other+1], defaultListSeparator)
	}
	keywords := strings.Split(text, cmp.Or(separator, defaultListSeparator))
	trimCells(keywords)
	return slices.DeleteFunc(keywords, func(keyword string) bool { return keyword == "" }), nil
}

// isFloatList matches a list without brackets such as 41.0|nan, which results from joining a pandas column of
// integers with missing values.
func isFloatList(text, separator string) (hasFloat bool) {
	for element := range strings.SplitSeq(text, cmp.Or(separator, defaultListSeparator)) {
		if element = strings.TrimSpace(element); isWidenedInteger(element) || isRoundedNumber(element) {
			hasFloat = true
		} else if element != "" && !slices.Contains(nullElements, element) {
			return false
		}
	}
	return hasFloat
}

func isParenthesizedList(content string) bool {
	return strings.Contains(content, ",") && !strings.ContainsAny(content, "()")
}

// parseSpacedElements parses a list in which a program would write U+0020 after each comma.
func parseSpacedElements(content string) ([]string, error) {
	return parseElements(content, func(text string) (string, error) {
		if strings.IndexFunc(text, unicode.IsSpace) == 0 && strings.Contains(content, ","+text) {
			return "", fmt.Errorf(" is %.64q, whose leading space may belong to the comma: remove it, or quote the element", text)
		}
		return parseUnquotedElement(text)
	})
}

// parseNumberArray parses the content of [32 34], which is two numbers from NumPy, or one keyword from DuckDB.
// DuckDB quotes a keyword with outer white space.
func parseNumberArray(content, separator string) ([]string, error) {
	numbers := strings.Fields(content)
	isNumPy := separator == " " || content != strings.TrimSpace(content)
	switch {
	case !isNumPy && separator != "" && isUnquotedKeyword(content):
		return []string{content}, nil
	case strings.Contains(content, "."):
		return nil, fmt.Errorf(" has the floating-point numbers %.64q, expected strings or integers", content)
	case !isNumPy && !isUnquotedKeyword(content):
		return nil, fmt.Errorf(` has %.64q, which may be one keyword or several: `+
			`set --list-separator to " " to split it, or write the list as JSON`, content)
	case !isNumPy:
		return nil, fmt.Errorf(` is "[%.64s]", which may be one keyword or several: `+
			`set --list-separator to " " to split it, or to %q`, content, defaultListSeparator)
	}
	return numbers, nil
}

// parseArrayOrSet parses the content of an array from PostgreSQL, which may also be a set from Python.
func parseArrayOrSet(content string) ([]string, error) {
	elements := postgresElementPattern.FindAllString(content, -1)
	// The readings differ only if an apostrophe starts an element.
	startsWithApostrophe := func(element string) bool { return element[0] == '\'' }
	if _, err := parseElements(content, parseLiteral); err == nil && slices.ContainsFunc(elements, startsWithApostrophe) {
		return nil, fmt.Errorf(" is \"{%.64s}\", whose apostrophes may be quotes or text: write the list as JSON", content)
	}
	for index, element := range elements {
		parseElement := parseUnquotedElement
		if element[0] == '"' {
			parseElement = unquoteElement
		}
		var err error
		if elements[index], err = parseElement(element); err != nil {
			return nil, fmt.Errorf("[%d]%w", index, err)
		}
	}
	return elements, nil
}

// parsePostgresArray parses text that matches postgresArrayPattern and that PostgreSQL has written.
func parsePostgresArray(text string) ([]string, error) {
	elements := postgresElementPattern.FindAllString(text, -1)
	for index, element := range elements {
		if element == "NULL" {
			return nil, fmt.Errorf("[%d] is NULL, expected a keyword: remove it with array_remove", index)
		}
		if element[0] == '"' {
			elements[index] = postgresEscapePattern.ReplaceAllString(element[1:len(element)-1], "$1")
		}
	}
	return elements, nil
}

func parseLiteral(text string) (string, error) { return parseKeyword(cell{text: text, isJSON: true}) }

// parseListCell is stricter with JSON than with text, because the types of its elements are known.
func parseListCell(value cell, separator string) ([]string, error) {
	switch {
	case !value.isJSON:
		return ParseKeywordList(value.text, separator)
	case value.text[0] == '[':
		return parseElements(value.text[1:len(value.text)-1], parseLiteral)
	}
	keyword, err := parseLiteral(value.text)
	return []string{keyword}, err
}

// parseElements parses the text between a list's brackets. Commas separate the elements,
// and so does white space after a quoted element.
func parseElements(text string, parseUnquoted func(string) (string, error)) ([]string, error) {
	text = trimElementStart(text)
	keywords := make([]string, 0, strings.Count(text, ",")+1)
	for text != "" {
		keyword, rest, err := cutElement(text, parseUnquoted)
		if err != nil {
			return nil, fmt.Errorf("[%d]%w", len(keywords), err)
		}
		keywords, text = append(keywords, keyword), trimElementStart(rest)
	}
	return keywords, nil
}

// trimElementStart removes the white space before the first element of text.
func trimElementStart(text string) string {
	if trimmed := strings.TrimLeftFunc(text, unicode.IsSpace); trimmed != "" && strings.ContainsAny(trimmed[:1], `"'`) {
		return trimmed
	}
	return strings.TrimLeft(text, asciiSpaces)
}

// cutElement returns the first element of text, and what follows its separator.
func cutElement(text string, parseUnquoted func(string) (string, error)) (keyword, rest string, err error) {
	if match := numPyScalarPattern.FindStringSubmatch(text); match != nil {
		text = match[1] + text[len(match[0]):]
	}
	quote := text[0]
	if quote != '"' && quote != '\'' {
		keyword, rest, _ = strings.Cut(text, ",")
		keyword, err = parseUnquoted(strings.Trim(keyword, asciiSpaces))
		return keyword, rest, err
	}
	end := 1
	for ; end < len(text) && text[end] != quote; end++ {
		if text[end] == '\\' {
			end++
		}
	}
	if end >= len(text) {
		return "", "", fmt.Errorf(" is %.64q, expected a closing quote", text)
	}
	following := text[end+1:]
	rest, hasComma := strings.CutPrefix(strings.TrimLeftFunc(following, unicode.IsSpace), ",")
	if !hasComma && rest != "" && (rest == following || !strings.ContainsAny(rest[:1], `"'`)) {
		return "", "", fmt.Errorf(" is followed by %.64q, expected a comma", rest)
	}
	keyword, err = unquoteElement(text[:end+1])
	return keyword, rest, err
}

func parseUnquotedElement(text string) (string, error) {
	switch {
	case text == "" || slices.Contains(nullElements, text):
		return "", fmt.Errorf(" is %s, expected a keyword: remove it, or quote it", cmp.Or(text, "empty"))
	case strings.ContainsAny(text, "[]{}") || strings.IndexAny(text, "“”„‘’") == 0,
		strings.Count(text, "(") > strings.Count(text, ")"):
		return "", fmt.Errorf(" is %.64q, expected a flat list with straight quotes", text)
	case !isUnquotedKeyword(strings.TrimSpace(text)):
		return "", fmt.Errorf(" is %.64s, expected a string or an integer: convert it, or quote it", text)
	}
	return text, nil
}

// isUnquotedKeyword accepts plain decimal numbers, and text with a word that Python and NumPy would have quoted.
// Other text may be a converted number, or several elements that white space separates.
func isUnquotedKeyword(text string) bool {
	for index, word := range strings.Fields(text) {
		if !scalarPattern.MatchString(word) && !slices.Contains(nullElements, word) {
			startsString := index > 0 && strings.ContainsAny(word[:1], `"'`)
			return !startsString && !pythonObjectPattern.MatchString(word)
		} else if isWidenedInteger(word) && exactScalarsPattern.MatchString(text) {
			return false
		}
	}
	return exactScalarsPattern.MatchString(text)
}

// unquoteElement decodes a string literal of JSON or Python. Their escapes include those of SQL arrays.
func unquoteElement(quoted string) (string, error) {
	rest := quoted[1 : len(quoted)-1]
	if !strings.Contains(rest, `\`) {
		return rest, nil
	}
	if keyword, err := jsontext.AppendUnquote(nil, quoted); err == nil {
		return string(keyword), nil
	}
	var keyword strings.Builder
	for rest != "" {
		character, _, tail, err := strconv.UnquoteChar(rest, quoted[0])
		if err != nil {
			return "", fmt.Errorf(" has the invalid escape sequence %.6q", rest)
		}
		keyword.WriteRune(character)
		rest = tail
	}
	return keyword.String(), nil
}
