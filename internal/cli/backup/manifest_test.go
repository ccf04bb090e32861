package backup

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

func TestDamagedAnalyzerVersionIsDetected(t *testing.T) {
	storage := directoryStorage{vfs.NewMem(), "/backup"}
	require.NoError(t, writeManifest(t.Context(), storage, &Manifest{FormatVersion: formatVersion, TextIndex: TextIndex{2, new("en")}}))
	manifest, err := ReadManifest(t.Context(), storage)
	require.NoError(t, err)
	require.EqualValues(t, 2, manifest.TextAnalyzerVersion)
	data, err := storage.ReadObject(t.Context(), manifestName)
	require.NoError(t, err)
	for intact, damaged := range map[string]string{
		`_version": 2`: `_version": 3`, "text_a": "test_a", "extended": "extendee", `"en"`: `"es"`, "text_i": "test_i",
	} {
		require.NoError(t, storage.WriteObject(t.Context(), manifestName, bytes.Replace(data, []byte(intact), []byte(damaged), 1)))
		_, err := ReadManifest(t.Context(), storage)
		require.ErrorIs(t, err, safefile.ErrCorrupt, damaged)
	}
}
