package textschema

import (
	"fmt"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/expansion"
)

// getLatestName returns the record.TextSettings.Analyzer of a new index.
func getLatestName(language string, clusterVersion version.Version) string {
	return formatName(language, getLatestVersion(clusterVersion))
}

func getLatestVersion(clusterVersion version.Version) analyzer.Version {
	if clusterVersion.IsActive(version.TextAnalyzers) {
		return analyzer.Version2
	}
	return analyzer.Version1
}

// formatName returns a record.TextSettings.Analyzer.
func formatName(language string, analyzerVersion analyzer.Version) string {
	if language == "" && analyzerVersion == analyzer.Version1 {
		return ""
	}
	return analyzer.FormatName(language, analyzerVersion)
}

// DescribeAnalyzerVersion returns the Schema.TextAnalyzerVersion of a status.
func DescribeAnalyzerVersion(schema *record.Schema, clusterVersion version.Version) uint32 {
	described := getLatestVersion(clusterVersion)
	if schema.Text.Index != nil {
		if textAnalyzer, err := getAnalyzer(schema.Text.Index.Analyzer); err == nil {
			described = textAnalyzer.GetVersion()
		}
	}
	isText := func(field record.Field) bool { return field.LogicalType == record.Text }
	if described == analyzer.Version1 || !slices.ContainsFunc(schema.Fields, isText) {
		return 0
	}
	return uint32(described)
}

// DescribeIndexLanguage returns the Schema.TextIndexLanguage of a status.
func DescribeIndexLanguage(schema *record.Schema) *string {
	if schema.Text.Index == nil {
		return nil
	}
	textAnalyzer, err := getAnalyzer(schema.Text.Index.Analyzer)
	if err != nil || textAnalyzer.GetLanguage() == schema.Text.Language {
		return nil
	}
	return new(textAnalyzer.GetLanguage())
}

// PlanRestoredIndex is PlanIndex for a cluster that restores a backup with the schema message. It selects the analyzer
// that answered in the backup's source, which may have lacked room for the declared one. PlanUpgrade later replaces it.
func PlanRestoredIndex(schema *record.Schema, message *lagboundv1.Schema, clusterVersion version.Version) {
	language := schema.Text.Language
	if message.TextIndexLanguage != nil {
		language = *message.TextIndexLanguage
	}
	selected := min(max(analyzer.Version(message.TextAnalyzerVersion), analyzer.Version1), getLatestVersion(clusterVersion))
	planIndexWithAnalyzer(schema, formatName(language, selected))
}

func planIndexWithAnalyzer(schema *record.Schema, name string) {
	schema.Text.Analyzer = name
	if schema.PlanTextIndex(); schema.Text.Language == "" && len(schema.ListTextIndexes()) == 0 {
		schema.Text.Analyzer = ""
	}
}

func hasLanguage(textIndex *record.TextIndex, language string) bool {
	textAnalyzer, err := getAnalyzer(textIndex.Analyzer)
	return err == nil && textAnalyzer.GetLanguage() == language
}

// PlanIndex selects the analyzer for the language, and calls Schema.PlanTextIndex. It keeps an older analyzer if the
// change then needs no new build, so that such a change needs no memory either.
func PlanIndex(schema *record.Schema, clusterVersion version.Version) {
	for _, existing := range slices.Backward(schema.ListTextIndexes()) {
		planned := *schema
		planned.Text.Analyzer = existing.Analyzer
		planned.PlanTextIndex()
		if hasLanguage(existing, schema.Text.Language) && planned.Text.IndexCount == schema.Text.IndexCount {
			*schema = planned
			return
		}
	}
	planIndexWithAnalyzer(schema, getLatestName(schema.Text.Language, clusterVersion))
}

// InitializeIndex is PlanIndex and CheckSynonyms for the schema of a new cluster, which has no record to index.
func InitializeIndex(schema *record.Schema, clusterVersion version.Version) error {
	schema.Text.Index, schema.Text.IndexCount = nil, 0
	PlanIndex(schema, clusterVersion)
	schema.InitializeTextIndex()
	if err := CheckSynonyms(schema, clusterVersion); err != nil {
		return fmt.Errorf("text: %w", err)
	}
	return nil
}

// CheckSynonyms validates the synonyms for the declared analyzer, and for that of each text index that answers or will.
func CheckSynonyms(schema *record.Schema, clusterVersion version.Version) error {
	names := []string{schema.Text.Analyzer}
	for _, textIndex := range slices.Backward(schema.ListTextIndexes()) {
		names = append(names, textIndex.Analyzer)
	}
	for i, name := range slices.Compact(names) {
		textAnalyzer, err := getAnalyzer(name)
		if err == nil {
			err = checkSynonymsForLanguage(textAnalyzer.GetLanguage(), schema.Text.Synonyms, clusterVersion)
		}
		if err != nil && i > 0 {
			return fmt.Errorf("%w in the language of the present index, which answers until the new one is ready", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// checkSynonymsForLanguage accepts all that Version1 does, so that every backup can be restored.
func checkSynonymsForLanguage(language string, synonyms [][]string, clusterVersion version.Version) error {
	first, err := getAnalyzer(analyzer.FormatName(language, analyzer.Version1))
	if err != nil {
		return err
	}
	if expansion.ValidateSynonyms(first, synonyms) != nil {
		latest, err := getAnalyzer(getLatestName(language, clusterVersion))
		if err != nil {
			return err
		}
		return expansion.ValidateSynonyms(latest, synonyms)
	}
	if !clusterVersion.IsActive(version.RepeatedSynonyms) && expansion.ExceedsLimitWithDuplicates(first, synonyms) {
		return clusterVersion.CheckActive(version.RepeatedSynonyms)
	}
	return nil
}

// NeedsUpgrade reports whether the text index has an outdated analyzer, and no index of any kind is being built.
func NeedsUpgrade(schema *record.Schema, clusterVersion version.Version) bool {
	return schema.Text.Index != nil && !schema.IsBuilding() &&
		schema.Text.Index.Analyzer != getLatestName(schema.Text.Language, clusterVersion)
}

// IsUpgrading reports whether the text index that is being built differs only in the version of its analyzer.
func IsUpgrading(schema *record.Schema) bool {
	current, next := schema.Text.Index, schema.Text.NextIndex
	return current != nil && next != nil && current.Analyzer != next.Analyzer &&
		hasLanguage(current, schema.Text.Language) && slices.Equal(current.ListFields(), next.ListFields())
}

// PlanUpgrade plans the build that NeedsUpgrade calls for, if it does.
func PlanUpgrade(schema *record.Schema, clusterVersion version.Version) {
	if NeedsUpgrade(schema, clusterVersion) {
		schema.Text.Analyzer = getLatestName(schema.Text.Language, clusterVersion)
		schema.PlanTextIndex()
	}
}
