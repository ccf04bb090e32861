package request

import (
	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// EncodeUpdatePatch validates the fields of an update, and returns them as an encoded patch without an id.
func EncodeUpdatePatch(schema *record.Schema, fields map[string]*lagboundv1.Value) ([]byte, error) {
	patch := record.Operation{Kind: record.Patch}
	if err := new(OperationEncoder).setContent(&patch, schema, &lagboundv1.Operation{Fields: fields}); err != nil {
		return nil, err
	}
	if len(patch.Fields)+len(patch.Parts) == 0 {
		return nil, newInvalidError("fields is empty, expected at least 1 field to set or clear")
	}
	return patch.Append(nil), nil
}
