package cli

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersionMatchesReleaseFiles(t *testing.T) {
	for path, pattern := range map[string]string{
		"../../CHANGELOG.md":                  `(?m)^## (\d\S+)`,
		"../../README.md":                     `lagbound-(\S+)-linux-amd64\.tar\.gz`,
		"../../clients/python/pyproject.toml": `(?m)^version = "(.*)"`,
	} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		match := regexp.MustCompile(pattern).FindSubmatch(content)
		require.NotNil(t, match, "%s has no version", path)
		require.Equal(t, version, string(match[1]), path)
	}
	require.FileExists(t, "../../test/compatibility/testdata/"+version+".zip")
}
