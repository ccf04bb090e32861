package request

import (
	"strings"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

// findIndexedField is findField for a field that a query filters or sorts by.
func findIndexedField(schema *record.Schema, parameter, name string) (record.Field, error) {
	field, err := findField(schema, parameter, name)
	switch {
	case err != nil:
	case field.LogicalType == record.Text:
		err = newInvalidError("%s names the text field %q, expected a field of another type", parameter, name)
	case schema.Building.Contains(field.ID):
		err = newSchemaError(apierror.InvalidArgument,
			"%s names the field %q, whose index is still being built; status shows its progress", parameter, name)
	case schema.Dropped.Contains(field.ID):
		err = newSchemaError(apierror.InvalidArgument,
			"%s names the field %q, whose index was dropped; `lagbound index add %s %s` builds it again",
			parameter, name, name, field.GetTypeName())
	}
	return field, err
}

func findField(schema *record.Schema, parameter, name string) (record.Field, error) {
	if field, found := schema.FindField(name); found {
		return field, nil
	}
	names := make([]string, len(schema.Fields))
	for i, field := range schema.Fields {
		names[i] = field.Name
	}
	return record.Field{}, newSchemaError(apierror.InvalidArgument, "%s names the undeclared field %.64q, expected one of [%s]",
		parameter, name, strings.Join(names, ", "))
}
