package faults

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/checker"
	// The import also invalidates cached test results when the server changes.
	"github.com/lagbound/lagbound/test/clustertest"
	"github.com/lagbound/lagbound/test/driver"
	"github.com/lagbound/lagbound/test/overlay"
	"github.com/lagbound/lagbound/test/testtier"
)

const (
	repositoryRoot  = "../.."
	coresPerCluster = 2
)

var (
	clusterLimit = flag.Int("clusters", max(2, runtime.GOMAXPROCS(0)/coresPerCluster), "clusters that run at once")
	keepFiles    = flag.Bool("keep", false, "keep the history and logs of passing runs too")
	historyPath  = flag.String("history", "", "absolute path of the history.json that TestSavedHistory checks")

	seeds          driver.SeedRange
	buildDirectory string
	// clusterSlots has an element for each running cluster.
	clusterSlots chan struct{}
	buildDefault = sync.OnceValues(func() (string, error) { return buildBinary("default", nil) })
)

func TestMain(m *testing.M) {
	clustertest.RunSubcommand()
	flag.DurationVar(&recoveryTimeout, "recovery-timeout", recoveryTimeout, "limit on each wait for the cluster")
	flag.IntVar(&checker.Dimensions, "dimensions", checker.Dimensions, "length of the embeddings")
	flag.Var(&seeds, "seeds",
		"seeds of the TestSeeded tests, as N or FIRST-LAST (default: up to 3 from 1, or up to 200 with -tags long)")
	testtier.RequireIntegrationPackage()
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
	return binary, newBuild(patches).Run(binary)
}

func newBuild(patches []patch) overlay.Build {
	build := overlay.Build{Root: repositoryRoot, Package: "./cmd/lagbound", Tags: "faults"}
	for _, change := range patches {
		build.Patches = append(build.Patches, overlay.Patch{
			Path: change.path, Original: change.original, Replacement: change.replacement,
		})
	}
	return build
}
