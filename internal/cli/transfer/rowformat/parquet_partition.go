package rowformat

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go"

	"github.com/lagbound/lagbound/internal/base/fieldtype"
)

const (
	// hiveNullPartition is how Hive, Spark, Arrow and DuckDB 1.5 write null in a directory's name.
	hiveNullPartition = "__HIVE_DEFAULT_PARTITION__"
	// duckDBNullPartition is how the releases that match oldDuckDBPattern write it.
	duckDBNullPartition = "NULL"
)

var (
	oldDuckDBPattern = regexp.MustCompile(`^DuckDB(?:$| version v(?:0|1\.[0-4])\.)`)
	// ambiguousPartitions are text, or a writer's form of null or NaN.
	ambiguousPartitions = []string{duckDBNullPartition, nullMarker, "nan", "-nan", "NaN", "<NA>"}
	// javaExponentPattern matches a long integer that Spark holds as a float, such as 4.006381333931E12.
	javaExponentPattern = regexp.MustCompile(`^-?[1-9]\.\d+E\d+$`)
	// decimalExponentPattern matches a small decimal as Arrow and Python print it, such as 0E-8 for 0.00000000.
	decimalExponentPattern = regexp.MustCompile(`^-?\d(?:\.\d+)?E-\d+$`)
	printedFloatPattern    = regexp.MustCompile(`^(?:-?(?:0|[1-9]\d*)(?:\.\d+)?(?:e[-+]\d+)?|-?inf|nan)$`)
	integerPattern         = regexp.MustCompile(`^-?(?:0|[1-9]\d*)$`)
	printedBooleanPattern  = regexp.MustCompile(`^(?:true|false|True|False)$`)
	jsonNumberPattern      = regexp.MustCompile(`^-?(?:0|[1-9]\d*)(?:\.\d+)?(?:[Ee][-+]?\d+)?$`)
)

// partition is a column that has one value in a whole file, and is stored in the file's path.
type partition struct {
	name, text string
	// kind is unknownKind unless pandas wrote the file.
	kind   dtypeKind
	isNull bool
	// mayBeDuration says that text is an integer of an unknown pandas type. Arrow writes a duration without its unit.
	mayBeDuration bool
	// suffix is the next directory's name, if it is a part of the value after an unescaped slash.
	suffix string
}

// partitionCell is a partition's value, or the error that rejects each row of its file.
type partitionCell struct {
	column    column
	value     cell
	isMissing bool
	err       error
}

// parsePartitions returns the columns in directoryNames such as category=shoes, as the writer of file encodes them.
func parsePartitions(file *parquet.File, directoryNames []string) (partitions []partition, err error) {
	writer, metadata := file.Metadata().CreatedBy, readPandasMetadata(file)
	for index, directoryName := range directoryNames {
		name, text, isPartition := strings.Cut(directoryName, "=")
		if !isPartition {
			continue
		}
		// fastparquet escapes nothing, but another program may have named the directory of its file.
		if !strings.HasPrefix(writer, "fastparquet") || !metadata.hasPartitionColumn(name) {
			var nameError, textError error
			name, nameError = url.PathUnescape(name)
			text, textError = url.PathUnescape(text)
			if err := cmp.Or(nameError, textError); err != nil {
				return nil, fmt.Errorf("partition %q: %w", directoryName, err)
			}
		}
		parsed := partition{
			name: name, text: text, kind: metadata.findKind(name),
			isNull: text == hiveNullPartition || text == duckDBNullPartition && oldDuckDBPattern.MatchString(writer),
		}
		parsed.mayBeDuration = (parsed.kind == categoryKind || parsed.kind == objectKind) && integerPattern.MatchString(text)
		// Arrow prints the float 2.0 as 2, so only these forms of a float differ from its keyword.
		mayBeFloat := text == "nan" || text == "-nan" || isRoundedNumber(text) || decimalExponentPattern.MatchString(text)
		if parsed.kind == categoryKind && strings.HasPrefix(writer, "parquet-cpp-arrow") && !mayBeFloat {
			parsed.kind = stringKind
		}
		if index+1 < len(directoryNames) && metadata.hasPartitionColumn(name) {
			nextName, _, isPartition := strings.Cut(directoryNames[index+1], "=")
			if !isPartition || !metadata.hasPartitionColumn(nextName) {
				parsed.suffix = directoryNames[index+1]
			}
		}
		partitions = append(partitions, parsed)
	}
	return partitions, nil
}

// HasSplitPartition reports whether input is a Parquet file of size bytes that has a partition whose value spans
// several of directoryNames.
func HasSplitPartition(input io.ReaderAt, size int64, directoryNames []string) bool {
	var err error
	defer recoverParquetPanic(&err)
	file, err := openParquetFile(input, size)
	if err != nil {
		return false
	}
	partitions, err := parsePartitions(file, directoryNames)
	return err == nil && slices.ContainsFunc(partitions, func(p partition) bool { return p.suffix != "" })
}

// appendCell appends the value of p for destination to cells, unless it is ignored.
func (p partition) appendCell(cells []partitionCell, destination column, options *ReadOptions) ([]partitionCell, error) {
	result := partitionCell{column: destination, value: cell{text: p.text}}
	const hint = "store the column in the files too, or, if it is text, name it in --text-partitions"
	isPayloadMember := destination.role == payloadMemberRole
	switch {
	case destination.role == ignoredRole:
		return cells, nil
	case p.isNull:
		result.isMissing = true
	case p.suffix != "":
		return nil, fmt.Errorf("partition %s has a slash between %.64q and %.64q, which fastparquet also writes for "+
			"a backslash: write the files with pyarrow", p.name, p.text, p.suffix)
	case findName(options.TextPartitions, p.name) >= 0:
	case p.mayBeDuration && findName(options.NumberPartitions, p.name) < 0:
		return nil, fmt.Errorf("partition %s is %.64s with the pandas dtype object or category, so it may be a duration "+
			"without its unit: name it in --number-partitions or --text-partitions", p.name, p.text)
	case findName(options.NumberPartitions, p.name) >= 0 && jsonNumberPattern.MatchString(p.text):
		result.value.isJSON = true
	case p.kind == stringKind:
	case p.kind == durationKind && jsonNumberPattern.MatchString(p.text):
		return nil, fmt.Errorf("partition %s %w", p.name, newTypeError(destination, "duration"))
	case isPayloadMember && p.kind == otherNumberKind && jsonNumberPattern.MatchString(p.text),
		isPayloadMember && p.kind == booleanKind && printedBooleanPattern.MatchString(p.text):
		result.value = cell{text: strings.ToLower(p.text), isJSON: true}
	case (p.kind == float64Kind || p.kind == float32Kind) && printedFloatPattern.MatchString(p.text):
		number, _ := strconv.ParseFloat(p.text, 64) // An overflow gives an infinity, which setCell rejects.
		result.isMissing = math.IsNaN(number)
		value := parquet.DoubleValue(number)
		if p.kind == float32Kind {
			value = parquet.FloatValue(float32(number))
		}
		if destination.role.isText() || destination.role == int64Role || isPayloadMember {
			result.value = convertPrimitive(value)
		} else if destination.fieldType == fieldtype.Float64 {
			result.value = convertExactFloat(value)
		}
	case slices.Contains(ambiguousPartitions, p.text):
		result.err = fmt.Errorf("partition %s is %q, which may be a missing value: %s", p.name, p.text, hint)
	case destination.role.isText() &&
		(isWidenedInteger(p.text) || isRoundedNumber(p.text) || javaExponentPattern.MatchString(p.text)):
		result.err = fmt.Errorf("partition %s is %q, which may be an integer that was stored as a float: %s",
			p.name, p.text, hint)
	case destination.role.isText() && decimalExponentPattern.MatchString(p.text):
		result.err = fmt.Errorf("partition %s is %q, which may be a decimal in exponent form: %s", p.name, p.text, hint)
	}
	return append(cells, result), nil
}
