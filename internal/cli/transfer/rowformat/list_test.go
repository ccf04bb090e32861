package rowformat

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
)

// readListCell reads text as the only cell of the column sizes, or as the JSON value of that key.
func readListCell(t *testing.T, format Format, text, separator string) ([]string, error) {
	options := newOptions(t, map[string]string{"sizes": "keyword_list"})
	options.ListSeparator = separator
	data := `{"id": "a", "sizes": ` + text + "}"
	if format == CSV {
		data = "id,sizes\na,\"" + strings.ReplaceAll(text, `"`, `""`) + `"`
	}
	records, err := readRecords(format, data, options)
	if err != nil {
		return nil, err
	}
	require.NotNil(t, records[0].Fields["sizes"].GetKeywordList(), text)
	return append([]string{}, records[0].Fields["sizes"].GetKeywordList().GetKeywords()...), nil
}

func TestListsLoadAsProgramsAndPeopleSaveThem(t *testing.T) {
	for _, test := range []struct {
		format    Format
		separator string
		expected  []string
		cells     []string
	}{
		{CSV, "", []string{"42", "41"}, []string{
			`["42","41"]`, `['42', '41']`, "['42'\n '41']", `[42, 41]`,
			`[ 42 41]`, `{42,41}`, `('42', '41')`, `42|41`, `| 42 | 41 |`,
		}},
		{CSV, "", []string{`men's "A", b`, "é\u00a0"}, []string{
			`["men's \"A\", b", "\u00e9\u00a0"]`, `['men\'s "A", b', 'é\xa0']`, "{\"men's \\\"A\\\", b\",\"é\u00a0\"}",
		}},
		{CSV, "", []string{"light blue"}, []string{`light blue`, `[light blue]`, `('light blue',)`, `{"light blue"}`}},
		{CSV, "", []string{"007", "", "None"}, []string{`[007, '', 'None']`}},
		{CSV, "", []string{"'90s", "men's, new", "'n'"}, []string{`{'90s,"men's, new",'n'}`}},
		{CSV, "", []string{"'n'", "kids"}, []string{`{'n',kids}`}},
		{CSV, "", []string{"a", "b"}, []string{`{'a', 'b'}`}},
		{CSV, "", []string{"(none)"}, []string{`(none)`}},
		{CSV, "", []string{"41,5", "42"}, []string{`41,5|42`}},
		{CSV, "", []string{}, []string{`[]`, `{}`, `()`, `set()`}},
		{CSV, ",", []string{"41", "5"}, []string{`41, 5`, `["41","5"]`}},
		{CSV, "|", []string{"41,5"}, []string{`41,5`}},
		{JSONLines, "", []string{"42", "41"}, []string{`["42", "41"]`, `[ 42, 41.0 ]`, `"42|41"`, `"['42', '41']"`}},
		{JSONLines, "", []string{"42"}, []string{`42`, `"42"`}},
		{JSONLines, "", []string{"😀/", "a|b"}, []string{`["\ud83d\ude00\/", "a|b"]`}},
	} {
		for _, text := range test.cells {
			actual, err := readListCell(t, test.format, text, test.separator)
			require.NoError(t, err, text)
			require.Equal(t, test.expected, actual, text)
		}
	}
}

func TestAmbiguousAndMalformedListsAreRejected(t *testing.T) {
	for format, messages := range map[Format]map[string]string{
		CSV: {
			`41,5`:               `sizes is "41,5", which may be one keyword or several: set --list-separator to ","`,
			`red; blue`:          `set --list-separator to ";"`,
			`['41', None]`:       `sizes[1] is None, expected a keyword`,
			`{41,,42}`:           `sizes[1] is empty`,
			`{'90s,kids'}`:       `apostrophes may be quotes or text`,
			`{'x'}`:              `apostrophes may be quotes or text`,
			`{'a','b'}`:          `apostrophes may be quotes or text`,
			`{'90s,NULL}`:        `sizes[1] is NULL`,
			`["41", "42"`:        `expected a closing bracket`,
			`["41, 42]`:          `expected a closing quote`,
			`["41"; "42"]`:       `sizes[0] is followed by`,
			`['a' 'b' ... 'z']`:  `sizes[1] is followed by`,
			`[['a'], ['b']]`:     `expected a flat list`,
			`[“a”, “b”]`:         `straight quotes`,
			`[41.  42.5]`:        `floating-point numbers`,
			`['\q']`:             `invalid escape sequence`,
			`4.14243E+11`:        `a spreadsheet rounded`,
			"['caf\xe9', 'thé']": `not valid UTF-8`,
		},
		JSONLines: {
			`["41", null]`: `sizes[1] is null`, `[41.5]`: `sizes[0] is 41.5`, `[["41"]]`: `sizes[0] is ["41"]`,
			`true`: `sizes is true`, `{"a": 1}`: `sizes is {"a": 1}`, `["\ud83d"]`: `invalid escape sequence`,
		},
	} {
		for text, expected := range messages {
			_, err := readListCell(t, format, text, "")
			require.ErrorContains(t, err, expected, text)
		}
	}
}

func TestUnquotedElementKeepsUnicodeSpaces(t *testing.T) {
	for text, expected := range map[string][]string{
		"[red\u00a0, \u3000blue]":           {"red\u00a0", "\u3000blue"},
		"[\u00a0red, 'a,b', blue\u3000]":    {"\u00a0red", "a,b", "blue\u3000"},
		"[41\u00a0]":                        {"41\u00a0"},
		"{red\u00a0,\u3000blue}":            {"red\u00a0", "\u3000blue"},
		"[\u00a0'a'\u00a0,\u3000'b'\u00a0]": {"a", "b"},
	} {
		actual, err := readListCell(t, CSV, text, "")
		require.NoError(t, err, text)
		require.Equal(t, expected, actual)
	}
	for _, text := range []string{"[red,\u3000blue]", "[\u00a0]"} {
		_, err := readListCell(t, CSV, text, "")
		require.ErrorContains(t, err, "quote", text)
	}
}

// U15: DuckDB writes a list of one keyword with these bytes too, unless the keyword has outer white space.
func TestNumbersAreSplitOnlyAtADeclaredSeparator(t *testing.T) {
	for _, content := range []string{
		"0\n1", "0\n 1", "0\t1", "0  1", "0\r1", "10   1", "10  1", "-1  2", strings.Repeat("7 ", 36) + "7\n 7",
		strings.Repeat("10 ", 23) + "10\n  1", strings.Repeat("4006381333931 ", 4) + "4006381333931\n 4006381333931 7",
	} {
		for _, separator := range []string{"", "|"} {
			_, err := readListCell(t, CSV, "["+content+"]", separator)
			require.ErrorContains(t, err, "one keyword or several", content)
		}
		actual, err := readListCell(t, CSV, "["+content+"]", " ")
		require.NoError(t, err, content)
		require.Equal(t, strings.Fields(content), actual)
	}
	actual, err := readListCell(t, CSV, "[ 1 10]", "")
	require.NoError(t, err)
	require.Equal(t, []string{"1", "10"}, actual)
}

// R323
func TestPostgresArraysAreReadAsWritten(t *testing.T) {
	options := newOptions(t, map[string]string{"sizes": "keyword_list"})
	options.Dialect = PostgresDialect
	for text, expected := range map[string][]string{
		`{9.5,10.0}`: {"9.5", "10.0"}, `{None,nan,"NULL"}`: {"None", "nan", "NULL"}, `{'90s,kids'}`: {"'90s", "kids'"},
		`{'x'}`: {"'x'"}, `{"a\\"b\\\\n","c\nd",""}`: {`a"b\n`, "c\nd", ""},
	} {
		records, err := readRecords(CSV, "id\tsizes\na\t"+text+"\n", options)
		require.NoError(t, err, text)
		require.Equal(t, expected, records[0].Fields["sizes"].GetKeywordList().GetKeywords())
	}
	for _, text := range []string{`{a,NULL}`, `{{a},{b}}`} {
		records, err := readRecords(CSV, "id\tsizes\na\t"+text+"\n", options)
		require.Error(t, err, text)
		require.Empty(t, records)
	}
}

// BenchmarkWriteLists writes records that have a list of 64 keywords.
func BenchmarkWriteLists(b *testing.B) {
	schema, records := newOptions(b, map[string]string{"sizes": "keyword_list"}).Schema, make([]*lagboundv1.Record, 10_000)
	for i := range records {
		keywords := make([]string, record.MaxListLength)
		for j := range keywords {
			keywords[j] = fmt.Sprint("value-", i*j%2000)
		}
		records[i] = &lagboundv1.Record{Id: fmt.Sprint("m", i), Fields: client.Fields{"sizes": client.KeywordList(keywords...)}}
	}
	for _, format := range []Format{JSONLines, CSV, Parquet} {
		b.Run(string(format), func(b *testing.B) {
			for b.Loop() {
				writeRecords(b, format, schema, records)
			}
		})
	}
}
