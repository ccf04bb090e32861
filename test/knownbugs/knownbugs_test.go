// Package knownbugs runs the expected-failure test of each open bug: the scripts named scripts/ID_*.py.
package knownbugs

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// violationExitStatus is VIOLATION_EXIT_STATUS of scripts/support.py.
	violationExitStatus = 3
	scriptTimeout       = 15 * time.Minute
)

var (
	binaryPath   = flag.String("binary", "", "the absolute path of the lagbound binary that the scripts run")
	hasIdleCores = flag.Bool("idle-cores", false, "also run the scripts that need idle cores, one at a time")

	violationLine     = regexp.MustCompile(`(?m)^BUG: .+`)
	deterministicLine = regexp.MustCompile(`(?m)^# Deterministic\.$`)
	idleCoresLine     = regexp.MustCompile(`(?m)^# Needs idle cores\.$`)
	requiredPathLine  = regexp.MustCompile(`(?m)^# Requires (/\S+)\.$`)
	binaryVariable    = regexp.MustCompile(`LAGBOUND_(PREVIOUS_)?BINARY\w*`)
	knownIssueLink    = regexp.MustCompile(`\]\(test/knownbugs/(scripts/[^)]+)\)`)
)

func listScripts(t *testing.T) []string {
	paths, err := filepath.Glob("scripts/[a-z][0-9]*.py")
	require.NoError(t, err)
	return paths
}

// checkOutcome returns the violation that a script reported, which is empty if a race did not occur.
// It returns an error if the setup failed, or if a deterministic script found no violation.
func checkOutcome(exitStatus int, output string, isDeterministic bool) (violation string, err error) {
	violation = violationLine.FindString(output)
	switch {
	case exitStatus == violationExitStatus && violation != "":
		return violation, nil
	case exitStatus != 0 || violation != "":
		return "", fmt.Errorf("the script ended with exit status %d, and without a verdict", exitStatus)
	case isDeterministic:
		return "", errors.New("the script passed unexpectedly: replace it with a regular test, and remove its known issue")
	default:
		return "", nil
	}
}

func TestKnownBugs(t *testing.T) {
	if *binaryPath == "" {
		t.Skip("needs -binary, which test/knownbugs/check passes")
	}
	if os.Geteuid() != 0 && os.Getenv("CI") != "true" {
		t.Skip("needs root, for namespaces and mounts")
	}
	for _, path := range listScripts(t) {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".py"), func(t *testing.T) {
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			if !idleCoresLine.Match(source) {
				t.Parallel()
			} else if !*hasIdleCores {
				t.Skip("needs -idle-cores")
			}
			for _, match := range requiredPathLine.FindAllStringSubmatch(string(source), -1) {
				if _, err := os.Stat(match[1]); err != nil {
					t.Skipf("needs a kernel that provides %s", match[1])
				}
			}
			for _, name := range binaryVariable.FindAllString(string(source), -1) {
				if os.Getenv(name) == "" {
					t.Skip("needs " + name)
				}
			}
			exitStatus, output := runScript(t, path)
			violation, err := checkOutcome(exitStatus, output, deterministicLine.Match(source))
			require.NoError(t, err, output)
			if violation == "" {
				t.Skip("the race did not occur in this run")
			}
			t.Log("expected failure:", violation)
		})
	}
}

// runScript uses new namespaces, so that the script's ports, mounts and processes end with it.
func runScript(t *testing.T, path string) (exitStatus int, output string) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "unshare", "--net", "--pid", "--kill-child", "--mount-proc",
		"sh", "-c", `ip link set lo up && python3 -B -u "$@"`, "sh", path, *binaryPath)
	// On a busy machine, a node that has just started needs longer than the commands' default to respond.
	command.Env = append(os.Environ(), "TMPDIR="+t.TempDir(), "LAGBOUND_CONNECT_TIMEOUT=30s")
	text, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, "unshare did not start: %v", err)
	return command.ProcessState.ExitCode(), string(text)
}

func TestOnlyAReportedViolationIsExpected(t *testing.T) {
	for _, test := range []struct {
		exitStatus               int
		output                   string
		isDeterministic, isError bool
	}{
		{exitStatus: violationExitStatus, output: "loaded\nBUG: 3 records are missing", isDeterministic: true},
		{exitStatus: 0, output: "OK: 0 records are missing"},
		{exitStatus: 0, output: "OK: 0 records are missing", isDeterministic: true, isError: true},
		{exitStatus: 0, output: "BUG: 3 records are missing", isError: true},
		{exitStatus: 1, output: "BUG: 3 records are missing\nAssertionError", isError: true},
		{exitStatus: violationExitStatus, output: "loaded", isError: true},
		{exitStatus: -1, isError: true},
	} {
		_, err := checkOutcome(test.exitStatus, test.output, test.isDeterministic)
		require.Equal(t, test.isError, err != nil, "%+v", test)
	}
}

func TestKnownIssuesListEveryScript(t *testing.T) {
	page, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	var listed []string
	for _, match := range knownIssueLink.FindAllStringSubmatch(string(page), -1) {
		listed = append(listed, match[1])
	}
	slices.Sort(listed)
	require.ElementsMatch(t, listScripts(t), slices.Compact(listed))
}
