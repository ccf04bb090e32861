package rowformat

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

// listHeaders returns the headers of two and three columns that have idName and other columns from names.
func listHeaders(idName string, names ...string) (headers [][]string) {
	for _, first := range names {
		headers = append(headers, []string{idName, first}, []string{first, idName})
		for _, second := range names {
			if first != second {
				headers = append(headers,
					[]string{idName, first, second}, []string{first, idName, second}, []string{first, second, idName})
			}
		}
	}
	return headers
}

func TestNoRowBelowAHeaderWithOtherColumnsIsImported(t *testing.T) {
	options := newOptions(t, record.DefaultFieldTypes)
	formatTable := func(header []string, value string) string {
		return strings.Join(header, ",") + "\n" + strings.Repeat(value+",", len(header)-1) + value
	}
	for _, first := range listHeaders("id", "seller", "price") {
		for _, idName := range []string{"id", "ID", "_id", `"Id"`} {
			for _, second := range listHeaders(idName, "stock", "Unnamed: 0", "category", "q1") {
				for _, separator := range []string{"\n", "\r\n\uFEFF", ""} {
					data := formatTable(first, "1") + separator + formatTable(second, "7")
					records, err := readRecords(CSV, data, options)
					require.Error(t, err, data)
					for _, imported := range records {
						require.Equal(t, "1", imported.Id, data)
					}
				}
			}
		}
	}
	for _, second := range []string{"2024,id\n7,b", "2024,ID\n7,b", "id;price\nb;12,5", "id\nb"} {
		_, err := readRecords(CSV, "id,seller\na,s\n"+second, options)
		require.ErrorContains(t, err, "line 3 looks like the header", second)
	}
}

func TestRowWithMoreCellsThanTheHeaderIsRejected(t *testing.T) {
	for _, data := range []string{
		"id,price,category\na,900,\nb,1,250,\n", "id,price,category\nb,1,250,\na,900,\n",
		"id,price,category,\na,900,,\nb,1,250,,\n",
	} {
		records, err := readRecords(CSV, data, newOptions(t, record.DefaultFieldTypes))
		require.ErrorContains(t, err, "as in the header", data)
		require.Len(t, records, 1, data)
		require.Equal(t, "a", records[0].Id)
	}
}

func TestUnquotedElementIsTextOrAPlainNumber(t *testing.T) {
	for _, text := range []string{
		"[41.]", "[41. 42.]", "[4.00638133e+12]", "[1.e+12 2.e+12]", "[42. nan]", "[nan nan]", "[41 None]",
		"[None 'a']", "[41 'a b']", "[41, 1.2e+18]", "[1e-05]", "[-inf]", "[1 2 ... 8 9]", "[1 -- 3]", "[True False]",
		"[1.+2.j]", "[NaT]", "[41 <NA>]", "[None Decimal('1')]", "[(1, 2)]", "{4.006381333931e+15}",
	} {
		for _, separator := range []string{"", "|", ",", " "} {
			actual, err := readListCell(t, CSV, text, separator)
			assert.Error(t, err, "%s with the separator %q gives %q", text, separator, actual)
		}
	}
	for _, keyword := range []string{
		"41.5", "-7", "41-42", "5E10", "1. Liga", "None of these", `12" vinyl`, "rock 'n' roll",
		"1.2.3", "41 (EU)", "True",
	} {
		actual, err := readListCell(t, CSV, "["+keyword+"]", "")
		require.NoError(t, err)
		require.Equal(t, []string{keyword}, actual)
	}
}

func TestIDIsAValueOnlyWithEvidence(t *testing.T) {
	options := newOptions(t, record.DefaultFieldTypes)
	records, err := readRecords(CSV, "id,price,category\na,5,ID\n", options)
	require.NoError(t, err)
	require.Len(t, records, 1)

	const data = "id,category\na,id\ncategory,id\nID,b\n"
	_, err = readRecords(CSV, data, options)
	require.ErrorContains(t, err, "--same-columns")
	options.HasSameColumns = true
	records, err = readRecords(CSV, data, options)
	require.NoError(t, err)
	require.Len(t, records, 2)
	require.Equal(t, []string{"a", "b"}, []string{records[0].Id, records[1].Id})
}
