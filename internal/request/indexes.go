package request

import (
	"github.com/lagbound/lagbound/internal/apierror"
	"github.com/lagbound/lagbound/internal/record"
)

func newSchemaError(code apierror.Code, format string, arguments ...any) error {
	err := apierror.New(code, format, arguments...)
	err.DependsOnSchema = true
	return err
}

// findIndexedField is findField for a field that a query filters or sorts by.
func findIndexedField(schema *record.Schema, parameter, name string) (record.Field, error) {
	field, err := findField(schema, parameter, name)
	switch {
	case err != nil:
	case schema.Building.Contains(field.ID):
		err = newSchemaError(apierror.InvalidArgument, "%s names the field %q, whose index is still being built; status shows its progress", parameter, name)
	case schema.Dropped.Contains(field.ID):
		err = newSchemaError(apierror.InvalidArgument, "%s names the field %q, whose index was dropped; `lagbound index add %s %s` builds it again", parameter, name, name, field.Type)
	}
	return field, err
}
