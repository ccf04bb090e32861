package rowformat

import (
	"cmp"
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
)

// dtypeKind is a class of pandas' column types.
type dtypeKind int

const (
	unknownKind dtypeKind = iota
	stringKind
	float32Kind
	float64Kind
	// otherNumberKind includes integers and decimals.
	otherNumberKind
	booleanKind
	durationKind
	// categoryKind and objectKind have values of an unknown type.
	categoryKind
	objectKind
)

var (
	// dtypeNamePattern captures the name of the values' type, without Arrow's parameters or suffix.
	dtypeNamePattern   = regexp.MustCompile(`^(?:dictionary<values=)?(\w*)`)
	otherNumberPattern = regexp.MustCompile(`^(?:u?int\d+|decimal\d*|float16|halffloat)$`)
)

type pandasColumn struct {
	Name       string `json:"field_name"`
	PandasType string `json:"pandas_type"`
	NumPyType  string `json:"numpy_type"`
}

type pandasMetadata struct {
	Columns []pandasColumn `json:"columns"`
	// PartitionColumns are those for which fastparquet has created directories.
	PartitionColumns []pandasColumn `json:"partition_columns"`
}

// readPandasMetadata returns no columns if the metadata is absent or invalid.
func readPandasMetadata(file *parquet.File) (metadata pandasMetadata) {
	if text, _ := file.Lookup("pandas"); json.Unmarshal([]byte(text), &metadata) != nil {
		return pandasMetadata{}
	}
	return metadata
}

func (m pandasMetadata) hasPartitionColumn(name string) bool {
	return slices.ContainsFunc(m.PartitionColumns, func(candidate pandasColumn) bool { return candidate.Name == name })
}

func (m pandasMetadata) findKind(name string) dtypeKind {
	for _, candidate := range slices.Concat(m.Columns, m.PartitionColumns) {
		switch {
		case candidate.Name != name:
		// NumPyType then describes the category codes.
		case candidate.PandasType == "categorical" && !strings.HasPrefix(candidate.NumPyType, "dictionary<"):
			return categoryKind
		default:
			kind := cmp.Or(parseDtypeKind(candidate.PandasType), parseDtypeKind(candidate.NumPyType))
			if kind == unknownKind && candidate.NumPyType == "object" {
				return objectKind
			}
			return kind
		}
	}
	return unknownKind
}

func parseDtypeKind(dtype string) dtypeKind {
	name := dtypeNamePattern.FindStringSubmatch(strings.ToLower(dtype))[1]
	switch name {
	case "unicode", "str", "string", "large_string", "string_view":
		return stringKind
	case "float32", "float":
		return float32Kind
	case "float64", "double":
		return float64Kind
	case "bool", "boolean":
		return booleanKind
	case "timedelta64", "duration":
		return durationKind
	}
	if otherNumberPattern.MatchString(name) {
		return otherNumberKind
	}
	return unknownKind
}
