// Package overlay builds programs from patched copies of source files, which may be
// those of the standard library. It changes no original.
package overlay

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// ErrCachedToolchain reports a standard library that the go command refuses to overlay.
var ErrCachedToolchain = errors.New("GOROOT is in the module cache, where an overlay cannot replace files")

// Patch replaces text that occurs once in a file. An empty Original creates the file.
type Patch struct {
	// Path is absolute or relative to Build.Root.
	Path, Original, Replacement string
}

// Build describes one call of go build.
type Build struct {
	// Root is the directory of the module.
	Root          string
	Package, Tags string
	Patches       []Patch
	// IsTest builds the test binary of Package.
	IsTest bool
	// Environment holds additional variables for the go command.
	Environment []string
}

// FindStandardLibrary returns the source directory of the standard library.
func FindStandardLibrary() (string, error) {
	output, err := exec.Command("go", "env", "GOROOT", "GOMODCACHE").Output()
	if err != nil {
		return "", fmt.Errorf("go env: %w", err)
	}
	goRoot, moduleCache, _ := strings.Cut(strings.TrimSpace(string(output)), "\n")
	if strings.HasPrefix(goRoot, moduleCache) {
		return "", ErrCachedToolchain
	}
	return filepath.Join(goRoot, "src"), nil
}

// Run writes the program to the absolute path binary, and the patched files beside it.
func (b Build) Run(binary string) error {
	arguments := []string{"build"}
	if b.IsTest {
		arguments = []string{"test", "-c", "-vet=off"}
	}
	return b.runGo(binary, append(arguments, "-o", binary), b.Package)
}

// CompilePatches compiles only the patched packages, and writes the patched files to the absolute path directory.
func (b Build) CompilePatches(directory string) error {
	var packages []string
	for _, patch := range b.Patches {
		packages = append(packages, "./"+filepath.Dir(patch.Path))
	}
	return b.runGo(filepath.Join(directory, "patched"), []string{"build"},
		slices.Compact(slices.Sorted(slices.Values(packages)))...)
}

// runGo runs the go command on an overlay, whose files have paths that start with pathPrefix.
func (b Build) runGo(pathPrefix string, arguments []string, packages ...string) error {
	contents, err := b.applyPatches()
	if err != nil {
		return err
	}
	replacements := map[string]string{}
	for path, content := range contents {
		replacements[path] = fmt.Sprintf("%s-%d.go", pathPrefix, len(replacements))
		if err := os.WriteFile(replacements[path], []byte(content), 0o600); err != nil {
			return err
		}
	}
	description, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return err
	}
	if err := os.WriteFile(pathPrefix+".json", description, 0o600); err != nil {
		return err
	}
	arguments = append(arguments, "-buildvcs=false", "-tags", b.Tags, "-overlay", pathPrefix+".json")
	command := exec.Command("go", append(arguments, packages...)...)
	command.Dir, command.Env = b.Root, append(os.Environ(), b.Environment...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w\n%s", strings.Join(packages, " "), err, output)
	}
	return nil
}

// applyPatches returns the contents of the patched files by absolute path.
func (b Build) applyPatches() (map[string]string, error) {
	root, err := filepath.Abs(b.Root)
	if err != nil {
		return nil, err
	}
	contents := map[string]string{}
	for _, patch := range b.Patches {
		path := patch.Path
		if !filepath.IsAbs(path) {
			path = filepath.Join(root, path)
		}
		if _, isLoaded := contents[path]; !isLoaded && patch.Original != "" {
			content, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			contents[path] = string(content)
		}
		if count := strings.Count(contents[path], patch.Original); count != 1 {
			return nil, fmt.Errorf("%s contains %q %d times, expected once", patch.Path, patch.Original, count)
		}
		contents[path] = strings.Replace(contents[path], patch.Original, patch.Replacement, 1)
	}
	return contents, nil
}
