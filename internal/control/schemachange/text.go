package schemachange

import (
	"context"
	"maps"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/index/textindex/textschema"
)

// AddTextIndex is AddIndex for a text field. options replaces those of a field that exists.
func (m *Manager) AddTextIndex(ctx context.Context, name string, options textschema.FieldOptions) error {
	return m.updateText(ctx, func(schema *record.Schema) error {
		field, err := declareField(schema, name, string(record.Text))
		if err != nil {
			return err
		}
		schema.Dropped &^= record.NewFieldSet(field.ID)
		return textschema.SetFieldOptions(&schema.Fields[field.ID], options)
	})
}

// SetTextSettings replaces the language and the synonyms. The synonyms apply at once, and the language once the
// nodes have built an index with it.
func (m *Manager) SetTextSettings(ctx context.Context, language string, synonyms [][]string) error {
	return m.updateText(ctx, func(schema *record.Schema) error { return textschema.SetSettings(schema, language, synonyms) })
}

// AdoptTextSettings applies textschema.AdoptSettings for the restore of a backup whose schema is message. A cluster
// that isEmpty also takes the backup's analyzer, and the call fails unless that index is ready within adoptionTimeout.
func (m *Manager) AdoptTextSettings(ctx context.Context, message *lagboundv1.Schema, isEmpty bool) error {
	hasText := slices.Contains(slices.Collect(maps.Values(message.GetFields())), string(record.Text))
	if !hasText && message.GetText() == nil {
		return nil
	}
	planIndex := textschema.PlanIndex
	// A resumed restore keeps its index, which PlanIndex would replace if it has another language.
	if hasText && (isEmpty || message.TextIndexLanguage != nil) {
		planIndex = func(schema *record.Schema, clusterVersion version.Version) {
			textschema.PlanRestoredIndex(schema, message, clusterVersion)
		}
	}
	err := m.updateTextWithPlan(ctx, planIndex, func(schema *record.Schema) error {
		_, err := textschema.AdoptSettings(schema, message)
		return err
	})
	// Records that arrive earlier would need the memory of both indexes.
	isReady := func(reports, *metadata.State) bool { return m.cluster.GetState().Schema.Text.NextIndex == nil }
	if err == nil && isEmpty && !m.waitForAdoption(ctx, m.cluster.GetState(), isReady) {
		return apierror.New(apierror.Unavailable, "the nodes have not yet created the backup's text index; repeat the request")
	}
	return err
}

// updateText starts the build that change calls for, which replaces any unfinished build of the text index.
func (m *Manager) updateText(ctx context.Context, change func(*record.Schema) error) error {
	return m.updateTextWithPlan(ctx, textschema.PlanIndex, change)
}

func (m *Manager) updateTextWithPlan(
	ctx context.Context, planIndex func(*record.Schema, version.Version), change func(*record.Schema) error,
) error {
	return m.updateSchema(ctx, func(ctx context.Context, state *metadata.State) error {
		schema := state.Schema
		previous := schema.Text
		isBuildingOther := schema.IsBuilding() && previous.NextIndex == nil
		err := change(schema)
		if err == nil {
			planIndex(schema, state.GetClusterVersion())
			if schema.Text.Language != previous.Language || !slices.EqualFunc(schema.Text.Synonyms, previous.Synonyms, slices.Equal) {
				err = textschema.CheckSynonyms(schema, state.GetClusterVersion())
			}
		}
		switch {
		case err != nil:
			return apierror.From(err, apierror.InvalidArgument)
		case schema.Text.NextIndex == nil || schema.Text.NextIndex == previous.NextIndex:
			return nil
		case isBuildingOther:
			return newBuildLimitError()
		}
		return m.checkMemory(ctx, state, schema.Text.NextIndex.Fields[0])
	})
}

// needsTextUpgrade is false during a restore, whose records may need all the memory.
func needsTextUpgrade(state *metadata.State) bool {
	return state.GetRestoringBackupID() == "" && textschema.NeedsUpgrade(state.Schema, state.GetClusterVersion())
}

// planTextUpgrade plans an index that no estimate has checked, and that therefore waits for every node.
func planTextUpgrade(state *metadata.State) {
	textschema.PlanUpgrade(state.Schema, state.GetClusterVersion())
	if next := state.Schema.Text.NextIndex; next != nil {
		state.GuardedTextIndex = next.ID
	}
}

// inheritTextGuard guards a replacement that supersedes a guarded one of previous. A node that is down and lacked the
// memory for that one may lack it for this one too.
func inheritTextGuard(state *metadata.State, previous *record.Schema) {
	superseded, next := previous.GetTextReplacement(), state.Schema.GetTextReplacement()
	if superseded != nil && next != nil && superseded.ID == state.GuardedTextIndex {
		state.GuardedTextIndex = next.ID
	}
}

// upgradeTextIndex starts the replacement of a text index that has an outdated analyzer. A node that lacks the memory
// suspends its build, as for any replacement.
func (m *Manager) upgradeTextIndex(ctx context.Context) {
	err := m.updateSchema(ctx, func(_ context.Context, state *metadata.State) error {
		if needsTextUpgrade(state) {
			planTextUpgrade(state)
		}
		return nil
	})
	if err != nil && ctx.Err() == nil {
		m.logger.Warn("could not start the rebuild of the text index with the latest analyzer", "error", err)
	}
}

func newBuildLimitError() error {
	return apierror.NewOverloaded(time.Second, "another index is being built, and the limit is one at a time")
}
