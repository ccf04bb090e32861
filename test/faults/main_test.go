package faults

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	// The import also invalidates cached test results when the server changes.
	"github.com/lagbound/lagbound/test/clustertest"
)

const (
	repositoryRoot  = "../.."
	coresPerCluster = 2
)

var (
	isLong       = flag.Bool("long", false, "run 200 seeds, the planted bugs and the clock jumps")
	seedRange    = flag.String("seeds", "", "seeds of the TestSeeded tests, as N or FIRST-LAST (default: up to 3 from 1, or up to 200 with -long)")
	clusterLimit = flag.Int("clusters", max(2, runtime.GOMAXPROCS(0)/coresPerCluster), "clusters that run at once")
	keepFiles    = flag.Bool("keep", false, "keep the history and logs of passing runs too")
	historyPath  = flag.String("history", "", "absolute path of the history.json that TestSavedHistory checks")

	buildDirectory string
	// clusterSlots has an element for each running cluster.
	clusterSlots chan struct{}
	buildDefault = sync.OnceValues(func() (string, error) { return buildBinary("default", nil) })
)

func TestMain(m *testing.M) {
	clustertest.RunSubcommand()
	flag.DurationVar(&recoveryTimeout, "recovery-timeout", recoveryTimeout, "limit on each wait for the cluster")
	flag.Parse()
	clusterSlots = make(chan struct{}, max(1, *clusterLimit))
	var err error
	if buildDirectory, err = os.MkdirTemp("", "lagbound-build-"); err == nil {
		m.Run()
		err = os.RemoveAll(buildDirectory)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// acquireClusterSlot waits until fewer than -clusters clusters run.
func acquireClusterSlot(t *testing.T) {
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
}

func requireLong(t *testing.T) {
	if !*isLong {
		t.Skip("runs with -long")
	}
}

// patch replaces text that occurs once in a source file, for one build.
type patch struct {
	// path is absolute or relative to the repository's root.
	path, original, replacement string
}

func buildPatched(t *testing.T, name string, patches []patch) string {
	binary, err := buildBinary(name, patches)
	require.NoError(t, err)
	return binary
}

// buildBinary builds lagbound with fault injection, and with patches as an overlay.
func buildBinary(name string, patches []patch) (string, error) {
	binary := filepath.Join(buildDirectory, name)
	overlayPath, err := writeOverlay(binary, patches)
	if err != nil {
		return "", err
	}
	command := exec.Command("go", "build", "-buildvcs=false", "-tags", "faults", "-overlay", overlayPath, "-o", binary, "./cmd/lagbound")
	command.Dir = repositoryRoot
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", name, err, output)
	}
	return binary, nil
}

// writeOverlay writes the patched sources to paths that start with prefix, and
// returns the file to pass to go build -overlay.
func writeOverlay(prefix string, patches []patch) (string, error) {
	replacements := map[string]string{}
	for i, change := range patches {
		path := change.path
		if !filepath.IsAbs(path) {
			path = filepath.Join(repositoryRoot, path)
		}
		path, err := filepath.Abs(path)
		if err != nil {
			return "", err
		}
		source := path
		if patched, isPatched := replacements[path]; isPatched {
			source = patched
		}
		replacements[path] = fmt.Sprintf("%s-%d.go", prefix, i)
		if err := change.writePatched(source, replacements[path]); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	return prefix + ".json", os.WriteFile(prefix+".json", overlay, 0o600)
}

func (p patch) writePatched(source, target string) error {
	content, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	if count := strings.Count(string(content), p.original); count != 1 {
		return fmt.Errorf("%s contains %q %d times, expected once", p.path, p.original, count)
	}
	return os.WriteFile(target, []byte(strings.Replace(string(content), p.original, p.replacement, 1)), 0o600)
}
