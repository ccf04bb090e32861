package transfer

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

const (
	missingSeller     = "(missing)"
	fastparquetWriter = "fastparquet-python version 2025.12.0 (build 0)"
)

func newDuckDBConfig(version string) *parquet.WriterConfig {
	return &parquet.WriterConfig{CreatedBy: "DuckDB version v" + version + " (build 68d7555)"}
}

func newPandasConfig(writer, key, pandasType, numPyType string) *parquet.WriterConfig {
	metadata := fmt.Sprintf(`{%q:[{"field_name":"seller","pandas_type":%q,"numpy_type":%q}]}`, key, pandasType, numPyType)
	return &parquet.WriterConfig{CreatedBy: writer, KeyValueMetadata: map[string]string{"pandas": metadata}}
}

func newArrowConfig(pandasType, numPyType string) *parquet.WriterConfig {
	return newPandasConfig("parquet-cpp-arrow version 25.0.0", "columns", pandasType, numPyType)
}

func newFastparquetConfig(pandasType, numPyType string) *parquet.WriterConfig {
	return newPandasConfig(fastparquetWriter, "partition_columns", pandasType, numPyType)
}

type partitionTest struct {
	writer                        *parquet.WriterConfig
	text, expected, expectedError string
}

func writePartition(t *testing.T, root string, test partitionTest) {
	path := filepath.Join(root, "seller="+test.text, "part.0.parquet")
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, parquet.WriteFile(path, []struct{ ID string }{{"a"}}, test.writer))
}

func readPartitionSeller(t *testing.T, test partitionTest, options rowformat.ReadOptions) (string, error) {
	root := t.TempDir()
	writePartition(t, root, test)
	options.Schema = newSchema(t)
	input, err := OpenParquetDirectory(root, options)
	if err != nil {
		return "", err
	}
	defer input.Close()
	row, err := input.rows.ReadRow()
	require.NoError(t, err)
	if seller, found := row.Operation.Fields["seller"]; found {
		return seller.GetKeyword(), row.Err
	}
	return cmp.Or(row.Operation.Payload, missingSeller), row.Err
}

func checkPartitions(t *testing.T, options rowformat.ReadOptions, tests []partitionTest) {
	for _, test := range tests {
		actual, err := readPartitionSeller(t, test, options)
		if test.expectedError != "" {
			assert.ErrorContains(t, err, test.expectedError, test.text)
		} else if assert.NoError(t, err, test.text) {
			assert.Equal(t, test.expected, actual)
		}
	}
}

func TestNullPartitionIsNoKeyword(t *testing.T) {
	checkPartitions(t, rowformat.ReadOptions{}, []partitionTest{
		{newDuckDBConfig("1.4.3"), "NULL", missingSeller, ""},
		{newDuckDBConfig("1.5.1"), "NULL", "", "may be a missing value"},
		{newDuckDBConfig("1.5.1"), "nan", "", "may be a missing value"},
		{newDuckDBConfig("1.4.3"), "None", "None", ""},
		{newArrowConfig("float64", "float64"), "nan", missingSeller, ""},
		{newArrowConfig("object", "str"), "NULL", "NULL", ""},
	})
}

func TestFloatPartitionIsExactOrRejected(t *testing.T) {
	float, untyped := newArrowConfig("float64", "float64"), newDuckDBConfig("1.5.1")
	checkPartitions(t, rowformat.ReadOptions{}, []partitionTest{
		{float, "4.006381333931e%2B12", "4006381333931", ""},
		{float, "77.0", "77", ""},
		{float, "007", "007", ""},
		{float, "1e%2B20", "", "expected a string or an int64"},
		{newArrowConfig("float32", "float32"), "123456790", "", "expected a string or an int64"},
		{newArrowConfig("unicode", "object"), "77.0", "77.0", ""},
		{untyped, "77.0", "", "stored as a float"},
		{untyped, "1e%2B20", "", "stored as a float"},
		{untyped, "4.006381333931E12", "", "stored as a float"},
		{untyped, "41.5", "41.5", ""},
		{untyped, "5E10", "5E10", ""},
	})
}

func TestDecimalPartitionInExponentFormIsRejectedAsAKeyword(t *testing.T) {
	checkPartitions(t, rowformat.ReadOptions{}, []partitionTest{
		{newArrowConfig("decimal", "object"), "0E-8", "", "decimal in exponent form"},
		{newArrowConfig("categorical", "category"), "1.5E-7", "", "decimal in exponent form"},
		{newArrowConfig("decimal", "object"), "1.50", "1.50", ""},
		{newArrowConfig("unicode", "object"), "0E-8", "0E-8", ""},
	})
}

func TestPartitionOfFastparquetHasNoEscapes(t *testing.T) {
	writer := newFastparquetConfig("mixed", "object")
	checkPartitions(t, rowformat.ReadOptions{}, []partitionTest{
		{writer, "a%20b", "a%20b", ""},
		{writer, "50%", "50%", ""},
		{writer, "AC/DC", "", `a slash between "AC" and "DC"`},
		{writer, "C#/.NET", "", "slash fastparquet did not escape"},
		{newDuckDBConfig("1.5.1"), "a%20b/batch", "a b", ""},
		{newDuckDBConfig("1.5.1"), "a/_temporary", "", "no data files"},
	})
}

func TestDeclaredTextPartitionIsUnchanged(t *testing.T) {
	checkPartitions(t, rowformat.ReadOptions{TextPartitions: []string{"Seller"}}, []partitionTest{
		{newDuckDBConfig("1.5.1"), "77.0", "77.0", ""},
		{newDuckDBConfig("1.5.1"), "NULL", "NULL", ""},
		{newDuckDBConfig("1.4.3"), "NULL", missingSeller, ""},
	})
}

func TestPartitionIsUnescapedUnlessFastparquetNamedIt(t *testing.T) {
	checkPartitions(t, rowformat.ReadOptions{}, []partitionTest{
		{&parquet.WriterConfig{CreatedBy: fastparquetWriter}, "AC%2FDC%20Shop", "AC/DC Shop", ""},
		{newPandasConfig("parquet-cpp-arrow", "partition_columns", "unicode", "object"), "a%20b", "a b", ""},
	})
}

func TestPartitionHasItsArrowType(t *testing.T) {
	const dictionary = "dictionary<values=string, indices=int8, ordered=0>[pyarrow]"
	category := newArrowConfig("categorical", "int8")
	checkPartitions(t, rowformat.ReadOptions{}, []partitionTest{
		{newArrowConfig("object", "large_string[pyarrow]"), "2.0", "2.0", ""},
		{newArrowConfig("categorical", dictionary), "nan", "nan", ""},
		{newArrowConfig("float64", "object"), "4.006381333931e%2B12", "4006381333931", ""},
		{newFastparquetConfig("double[pyarrow]", "double[pyarrow]"), "77.0", "77", ""},
		{newFastparquetConfig("float[pyarrow]", "float[pyarrow]"), "123456790.0", "", "expected a string or an int64"},
		{category, "2.0", "2.0", ""},
		{category, "NULL", "NULL", ""},
		{category, "nan", "", "may be a missing value"},
		{category, "4.006381333931e%2B12", "", "stored as a float"},
		{newFastparquetConfig("categorical", "int8"), "2.0", "", "stored as a float"},
	})
}

func TestPartitionKeepsItsTypeInThePayload(t *testing.T) {
	options := rowformat.ReadOptions{PayloadColumns: []string{"seller"}}
	integer, float := newArrowConfig("int64", "int64"), newArrowConfig("float64", "float64")
	checkPartitions(t, options, []partitionTest{
		{integer, "-2024", `{"seller":-2024}`, ""},
		{integer, "007", `{"seller":"007"}`, ""},
		{newFastparquetConfig("UInt64", "uint64"), "18446744073709551615", `{"seller":18446744073709551615}`, ""},
		{float, "4.5", `{"seller":4.5}`, ""},
		{float, "4.006381333931e%2B12", `{"seller":4006381333931}`, ""},
		{float, "nan", missingSeller, ""},
		{newArrowConfig("decimal", "object"), "2.50", `{"seller":2.50}`, ""},
		{newArrowConfig("bool", "bool"), "false", `{"seller":false}`, ""},
		{newFastparquetConfig("boolean", "object"), "True", `{"seller":true}`, ""},
		{newArrowConfig("unicode", "object"), "2024", `{"seller":"2024"}`, ""},
		{newDuckDBConfig("1.5.1"), "2024", `{"seller":"2024"}`, ""},
	})
	options.TextPartitions = options.PayloadColumns
	checkPartitions(t, options, []partitionTest{{integer, "2024", `{"seller":"2024"}`, ""}})
	checkPartitions(t, rowformat.ReadOptions{}, []partitionTest{{newArrowConfig("bool", "bool"), "true", "true", ""}})
}

func TestResumeRefusesTextPartitionsThatChangeFinishedRows(t *testing.T) {
	root, f := t.TempDir(), newResumeFixture(t)
	for _, text := range []string{"2.0", "a"} {
		writePartition(t, root, partitionTest{writer: newDuckDBConfig("1.5.1"), text: text})
	}
	runImport := func(textPartitions ...string) (summary ImportSummary, err error) {
		f.Input, err = OpenParquetDirectory(root, rowformat.ReadOptions{Schema: f.Schema, TextPartitions: textPartitions})
		require.NoError(t, err)
		defer f.Input.Close()
		return Import(t.Context(), f.ImportConfig)
	}
	summary, err := runImport()
	require.NoError(t, err)
	require.EqualValues(t, 1, summary.RejectedCount)
	_, err = runImport("seller")
	require.ErrorIs(t, err, ErrNotResumable)
	require.ErrorContains(t, err, "rows differ")
}

// W121.
func TestIntegerPartitionOfAnUnknownPandasTypeNeedsAFlag(t *testing.T) {
	for _, writer := range []*parquet.WriterConfig{newArrowConfig("object", "object"), newArrowConfig("categorical", "int8")} {
		options := rowformat.ReadOptions{PayloadColumns: []string{"seller"}}
		checkPartitions(t, options, []partitionTest{
			{writer, "86400000000", "", "--number-partitions"}, {writer, "007", `{"seller":"007"}`, ""},
		})
		options.NumberPartitions = options.PayloadColumns
		checkPartitions(t, options, []partitionTest{{writer, "2024", `{"seller":2024}`, ""}})
		options.NumberPartitions, options.TextPartitions = nil, options.PayloadColumns
		checkPartitions(t, options, []partitionTest{{writer, "2024", `{"seller":"2024"}`, ""}})
	}
}
