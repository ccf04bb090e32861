package rowformat

import (
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

const oldExportHeader = "\uFEFFid,seller,embedding,payload\n"

// formatOldExport returns what release 0.4.0 exports for rows, in which it would escape nothing. It sorts rows.
func formatOldExport(t *testing.T, rows [][]string, delimiter rune) string {
	slices.SortFunc(rows, func(a, b []string) int { return record.NewKey(a[0]).Compare(record.NewKey(b[0])) })
	var output strings.Builder
	output.WriteString(strings.ReplaceAll(oldExportHeader, ",", string(delimiter)))
	writer := csv.NewWriter(&output)
	writer.Comma = delimiter
	require.NoError(t, writer.WriteAll(rows))
	return output.String()
}

func TestExportOfAnOldReleaseIsReadWhole(t *testing.T) {
	var rows [][]string
	for index, text := range []string{"id", "ID", `\N`, "\uFFFD", "a\uFFFDb", "\uFEFF", "\uFEFFa", "\uFEFFa,b", "\uFEFFid"} {
		rows = append(rows, []string{text, "s", "", ""}, []string{fmt.Sprint("m", index), text, "", ""},
			[]string{fmt.Sprint("n", index), text, "[1,2]", "{}"})
	}
	for _, delimiter := range ",\t" {
		// Each row is also the first and the last of its file.
		for _, rows := range append(slices.Collect(slices.Chunk(rows, 1)), slices.Clone(rows)) {
			export := formatOldExport(t, rows, delimiter)
			reader, err := NewCSVReader(iotest.OneByteReader(strings.NewReader(export+export)),
				newOptions(t, record.DefaultFieldTypes))
			require.NoError(t, err)
			for _, cells := range slices.Concat(rows, rows) {
				row, err := reader.ReadRow()
				require.NoError(t, err)
				require.NoError(t, row.Err)
				require.Equal(t, cells[:2], []string{row.Operation.GetId(), row.Operation.GetFields()["seller"].GetKeyword()})
			}
			_, err = reader.ReadRow()
			require.ErrorIs(t, err, io.EOF)
		}
	}
}

func TestUnescapedCellIsRejectedInARowThatNoExportHas(t *testing.T) {
	// The keys of the ids ascend in the order s, d, b, z, id, a.
	for rows, expectedError := range map[string]string{
		"b,x,,\nd,\\N,,\n":               "a database writes for NULL",
		"b,\\N,,\nd,x,,\n":               "a database writes for NULL",
		"d,x,,\ns,x,,\nb,\\N,,\nz,x,,\n": "a database writes for NULL",
		"b,\\N,,\r\n":                    "a database writes for NULL",
		"b,\\N,,\\N\n":                   "a database writes for NULL",
		"b,x,,\nd,\uFFFD,,\n":            "suggests damaged text",
		"\uFEFFa,x,,\ns,x,,\n":           "U+FEFF is part of the id",
		"id,name,vector,data\n":          "the header of another file",
		"a,x,,\nid,name,,\n":             "the header of another file",
	} {
		_, err := readRecords(CSV, oldExportHeader+rows, newOptions(t, record.DefaultFieldTypes))
		require.ErrorContains(t, err, expectedError, "rows %q", rows)
	}
}
