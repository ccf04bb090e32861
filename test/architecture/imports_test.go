// Package architecture checks the source tree against docs/internals/architecture.md.
package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/lagbound/lagbound/"

var (
	repository  = os.DirFS("../..")
	sourceRoots = []string{"api", "client", "cmd", "internal"}
	firstCell   = regexp.MustCompile("(?m)^\\| *(`[^|]*)\\|")
	quotedName  = regexp.MustCompile("`([^`]+)`")
)

// layers maps a directory to its row in the table of packages, from 0 at the top.
type layers map[string]int

// readSection returns the section of docs/internals/architecture.md with the given heading.
func readSection(t *testing.T, heading string) string {
	document, err := fs.ReadFile(repository, "docs/internals/architecture.md")
	require.NoError(t, err)
	_, section, hasSection := strings.Cut(string(document), "\n## "+heading+"\n")
	require.True(t, hasSection, "docs/internals/architecture.md has no section %q", heading)
	section, _, _ = strings.Cut(section, "\n## ")
	return section
}

func readLayers(t *testing.T) layers {
	rows := layers{}
	for row, cell := range firstCell.FindAllStringSubmatch(readSection(t, "Packages"), -1) {
		for _, name := range quotedName.FindAllStringSubmatch(cell[1], -1) {
			directory := name[1]
			if _, err := fs.Stat(repository, directory); err != nil {
				directory = path.Join("internal", directory)
			}
			_, err := fs.Stat(repository, directory)
			require.NoError(t, err, "the table lists %s", name[0])
			rows[directory] = row
		}
	}
	return rows
}

// findRow gives a directory that is not listed the row of its parent.
func (l layers) findRow(t *testing.T, directory string) int {
	for listed := directory; listed != "."; listed = path.Dir(listed) {
		if row, isListed := l[listed]; isListed {
			return row
		}
	}
	require.Failf(t, "unlisted package", "the table in docs/internals/architecture.md lacks %s", directory)
	return 0
}

// listProductFiles returns the Go files of all platforms and build tags, except
// tests and fixture packages such as machinetest.
func listProductFiles(t *testing.T) (files []string) {
	for _, root := range sourceRoots {
		require.NoError(t, fs.WalkDir(repository, root, func(file string, _ fs.DirEntry, err error) error {
			if path.Ext(file) == ".go" && !strings.HasSuffix(file, "_test.go") && !strings.HasSuffix(path.Dir(file), "test") {
				files = append(files, file)
			}
			return err
		}))
	}
	require.NotEmpty(t, files)
	return files
}

func parseFile(t *testing.T, file string) *ast.File {
	source, err := fs.ReadFile(repository, file)
	require.NoError(t, err)
	parsed, err := parser.ParseFile(token.NewFileSet(), file, source, parser.SkipObjectResolution)
	require.NoError(t, err)
	return parsed
}

func listModuleImports(t *testing.T, file string) (directories []string) {
	for _, imported := range parseFile(t, file).Imports {
		if directory, isInModule := strings.CutPrefix(strings.Trim(imported.Path.Value, `"`), modulePrefix); isInModule {
			directories = append(directories, directory)
		}
	}
	return directories
}

func TestImportsFollowTheTableOfPackages(t *testing.T) {
	rows := readLayers(t)
	for _, file := range listProductFiles(t) {
		row := rows.findRow(t, path.Dir(file))
		for _, imported := range listModuleImports(t, file) {
			assert.LessOrEqual(t, row, rows.findRow(t, imported), "%s imports %s, which is in a higher row", file, imported)
		}
	}
}
