package rowformat

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"iter"

	"github.com/parquet-go/parquet-go"
)

// These are field indexes and a type code from Arrow's Message.fbs and Schema.fbs.
const (
	messageHeaderIndex = 2
	schemaFieldsIndex  = 1
	fieldTypeIndex     = 2
	fieldChildrenIndex = 5
	fieldMetadataIndex = 6
	metadataValueIndex = 1
	arrowDurationType  = 18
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
	message := flatBufferValue{data: data}.followOffset()
	var visitFields func(parent flatBufferValue, index, depth int)
	visitFields = func(parent flatBufferValue, index, depth int) {
		for field := range parent.iterateTables(index) {
			previousCount := len(typeNames)
			if previousCount > leafCount || depth > maxArrowDepth {
				return
			}
			if visitFields(field, fieldChildrenIndex, depth+1); len(typeNames) == previousCount {
				typeNames = append(typeNames, getArrowTimeType(field))
			}
		}
	}
	if schema, found := message.findField(messageHeaderIndex); found {
		visitFields(schema.followOffset(), schemaFieldsIndex, 0)
	}
	return typeNames
}

func getArrowTimeType(field flatBufferValue) string {
	if code, found := field.findField(fieldTypeIndex); found && code.data[code.offset] == arrowDurationType {
		return "duration"
	}
	for entry := range field.iterateTables(fieldMetadataIndex) {
		if value, found := entry.findField(metadataValueIndex); found && value.followOffset().readString() == pandasPeriodType {
			return pandasPeriodType
		}
	}
	return ""
}

// flatBufferValue is the value at offset in the FlatBuffers message data. Its methods panic if data is invalid.
type flatBufferValue struct {
	data   []byte
	offset int
}

func (v flatBufferValue) readInt32() int {
	return int(int32(binary.LittleEndian.Uint32(v.data[v.offset:])))
}

func (v flatBufferValue) readString() string { return string(v.data[v.offset+4:][:v.readInt32()]) }

func (v flatBufferValue) followOffset() flatBufferValue {
	return flatBufferValue{v.data, v.offset + v.readInt32()}
}

// findField returns the field at index of the table v.
func (v flatBufferValue) findField(index int) (field flatBufferValue, found bool) {
	vtable, entryOffset := v.data[v.offset-v.readInt32():], 4+2*index
	if entryOffset >= int(binary.LittleEndian.Uint16(vtable)) {
		return field, false
	}
	fieldOffset := int(binary.LittleEndian.Uint16(vtable[entryOffset:]))
	return flatBufferValue{v.data, v.offset + fieldOffset}, fieldOffset != 0
}

// iterateTables yields the elements of the vector in the field at index of the table v.
func (v flatBufferValue) iterateTables(index int) iter.Seq[flatBufferValue] {
	return func(yield func(flatBufferValue) bool) {
		field, found := v.findField(index)
		if !found {
			return
		}
		vector := field.followOffset()
		for elementIndex := range vector.readInt32() {
			if !yield(flatBufferValue{v.data, vector.offset + 4 + 4*elementIndex}.followOffset()) {
				return
			}
		}
	}
}
