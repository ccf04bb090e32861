package rowformat

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/test/testtier"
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

func TestUnnamedColumnBelowASingleColumnIsNoPartOfAnID(t *testing.T) {
	options := newOptions(t, record.DefaultFieldTypes)
	for _, delimiter := range csvDelimiters {
		for _, second := range []string{
			",id\n0,b\n", "id,\nb,note\n", "\uFEFF,ID\n0,b\n", `,"id"` + "\r\n0,b\r\n", `"","id"` + "\n0,b\n",
		} {
			data := "id\na\n" + strings.ReplaceAll(second, ",", string(delimiter))
			records, err := readRecords(CSV, data, options)
			require.Error(t, err, "%q", data)
			require.Len(t, records, 1, "%q", data)
		}
	}
	records, err := readRecords(CSV, "id\na\n id \r\n\tb\n", options)
	require.NoError(t, err)
	require.Len(t, records, 2)
}

func TestByteOrderMarkOfAppendedRowsIsNoPartOfACell(t *testing.T) {
	data := "id,seller\na,s\n\uFEFFb,s\n\uFEFF\r\n" + `"'""` + "\uFEFF" + `c""",s` + "\n"
	records, err := readRecords(CSV, data, newEscapeOptions(t))
	require.NoError(t, err)
	require.Len(t, records, 3)
	require.Equal(t, "b", records[1].Id)
	require.Equal(t, "\uFEFFc", records[2].Id)
}

func TestUnescapedByteOrderMarkInAnExportIsRejected(t *testing.T) {
	const header = "\uFEFFid,seller,embedding,payload\n"
	options := newOptions(t, record.DefaultFieldTypes)
	for _, row := range []string{"\uFEFFa,s,,\n", "\"\uFEFFa,b\",s,,\n", "\uFEFF,,,\n"} {
		_, err := readRecords(CSV, header+"a,s,,\n"+row, options)
		require.ErrorContains(t, err, "U+FEFF is part of the id", "row %q", row)
	}
	records, err := readRecords(CSV, header+"a,s,,\n"+header+"b,s,,\n\uFEFF", options)
	require.NoError(t, err)
	require.Len(t, records, 2)
}

func TestByteOrderMarksOfEmptyPartsAreIgnored(t *testing.T) {
	const marks = "\uFEFF\uFEFF\uFEFF"
	for format, parts := range map[Format][]string{
		CSV:       {"id,seller\n", "a,s\n", "sep=,\n", "seller,id\n", `"s",b` + "\n"},
		JSONLines: {`{"id":"a"}` + "\n", `{"id":"b"}` + "\n"},
	} {
		data := marks + strings.Join(parts, marks) + marks
		records, err := readRecords(format, data, newOptions(t, record.DefaultFieldTypes))
		require.NoError(t, err)
		require.Len(t, records, 2)
		require.Equal(t, []string{"a", "b"}, []string{records[0].Id, records[1].Id})
	}
}

func TestAppendedUTF16RowsAreRejected(t *testing.T) {
	data := "id,seller\na,s\nb\x00,\x00s\x00\n\x00c\x00,\x00s\x00\n\x00"
	records, err := readRecords(CSV, data, newOptions(t, record.DefaultFieldTypes))
	require.ErrorContains(t, err, "NUL")
	require.Len(t, records, 1)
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

func TestRowsThatAreAllPaddedLoadLikeCleanRows(t *testing.T) {
	testtier.RequireIntegration(t)
	options := newEscapeOptions(t)
	const header = "id,price,category\n"
	for _, rows := range []string{
		"a,900,shoes\n", "a,900,Madrid\nb,,\n", "a,1,250\nb,1999,250\n", "a,5,\"two\nlines\"\nb,6,'ID\n",
		strings.Repeat("a,900,shoes\n", 30_000),
	} {
		expected, err := readRecords(CSV, header+rows, options)
		require.NoError(t, err)
		for _, padding := range []string{",", ", ,,"} {
			padded := strings.ReplaceAll(strings.ReplaceAll(rows, "\n", padding+"\n"), "two"+padding, "two")
			for _, data := range []string{padded, ",,,,,,,\n" + padded, strings.TrimSpace(padded)} {
				actual, err := readRecords(CSV, header+data, options)
				require.NoError(t, err, "%.80q", data)
				require.True(t, slices.EqualFunc(expected, actual, isEqualRecord), "%.80q", data)
			}
		}
	}
	records, err := readRecords(CSV, header+"a,1,x,\n"+header+"b,2,y\n"+header+"c,3,z,,\n", options)
	require.NoError(t, err)
	require.Len(t, records, 3)
}

func isEqualRecord(expected, actual *lagboundv1.Record) bool { return proto.Equal(expected, actual) }

func TestShiftedCellsAreNotTakenForPadding(t *testing.T) {
	for _, rows := range []string{
		"b,1,250,\n", "b,1,250,\nc,12,000,\n", "b,19,99,\nc,5,50,shoes\n", "b,19,99,\na,900,",
		"b,19,99,,\na,900,,\n", "a,900,,\nb,19,99,,\n", "a,900,,\nprice,id,category\n19,99,b,\n20,a,\n",
	} {
		records, err := readRecords(CSV, "id,price,category\n"+rows, newOptions(t, record.DefaultFieldTypes))
		require.ErrorContains(t, err, "as in the header", rows)
		require.Len(t, records, strings.Count(rows, "a,"), rows)
		for _, imported := range records {
			require.Equal(t, "a", imported.Id, rows)
		}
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

func TestJoinedFloatsAreNoKeywords(t *testing.T) {
	for _, separator := range []string{"|", ",", " "} {
		for _, text := range []string{"41.0|42.0", "41.0 | nan|", "4.006381333931e+16|7.0"} {
			_, err := readListCell(t, CSV, strings.ReplaceAll(text, "|", separator), separator)
			assert.ErrorContains(t, err, "integers that pandas stored as floats", text)
		}
	}
	for _, text := range []string{"41|42", "41.0|41.5", "USB|3.0", "nan|None"} {
		actual, err := readListCell(t, CSV, text, "")
		require.NoError(t, err)
		require.Equal(t, strings.Split(text, "|"), actual)
	}
}

func TestIDIsAValueOnlyWithEvidence(t *testing.T) {
	options := newOptions(t, record.DefaultFieldTypes)
	for _, data := range []string{
		"ID,Category,Embedding\na,ID,[1 2]\n", "id,category,embedding\na,id,\"1,2\"\n",
	} {
		records, err := readRecords(CSV, data, options)
		require.NoError(t, err, data)
		require.Len(t, records, 1, data)
	}
	_, err := readRecords(CSV, "id,embedding,seller\nstock,2024,ID\n7,9,b\n", options)
	require.ErrorContains(t, err, "line 2 looks like the header")

	const data = "id,category\na,id\ncategory,id\nID,b\n"
	_, err = readRecords(CSV, data, options)
	require.ErrorContains(t, err, "--same-columns")
	options.HasSameColumns = true
	records, err := readRecords(CSV, data, options)
	require.NoError(t, err)
	require.Len(t, records, 2)
	require.Equal(t, []string{"a", "b"}, []string{records[0].Id, records[1].Id})
}

// L70.
func TestHeaderWithANumberAsANameStopsTheImport(t *testing.T) {
	const data = "id,price,seller\n1001,5,s1\nstock,2024,ID\n7,9,1002\n"
	options := newOptions(t, record.DefaultFieldTypes)
	records, err := readRecords(CSV, data, options)
	require.ErrorContains(t, err, "--same-columns")
	require.Len(t, records, 1)

	options.HasSameColumns = true
	records, err = readRecords(CSV, data, options)
	require.NoError(t, err)
	require.Len(t, records, 3)
}
