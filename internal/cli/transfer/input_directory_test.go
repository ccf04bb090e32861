package transfer

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

const missingSeller = "(missing)"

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

type partitionTest struct {
	writer                        *parquet.WriterConfig
	text, expected, expectedError string
}

func readPartitionSeller(t *testing.T, test partitionTest, options rowformat.ReadOptions) (string, error) {
	root := t.TempDir()
	path := filepath.Join(root, "seller="+test.text, "part.0.parquet")
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, parquet.WriteFile(path, []struct{ ID string }{{"a"}}, test.writer))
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
	return missingSeller, row.Err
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

func TestPartitionOfFastparquetHasNoEscapes(t *testing.T) {
	writer := newPandasConfig("fastparquet-python version 2025.12.0 (build 0)", "partition_columns", "mixed", "object")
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
