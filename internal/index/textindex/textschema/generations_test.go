package textschema

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
)

// newPreviousSchema returns the schema of a cluster of the previous release.
func newPreviousSchema(t *testing.T, language string) *record.Schema {
	schema := &record.Schema{}
	require.NoError(t, schema.AddFields(map[string]string{"title": "text"}))
	require.NoError(t, SetSettings(schema, language, nil))
	require.NoError(t, InitializeIndex(schema, version.Previous))
	return schema
}

func changeSettings(schema *record.Schema, clusterVersion version.Version, language string, synonyms ...[]string) error {
	if err := SetSettings(schema, language, synonyms); err != nil {
		return err
	}
	PlanIndex(schema, clusterVersion)
	return CheckSynonyms(schema, clusterVersion)
}

func generateGroup(prefix string, count int, phrases ...string) []string {
	for i := range count {
		phrases = append(phrases, fmt.Sprint(prefix, i))
	}
	return phrases
}

func TestAnalyzerIsUpgradedOnlyAfterTheFinalization(t *testing.T) {
	for language, names := range map[string][2]string{"": {"", "none@2"}, "en": {"en@1", "en@2"}} {
		schema := newPreviousSchema(t, language)
		require.Equal(t, names[0], schema.Text.Index.Analyzer)
		require.False(t, NeedsUpgrade(schema, version.Previous))

		// Synonyms neither start nor abandon the build.
		require.NoError(t, changeSettings(schema, version.Current, language, []string{"a", "b"}))
		require.True(t, NeedsUpgrade(schema, version.Current))
		PlanUpgrade(schema, version.Current)
		next := schema.Text.NextIndex
		require.NoError(t, changeSettings(schema, version.Current, language))
		require.Same(t, next, schema.Text.NextIndex)
		require.Equal(t, names[1], next.Analyzer)

		require.NoError(t, changeSettings(schema, version.Current, "de"))
		require.Equal(t, "de@2", schema.Text.NextIndex.Analyzer)
		require.NoError(t, changeSettings(schema, version.Current, language))
		require.False(t, schema.IsBuilding(), "the return to the present language needs a build")

		PlanUpgrade(schema, version.Current)
		schema.CompleteComponent(schema.Text.NextIndex.ID)
		require.False(t, NeedsUpgrade(schema, version.Current))
	}
}

func TestSynonymsAreCheckedForBothGenerations(t *testing.T) {
	err := changeSettings(newPreviousSchema(t, "en"), version.Current, "",
		generateGroup("a", 20, "sneaker"), generateGroup("b", 20, "sneakers"))
	require.ErrorContains(t, err, `"sneakers" has more than 32 synonyms in the language of the present index`)
}

func TestSynonymsThatThePreviousReleaseCannotParseNeedTheFinalization(t *testing.T) {
	for _, group := range [][]string{generateGroup("a", 16, "sneaker", "sneakers"), {"cm", "㎝"}} {
		require.NoError(t, changeSettings(newPreviousSchema(t, "en"), version.Current, "", group))
		require.Error(t, changeSettings(newPreviousSchema(t, "en"), version.Previous, "", group))
	}
}

func TestSynonymsOfThePreviousReleaseStayValid(t *testing.T) {
	schema := newPreviousSchema(t, "")
	require.NoError(t, changeSettings(schema, version.Previous, "", []string{"sizes", "1,2,3,4,5,6,7,8,9"}))
	require.NoError(t, InitializeIndex(schema, version.Current))
	require.Equal(t, "none@2", schema.Text.Index.Analyzer)
}
