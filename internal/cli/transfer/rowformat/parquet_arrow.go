package rowformat

import (
	"bytes"
	"encoding/base64"
	"iter"

	flatbuffers "github.com/google/flatbuffers/go"
	"github.com/parquet-go/parquet-go"
)

// These are vtable slots and a type code from Arrow's Message.fbs and Schema.fbs.
const (
	messageHeaderSlot = 8
	schemaFieldsSlot  = 6
	fieldTypeSlot     = 8
	fieldChildrenSlot = 14
	fieldMetadataSlot = 16
	metadataValueSlot = 6
	arrowDurationType = 18
)

const (
	arrowContinuationMarker = "\xff\xff\xff\xff"
	pandasPeriodType        = "pandas.period"
	maxArrowDepth           = 64
)

// readArrowTimeTypes returns a type name for each of the leafCount leaf columns that Arrow wrote as a plain integer
// although it is a duration or a period, and "" for the others. It ignores an absent or invalid Arrow schema.
func readArrowTimeTypes(file *parquet.File, leafCount int) (typeNames []string) {
	defer func() {
		// The methods of flatbuffers.Table panic on invalid data.
		if recover() != nil || len(typeNames) != leafCount {
			typeNames = make([]string, leafCount)
		}
	}()
	text, _ := file.Lookup("ARROW:schema")
	data, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(data) == 0 {
		return nil
	}
	// The message follows its length.
	data = bytes.TrimPrefix(data, []byte(arrowContinuationMarker))[4:]
	message := flatbuffers.Table{Bytes: data, Pos: flatbuffers.GetUOffsetT(data)}
	var visitFields func(parent flatbuffers.Table, slot flatbuffers.VOffsetT, depth int)
	visitFields = func(parent flatbuffers.Table, slot flatbuffers.VOffsetT, depth int) {
		for field := range iterateTables(parent, slot) {
			previousCount := len(typeNames)
			if previousCount > leafCount || depth > maxArrowDepth {
				return
			}
			if visitFields(field, fieldChildrenSlot, depth+1); len(typeNames) == previousCount {
				typeNames = append(typeNames, getArrowTimeType(field))
			}
		}
	}
	if offset := message.Offset(messageHeaderSlot); offset != 0 {
		var schema flatbuffers.Table
		message.Union(&schema, flatbuffers.UOffsetT(offset))
		visitFields(schema, schemaFieldsSlot, 0)
	}
	return typeNames
}

func getArrowTimeType(field flatbuffers.Table) string {
	if field.GetByteSlot(fieldTypeSlot, 0) == arrowDurationType {
		return "duration"
	}
	for entry := range iterateTables(field, fieldMetadataSlot) {
		offset := flatbuffers.UOffsetT(entry.Offset(metadataValueSlot))
		if offset != 0 && entry.String(entry.Pos+offset) == pandasPeriodType {
			return pandasPeriodType
		}
	}
	return ""
}

// iterateTables yields the elements of the vector in slot of parent.
func iterateTables(parent flatbuffers.Table, slot flatbuffers.VOffsetT) iter.Seq[flatbuffers.Table] {
	return func(yield func(flatbuffers.Table) bool) {
		offset := flatbuffers.UOffsetT(parent.Offset(slot))
		if offset == 0 {
			return
		}
		for index := range flatbuffers.UOffsetT(parent.VectorLen(offset)) {
			position := parent.Indirect(parent.Vector(offset) + index*flatbuffers.SizeUOffsetT)
			if !yield(flatbuffers.Table{Bytes: parent.Bytes, Pos: position}) {
				return
			}
		}
	}
}
