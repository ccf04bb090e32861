package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/driver"
	"github.com/lagbound/lagbound/test/overlay"
	"github.com/lagbound/lagbound/test/simulation/scheduler"
	"github.com/lagbound/lagbound/test/testtier"
)

const repositoryRoot = "../.."

// logIdleTimeout is in real time. It ends a run in which a goroutine never blocks, so that the log stops growing.
// It does not bound the whole run, whose duration depends on the seed and on the machine's load.
const logIdleTimeout = 2 * time.Minute

// maxLogBytes ends a run that keeps logging while its clock stands still. Unlike a duration, it does not depend on the load.
const maxLogBytes = 64 << 20

var (
	seeds           = driver.SeedRange{First: 1, Last: 48}
	outputDirectory = flag.String("output", "", "absolute path of a directory that keeps the program and every log")
	buildDirectory  string
	buildDefault    = sync.OnceValues(func() (string, error) { return buildProgram("simulate", nil) })
	failurePattern  = regexp.MustCompile(`(?m)^(FAILED:|panic:|fatal error:|SIGQUIT:)(.*\n){1,12}`)
)

func TestMain(m *testing.M) {
	flag.Var(&seeds, "seeds", "the seeds, as N or FIRST-LAST")
	testtier.RequireIntegrationPackage()
	var err error
	buildDirectory = *outputDirectory
	if buildDirectory != "" {
		err = os.MkdirAll(buildDirectory, 0o700)
	} else {
		buildDirectory, err = os.MkdirTemp("", "lagbound-simulation-")
		defer os.RemoveAll(buildDirectory)
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

// listUsagePatches keeps the real process's usage out of the nodes' reports, whose sizes would vary with it.
func listUsagePatches() []overlay.Patch {
	path := "base/process/usage_" + runtime.GOOS + ".go"
	return slices.Concat(
		returnEarly("base/process/usage.go", "GetCPUTime() time.Duration", "0"),
		returnEarly(path, "GetUsage() Usage", "Usage{}"),
		returnEarly(path, "GetWrittenBytes() uint64", "0"))
}

func buildProgram(name string, patches []overlay.Patch) (string, error) {
	runtimePatches, err := scheduler.ListPatches()
	if err != nil {
		return "", err
	}
	// Listing the sources makes go test discard its cached result when they change.
	for _, directory := range []string{"../../internal", ".."} {
		if err := filepath.WalkDir(directory, func(_ string, _ os.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	program := filepath.Join(buildDirectory, name)
	// The tag "invariants" would make Pebble skip optimizations depending on addresses.
	return program, overlay.Build{
		Root: repositoryRoot, Package: "./test/simulation/simulate", Tags: "simulation",
		Environment: []string{"CGO_ENABLED=0"}, Patches: slices.Concat(runtimePatches, listUsagePatches(), patches),
	}.Run(program)
}

func requireProgram(t *testing.T, build func() (string, error)) string {
	program, err := build()
	if errors.Is(err, overlay.ErrCachedToolchain) {
		testtier.SkipOutsideCI(t, err.Error())
	}
	require.NoError(t, err)
	return program
}

// watchedLog restarts idleTimer at every write, and expires it at maxLogBytes.
type watchedLog struct {
	content   []byte
	idleTimer *time.Timer
}

func (l *watchedLog) Write(data []byte) (int, error) {
	if l.content = append(l.content, data...); len(l.content) < maxLogBytes {
		l.idleTimer.Reset(logIdleTimeout)
	} else {
		l.idleTimer.Reset(0)
	}
	return len(data), nil
}

// runSeed returns the log of a run, and why it failed.
func runSeed(ctx context.Context, program string, seed uint64, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	log := &watchedLog{idleTimer: time.AfterFunc(logIdleTimeout, cancel)}
	defer log.idleTimer.Stop()
	command := exec.CommandContext(ctx, program, append(arguments, "-seed", fmt.Sprint(seed))...)
	command.Env, command.WaitDelay = scheduler.Environment, 10*time.Second
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	command.Stdout, command.Stderr = log, log
	if err := command.Run(); err != nil {
		return log.content, fmt.Errorf("%w: %.2000s", err, failurePattern.Find(log.content))
	}
	return log.content, nil
}

func saveLog(t *testing.T, name string, log []byte) {
	path := filepath.Join(cmp.Or(*outputDirectory, os.TempDir()), "lagbound-seed-"+name+".log")
	require.NoError(t, os.WriteFile(path, log, 0o600))
	t.Log("the log is in", path)
}

func TestSeeds(t *testing.T) {
	program := requireProgram(t, buildDefault)
	seeds.RunSubtests(t, func(t *testing.T, seed uint64) {
		log, err := runSeed(t.Context(), program, seed)
		if err != nil {
			t.Error(err)
		}
		if err != nil || *outputDirectory != "" {
			saveLog(t, fmt.Sprint(seed), log)
		}
	})
}

// TestReplay runs an eighth of the seeds twice, with different addresses.
// A log has the time of every line, and ends in a fingerprint of the schedule.
func TestReplay(t *testing.T) {
	program := requireProgram(t, buildDefault)
	replayed := driver.SeedRange{First: seeds.First, Last: seeds.First + (seeds.Last-seeds.First)/8}
	replayed.RunSubtests(t, func(t *testing.T, seed uint64) {
		first, _ := runSeed(t.Context(), program, seed)
		second, _ := runSeed(t.Context(), program, seed, "-heap-seed", fmt.Sprint(seed))
		require.Contains(t, string(first), "fingerprint")
		if !bytes.Equal(first, second) {
			saveLog(t, fmt.Sprint(seed, "-first"), first)
			saveLog(t, fmt.Sprint(seed, "-second"), second)
			t.Error("the logs of two runs differ")
		}
	})
}
