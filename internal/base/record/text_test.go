package record_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

func TestTextIndexFollowsTheDeclaredParameters(t *testing.T) {
	schema, err := record.NewSchema(4, vector.L2, map[string]string{"description": "text", "title": "text"})
	require.NoError(t, err)
	schema.InitializeTextIndex()
	first := schema.Text.Index
	require.Len(t, first.Fields, 2)
	require.False(t, schema.IsBuilding())

	schema.Fields[1].Weight = 3
	schema.PlanTextIndex()
	abandoned := schema.Text.NextIndex
	schema.PlanTextIndex()
	require.Equal(t, []*record.TextIndex{first, abandoned}, schema.ListTextIndexes())

	schema.Fields[1].Weight = 0
	schema.PlanTextIndex()
	require.Equal(t, []*record.TextIndex{first}, schema.ListTextIndexes(), "a return to the parameters ends the build")
	require.False(t, schema.IsBuilding())

	schema.Dropped = record.NewFieldSet(0)
	schema.PlanTextIndex()
	next := schema.Text.NextIndex
	require.Greater(t, next.ID, abandoned.ID)
	schema.CompleteComponent(abandoned.ID)
	require.Same(t, first, schema.Text.Index)
	schema.CompleteComponent(next.ID)
	require.Equal(t, []*record.TextIndex{next}, schema.ListTextIndexes())

	schema.Dropped |= record.NewFieldSet(1)
	schema.PlanTextIndex()
	require.Empty(t, schema.ListTextIndexes())
}
