package rowformat

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
)

// readSeller returns the seller of a tab-separated row whose last cell is text.
func readSeller(t *testing.T, dialect Dialect, text string) (string, error) {
	options := newOptions(t, record.DefaultFieldTypes)
	options.Dialect, options.IgnoredColumns = dialect, []string{"note"}
	records, err := readRecords(CSV, "id\tnote\tseller\n\na\tx\\ny\t"+text+"\n", options)
	if err != nil {
		require.Empty(t, records)
		return "", err
	}
	require.Contains(t, records[0].Fields, "seller")
	return records[0].Fields["seller"].GetKeyword(), nil
}

// W200.
func TestEscapesInTSVNeedADialect(t *testing.T) {
	for text, expected := range map[string]string{
		`north\\outlet`: `north\outlet`, `a\nb\tc\r\b\f\v`: "a\nb\tc\r\b\f\v", `Levi\'s`: "Levi's",
		`10"\\n`: `10"\n`, `\\N`: `\N`, `\061\x41\303\251\é\9`: "1Aéé9",
	} {
		_, err := readSeller(t, "", text)
		require.ErrorContains(t, err, "--dialect postgres", text)
		for dialect, expected := range map[Dialect]string{PostgresDialect: expected, CSVDialect: text} {
			actual, err := readSeller(t, dialect, text)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
}

func TestUnambiguousTSVCellsNeedNoDialect(t *testing.T) {
	for text, expected := range map[string]string{
		`10" tablet`: `10" tablet`, `["41","light blue"]`: `["41","light blue"]`, `AC\DC`: `AC\DC`,
		"\"a\\n\tb\"": "a\\n\tb", "\"a\n5\"\" b\"": "a\n5\" b",
	} {
		actual, err := readSeller(t, "", text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual)
	}
	_, err := readSeller(t, "", `"new" shop`)
	require.ErrorContains(t, err, "--dialect postgres")
}

// W200.
func TestQuotedTSVCellsNeedADialect(t *testing.T) {
	for text, unquoted := range map[string]string{`"new"`: "new", `"a, b"`: "a, b", `"say ""a"""`: `say "a"`} {
		_, err := readSeller(t, "", text)
		require.ErrorContains(t, err, "--dialect postgres", text)
		for dialect, expected := range map[Dialect]string{PostgresDialect: text, CSVDialect: unquoted} {
			actual, err := readSeller(t, dialect, text)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
	for data, isAmbiguous := range map[string]bool{
		"id\tseller\n\"a\"\tnew\n":                          true,
		"id\tseller\na\t\"\"\n":                             true,
		"id\tpayload\na\t\"1\"\n":                           true,
		"\"id\"\t\"seller\"\n\"a\"\t\"new\"\n":              false,
		"id\tprice\tpayload\na\t\"1\"\t\"{\"\"b\"\":1}\"\n": false,
		"id,seller\na,\"new\"\n":                            false,
	} {
		_, err := readRecords(CSV, data, newOptions(t, record.DefaultFieldTypes))
		if isAmbiguous {
			require.ErrorContains(t, err, "--dialect csv", data)
		} else {
			require.NoError(t, err, data)
		}
	}
}

func TestPostgresCellsAreExact(t *testing.T) {
	for _, text := range []string{"", " a ", `"new" shop`, `"quoted"`, `"`, "'007", "77.0"} {
		actual, err := readSeller(t, PostgresDialect, text)
		require.NoError(t, err, text)
		require.Equal(t, text, actual)
	}
	_, err := readSeller(t, PostgresDialect, "a\\\nb\t\tc")
	require.ErrorContains(t, err, "line 3: the row")

	options := newOptions(t, record.DefaultFieldTypes)
	options.Dialect = PostgresDialect
	records, err := readRecords(CSV, "id|seller|price\r\na\\|b|\\N|\\N\r\n\\.\r\n", options)
	require.NoError(t, err)
	require.Len(t, records, 1)
	require.Equal(t, "a|b", records[0].Id)
	require.Empty(t, records[0].Fields)
}

func TestExportedTSVNeedsNoDialect(t *testing.T) {
	options := newOptions(t, record.DefaultFieldTypes)
	expected := &lagboundv1.Record{Id: `C:\new`, Fields: client.Fields{"seller": client.Keyword(`\\host`)}}
	var output bytes.Buffer
	writer := NewCSVWriter(&output, options.Schema, '\t')
	require.NoError(t, writer.WriteHeader())
	require.NoError(t, writer.WriteRecords([]*lagboundv1.Record{expected}))
	records, err := readRecords(CSV, output.String(), options)
	require.NoError(t, err)
	require.True(t, isEqualRecord(expected, records[0]), records[0])
}

func TestCRLineEndsLoadLikeLF(t *testing.T) {
	const data = "\rid,seller,price\ra,\"x\ny\r\nz\",1\r\rb,s,x\rc,s,3\r"
	records, err := readRecords(CSV, data, newOptions(t, record.DefaultFieldTypes))
	require.ErrorContains(t, err, `6: price is "x"`)
	require.Len(t, records, 2)
	require.Equal(t, "x\ny\r\nz", records[0].Fields["seller"].GetKeyword())
	require.EqualValues(t, 3, records[1].Fields["price"].GetInt64())
}
