package rowformat

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

func TestQuotedCellKeepsItsLineEndings(t *testing.T) {
	texts := []string{
		"a", "a\r\nb", "a\nb", "a\rb", "a\r\r\nb", "a\r\n\r\n\nb\r\nc", strings.Repeat("a", 4094) + "\r\nb",
	}
	for _, separator := range []string{"\n", "\r\n", "\r\n\n\r\n", "\nid,seller\r\n"} {
		for _, ending := range []string{"", separator} {
			lines := []string{"id,seller"}
			var expected, actual []string
			for _, id := range texts {
				for _, seller := range texts {
					lines, expected = append(lines, `"`+id+`","`+seller+`"`), append(expected, id, seller)
				}
			}
			file := strings.Join(lines, separator) + ending
			records, err := readRecords(CSV, file, newOptions(t, record.DefaultFieldTypes))
			require.NoError(t, err)
			for _, row := range records {
				actual = append(actual, row.Id, row.Fields["seller"].GetKeyword())
			}
			require.Equal(t, expected, actual, "the separator is %q", separator)
		}
	}
}

func TestWrappedArrayAcceptsCRLF(t *testing.T) {
	numbers := strings.Fields(strings.Repeat("123456789 ", 9))
	options := newOptions(t, map[string]string{"sizes": "keyword_list"})
	options.ListSeparator = " "
	for list, expected := range map[string][]string{
		strings.Join(numbers[:7], " ") + "\r\n " + strings.Join(numbers[7:], " "): numbers,
		"'a'\r\n 'b'":                     {"a", "b"},
		"\r\n\"\"a\"\",\r\n\"\"b\"\"\r\n": {"a", "b"},
	} {
		file := fmt.Sprintf("id,sizes,embedding\r\na,\"[%s]\",\"[1.\r\n 2.]\"\r\n", list)
		records, err := readRecords(CSV, file, options)
		require.NoError(t, err)
		require.Equal(t, expected, records[0].Fields["sizes"].GetKeywordList().GetKeywords())
		require.Equal(t, []float32{1, 2}, records[0].Embedding)
	}
}
