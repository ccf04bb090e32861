package rowformat

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/base/record"
)

// fieldPrefix distinguishes a field from a reserved column of the same name.
const fieldPrefix = "fields."

// columnRole is the part of a record that a column holds.
type columnRole uint8

const (
	ignoredRole columnRole = iota
	idRole
	embeddingRole
	payloadRole
	payloadMemberRole
	sourceVersionRole
	// keywordRole includes text fields.
	keywordRole
	listRole
	int64Role
	// scalarRole is that of the other fields with one value, which their fieldtype.Type parses.
	scalarRole
)

func (r columnRole) isText() bool { return r == idRole || r == keywordRole || r == listRole }

var reservedRoles = map[string]columnRole{"id": idRole, "embedding": embeddingRole, "payload": payloadRole}

// column is comparable: two columns with the same destination are equal.
type column struct {
	role columnRole
	// name is the reserved name, the field's name, embeddingPrefix and the embedding's name, or the payload
	// member's key.
	name string
	// fieldType is nil unless the column is a field.
	fieldType *fieldtype.Type
}

func newFieldColumn(field record.Field) column {
	roles := [...]columnRole{record.Int64: int64Role, record.Keyword: keywordRole, record.KeywordList: listRole}
	if field.Type == record.Int64 && field.LogicalType != "" {
		return column{scalarRole, field.Name, fieldtype.Get(field)}
	}
	return column{roles[field.Type], field.Name, fieldtype.Get(field)}
}

// normalizeName maps the spellings of a name, such as " Expires At" and "expiresAt", to one string.
func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsSpace(character) || character == '_' || character == '-' {
			return -1
		}
		return unicode.ToLower(character)
	}, name)
}

func findName(names []string, name string) int {
	return slices.IndexFunc(names, func(candidate string) bool { return normalizeName(candidate) == normalizeName(name) })
}

// trimFieldPrefix keeps the prefix only where it distinguishes a field from another column.
func trimFieldPrefix(name string) string {
	fieldName := strings.TrimPrefix(strings.TrimSpace(name), fieldPrefix)
	if getColumnName(record.Field{Name: fieldName}) == fieldName {
		return fieldName
	}
	return name
}

// findColumn is findName, except that price and fields.price are the same column.
func findColumn(names []string, name string) int {
	return slices.IndexFunc(names, func(candidate string) bool {
		return normalizeName(trimFieldPrefix(candidate)) == normalizeName(trimFieldPrefix(name))
	})
}

// ErrUnconfirmedSchema reports a column that is valid or not depending on a schema that is unavailable.
var ErrUnconfirmedSchema = errors.New("a column is no field of the known schema, which may be out of date")

// resolveColumn returns the destination of the column called name.
func (o *ReadOptions) resolveColumn(name string) (column, error) {
	return o.resolveColumnWith(findColumn, name)
}

// isColumnName returns an error only if the result depends on a schema that is unavailable.
func (o *ReadOptions) isColumnName(name string) (bool, error) {
	_, err := o.resolveColumn(name)
	if errors.Is(err, ErrUnconfirmedSchema) {
		return false, err
	}
	return err == nil, nil
}

// differByFieldPrefix matches names such as price and fields.price. If a row has both, a flag selects only one.
func differByFieldPrefix(first, second string) bool {
	first, isFirstPrefixed := strings.CutPrefix(first, fieldPrefix)
	second, isSecondPrefixed := strings.CutPrefix(second, fieldPrefix)
	return isFirstPrefixed != isSecondPrefixed && strings.EqualFold(first, second)
}

// resolveColumnWith is resolveColumn, and looks name up in --ignore-columns with findIndex.
func (o *ReadOptions) resolveColumnWith(findIndex func([]string, string) int, name string) (column, error) {
	isNested := strings.HasPrefix(name, fieldPrefix)
	if findIndex(o.IgnoredColumns, name) >= 0 || isNested && findName(o.IgnoredColumns, "fields") >= 0 ||
		strings.HasPrefix(name, embeddingPrefix) && findName(o.IgnoredColumns, "embeddings") >= 0 {
		return column{}, nil
	}
	if index := findName(o.PayloadColumns, name); index >= 0 {
		return column{role: payloadMemberRole, name: o.PayloadColumns[index]}, nil
	}
	if role, isReserved := reservedRoles[normalizeName(name)]; isReserved {
		if role == payloadRole && len(o.PayloadColumns) > 0 {
			return column{}, fmt.Errorf("column %q conflicts with --payload-columns: add it to that flag or to --ignore-columns", name)
		}
		return column{role: role, name: normalizeName(name)}, nil
	}
	if isSourceVersionColumn(o.Schema, name) {
		return column{role: sourceVersionRole, name: sourceVersionName}, nil
	}
	embeddings := listEmbeddingColumns(o.Schema)
	if embedding := (column{role: embeddingRole, name: strings.TrimSpace(name)}); slices.Contains(embeddings, embedding) {
		return embedding, nil
	}
	fieldName := strings.TrimPrefix(strings.TrimSpace(name), fieldPrefix)
	if field, found := o.Schema.FindField(fieldName); found {
		return newFieldColumn(field), nil
	}
	// The current schema may have this name, which takes precedence over an inexact match.
	if o.ConfirmSchema != nil {
		if err := o.ConfirmSchema(); err != nil {
			return column{}, fmt.Errorf("%w: %w", ErrUnconfirmedSchema, err)
		}
	}
	var matches []column
	names := []string{"id", "embedding", "payload"}
	for _, field := range o.Schema.Fields {
		names = append(names, field.Name)
		if normalizeName(field.Name) == normalizeName(fieldName) {
			matches = append(matches, newFieldColumn(field))
		}
	}
	for _, embedding := range embeddings {
		if names = append(names, embedding.name); normalizeName(embedding.name) == normalizeName(name) {
			matches = append(matches, embedding)
		}
	}
	parentName, _, _ := strings.Cut(fieldName, ".")
	parent, isMember := o.Schema.FindField(parentName)
	switch {
	case len(matches) == 1:
		return matches[0], nil
	case len(matches) > 1:
		return column{}, fmt.Errorf("column %q matches the fields %q and %q, expected the exact name of one",
			name, matches[0].name, matches[1].name)
	case isMember && fieldtype.Get(parent) == fieldtype.GeoPoint:
		return column{}, fmt.Errorf(`column %.64q is a part of the geo_point %s, expected one column with text `+
			`such as {"lat": 52.52, "lon": 13.405}: convert the struct to JSON text`, name, parent.Name)
	case !utf8.ValidString(name):
		return column{}, fmt.Errorf("column %.64q is not valid UTF-8: save the file as UTF-8", name)
	}
	return column{},
		fmt.Errorf(
			"column %.64q is not in the schema, expected one of [%s]: keep it with --payload-columns or drop it with --ignore-columns",
			name, strings.Join(names, ", "))
}

// checkIgnoredColumns fails if one name in --ignore-columns would drop two different columns.
func (o *ReadOptions) checkIgnoredColumns(names []string) error {
	for _, name := range names {
		if len(names) < 2 || slices.Contains(o.IgnoredColumns, name) {
			continue
		}
		for _, other := range names {
			if other != name && !differByFieldPrefix(other, name) &&
				findColumn([]string{other}, name) == 0 && findColumn(o.IgnoredColumns, name) >= 0 {
				return fmt.Errorf("columns %q and %q both match --ignore-columns: rename one, or list both", other, name)
			}
		}
	}
	return nil
}

// resolveHeader resolves the columns of a table.
func (o *ReadOptions) resolveHeader(names []string) ([]column, error) {
	columns := make([]column, len(names))
	for index, name := range names {
		findIndex := findColumn
		if slices.ContainsFunc(names, func(other string) bool { return differByFieldPrefix(other, name) }) {
			findIndex = findName
		}
		resolved, err := o.resolveColumnWith(findIndex, name)
		if err != nil {
			return nil, err
		}
		if earlier := slices.Index(columns[:index], resolved); earlier >= 0 && resolved.role != ignoredRole {
			return nil, fmt.Errorf("columns %q and %q are both %s, expected one", names[earlier], name, resolved.name)
		}
		columns[index] = resolved
	}
	if !slices.Contains(columns, column{role: idRole, name: "id"}) {
		return nil, fmt.Errorf("the columns are %.64q, expected one called id", names)
	}
	for _, name := range o.PayloadColumns {
		if findName(names, name) < 0 {
			return nil, fmt.Errorf("--payload-columns names %q, expected one of %.64q", name, names)
		}
	}
	return columns, o.checkIgnoredColumns(names)
}

// getColumnName returns the name under which resolveColumn finds field.
func getColumnName(field record.Field) string {
	_, isReserved := reservedRoles[normalizeName(field.Name)]
	if isReserved || strings.HasPrefix(field.Name, fieldPrefix) || strings.HasPrefix(field.Name, embeddingPrefix) {
		return fieldPrefix + field.Name
	}
	return field.Name
}

// checkFields fails if a table with the columns of schema would drop a field or an embedding of source.
func checkFields(schema *record.Schema, source *lagboundv1.Record) error {
	for name, value := range source.GetFields() {
		if field, found := schema.FindField(name); !found || value.GetTypeName() != field.GetTypeName() {
			return fmt.Errorf("field %q of record %q has no column, because the schema changed: restart the export",
				name, source.GetId())
		}
	}
	return checkEmbeddings(schema, source)
}
