package transfer

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

func newExportConfig(t *testing.T, format rowformat.Format) ExportConfig {
	return ExportConfig{
		Cluster: &fakeCluster{recordCount: 3000, queryBudget: 100}, Schema: newSchema(t), Format: format,
		OnProgress: func(int64) {},
	}
}

func requireContent(t *testing.T, path, expected string) {
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func TestConcurrentExportToOnePathIsRefused(t *testing.T) {
	config, path := newExportConfig(t, rowformat.JSONLines), filepath.Join(t.TempDir(), "output")
	var expected strings.Builder
	_, err := ExportStream(t.Context(), config, &expected)
	require.NoError(t, err)
	config.OnProgress = func(int64) {
		_, err := ExportFile(t.Context(), newExportConfig(t, rowformat.JSONLines), path, false)
		require.ErrorContains(t, err, "another export")
	}
	_, err = ExportFile(t.Context(), config, path, false)
	require.NoError(t, err)
	requireContent(t, path, expected.String())
}

func TestExportLowersTheLimitOfAPageThatIsTooLarge(t *testing.T) {
	config := newExportConfig(t, rowformat.JSONLines)
	var expected, actual strings.Builder
	_, err := ExportStream(t.Context(), config, &expected)
	require.NoError(t, err)
	config.Cluster = &fakeCluster{recordCount: 3000, queryBudget: 100, maxPageLimit: 200}
	_, err = ExportStream(t.Context(), config, &actual)
	require.NoError(t, err)
	require.Equal(t, expected.String(), actual.String())

	config.Cluster = &fakeCluster{recordCount: 3000, queryBudget: 100, maxPageLimit: -1}
	_, err = ExportStream(t.Context(), config, &actual)
	require.ErrorContains(t, err, "too large")
}

func TestExportKeepsThePermissionsOfTheFileThatItReplaces(t *testing.T) {
	for _, format := range []rowformat.Format{rowformat.JSONLines, rowformat.Parquet} {
		config, path := newExportConfig(t, format), filepath.Join(t.TempDir(), "output")
		requireMode := func(path string) {
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.Equal(t, fs.FileMode(0o640), info.Mode(), path)
		}
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, os.Chmod(path, 0o640))
		config.Overwrite, config.OnProgress = true, func(int64) { requireMode(path + ".partial") }
		_, err := ExportFile(t.Context(), config, path, false)
		require.NoError(t, err)
		requireMode(path)
	}
}

func TestExportKeepsAPartialFileThatHasNoCheckpoint(t *testing.T) {
	path := filepath.Join(t.TempDir(), "output")
	require.NoError(t, os.WriteFile(path+".partial", []byte("unrelated"), 0o600))
	_, err := ExportFile(t.Context(), newExportConfig(t, rowformat.JSONLines), path, false)
	require.ErrorContains(t, err, "has no checkpoint")
	requireContent(t, path+".partial", "unrelated")
}

func TestExportKeepsAFileThatWasCreatedMeanwhile(t *testing.T) {
	for _, format := range []rowformat.Format{rowformat.JSONLines, rowformat.Parquet} {
		config, path := newExportConfig(t, format), filepath.Join(t.TempDir(), "output")
		config.OnProgress = func(int64) { require.NoError(t, os.WriteFile(path, []byte("unrelated"), 0o600)) }
		_, err := ExportFile(t.Context(), config, path, false)
		require.ErrorContains(t, err, "--overwrite")
		requireContent(t, path, "unrelated")

		config.Overwrite, config.OnProgress = true, func(int64) { t.Error("the resumed export read a page again") }
		recordCount, err := ExportFile(t.Context(), config, path, true)
		require.NoError(t, err)
		require.EqualValues(t, 3000, recordCount)
	}
}

func TestParquetExportThatWasKilledBeforeItsLastDeletionBlocksNoOther(t *testing.T) {
	config, path := newExportConfig(t, rowformat.Parquet), filepath.Join(t.TempDir(), "output")
	config.Overwrite = true
	// A second link preserves the partial file as it was just before its deletion.
	require.NoError(t, os.WriteFile(path+".partial", nil, 0o600))
	require.NoError(t, os.Link(path+".partial", path+".link"))
	_, err := ExportFile(t.Context(), config, path, false)
	require.NoError(t, err)
	require.NoError(t, os.Rename(path+".link", path+".partial"))
	_, err = ExportFile(t.Context(), config, path, false)
	require.NoError(t, err)
}

func TestExportThatWasKilledBeforeDeletingItsCheckpointResumes(t *testing.T) {
	for _, format := range []rowformat.Format{rowformat.JSONLines, rowformat.Parquet} {
		config, path := newExportConfig(t, format), filepath.Join(t.TempDir(), "output")
		// The existing file stops the export after its last checkpoint.
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		_, err := ExportFile(t.Context(), config, path, false)
		require.ErrorContains(t, err, "--overwrite")
		require.NoError(t, os.Truncate(path+".partial", 0))

		config.Overwrite = true
		recordCount, err := ExportFile(t.Context(), config, path, true)
		require.NoError(t, err)
		require.EqualValues(t, 3000, recordCount)
	}
}

func TestExportIsNotResumedAfterAnEmbeddingWasAddedAgain(t *testing.T) {
	config, path := newExportConfig(t, rowformat.JSONLines), filepath.Join(t.TempDir(), "output")
	config.Cluster = &fakeCluster{recordCount: 3000, queryBudget: 2}
	config.Identity.Embeddings = &lagboundv1.BackupEmbeddings{Serials: map[string]uint32{"default": 0}}
	_, err := ExportFile(t.Context(), config, path, true)
	require.Equal(t, client.Unavailable, client.GetCode(err))
	config.Identity.Embeddings = &lagboundv1.BackupEmbeddings{Serials: map[string]uint32{"default": 1}, LastSerial: 1}
	_, err = ExportFile(t.Context(), config, path, true)
	require.ErrorIs(t, err, ErrNotResumable)
}
