package rowformat

import (
	"fmt"
	"math"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	sourceVersionName = "source_version"
	// escapedSourceVersionName replaces sourceVersionName if a field has that name.
	escapedSourceVersionName = "$" + sourceVersionName
	// sourceVersionField is the ID of no declared field.
	sourceVersionField = math.MaxUint8
)

// getSourceVersionColumn returns the name of the column that holds the source versions of records with schema.
func getSourceVersionColumn(schema *record.Schema) string {
	if slices.ContainsFunc(schema.Fields, func(field record.Field) bool {
		return normalizeName(field.Name) == normalizeName(sourceVersionName)
	}) {
		return escapedSourceVersionName
	}
	return sourceVersionName
}

func isSourceVersionColumn(schema *record.Schema, name string) bool {
	name = normalizeName(name)
	return name == normalizeName(escapedSourceVersionName) || name == normalizeName(getSourceVersionColumn(schema))
}

// AddSourceVersionColumn returns the schema with which a CSV or Parquet writer keeps source versions.
func AddSourceVersionColumn(schema *record.Schema) *record.Schema {
	extended := *schema
	extended.Fields = append(slices.Clip(schema.Fields),
		record.Field{ID: sourceVersionField, Name: getSourceVersionColumn(schema), Type: record.Int64})
	return &extended
}

// setSourceVersionCell adds the source version of source to its fields, under the name from AddSourceVersionColumn.
func setSourceVersionCell(schema *record.Schema, source *lagboundv1.Record) error {
	if source.GetSourceVersion() == 0 {
		return nil
	}
	last := len(schema.Fields) - 1
	if last < 0 || schema.Fields[last].ID != sourceVersionField {
		return fmt.Errorf("the source version of record %q has no column, because the cluster had none "+
			"when the export began: restart the export", source.GetId())
	}
	if source.Fields == nil {
		source.Fields = client.Fields{}
	}
	source.Fields[schema.Fields[last].Name] = client.Int64(int64(source.SourceVersion))
	return nil
}

func parseSourceVersion(text string) (*uint64, error) {
	number, err := parseInt64(text)
	if err == nil && number < 1 {
		err = fmt.Errorf(" is %d, expected at least 1", number)
	}
	return new(uint64(number)), err
}
