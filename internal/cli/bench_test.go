package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
)

func TestInvalidBenchFlagsSendNothing(t *testing.T) {
	_, requests := startFakeNode(t, nil, apierror.New(apierror.PermissionDenied, "unexpected request"))
	occupiedDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(occupiedDirectory, "file"), nil, 0o600))
	for flags, expected := range map[string]string{
		"--mix other":                               "expected one of marketplace",
		"--rate -1":                                 "--rate is -1",
		"--rate NaN":                                "--rate is NaN",
		"--rate 5 --closed-loop":                    "can't be used together",
		"--batch-size 1001":                         "--batch-size is 1001; expected 1 to 1000",
		"--read-back-fraction 2":                    "--read-back-fraction is 2; expected 0 to 1",
		"--model-file model --nodes 1":              "requires --endpoints",
		"--partition 2":                             "expected I/N",
		"--partition 2/2":                           "0 <= i < n",
		"--partition 0/2 --nodes 1":                 "require --endpoints",
		"--burst-start 1s":                          "require --burst-factor",
		"--burst-factor 3 --burst-length 1h":        "--burst-length is 1h",
		"--purge-fraction 8":                        "--purge-fraction is 8; expected 0 to 1",
		"--purge-start 1s":                          "--purge-fraction is 0",
		"--purge-method client":                     "require --purge-fraction",
		"--matrix --duration 1s":                    "--matrix is true",
		"--matrix --matrix-cell-duration 0s":        "expected above 0",
		"--pages-duration 1s --recall-queries 0":    "--pages-duration is 1s",
		"--kill n1@1s":                              "require --nodes",
		"--dimensions 8":                            "require --nodes",
		"--nodes 1 --kill n1":                       "expected NODE@TIME",
		"--nodes 1 --kill n1@2h":                    "--duration (1m0s)",
		"--nodes 1 --kill n9@1s":                    `names node "n9"`,
		"--pause n1@1s":                             "require --nodes",
		"--nodes 1 --pause n9@1s":                   `--pause names node "n9"`,
		"--nodes 1 --isolate n1@2h":                 "--isolate is n1@2h",
		"--nodes -1":                                "--nodes is -1",
		"--nodes 1 --cpus-per-node 100000":          "--cpus-per-node",
		"--nodes 1 --data-dir " + occupiedDirectory: "expected an empty directory",
		"--output " + occupiedDirectory:             "--output",
	} {
		result := runCommand("", strings.Fields("bench "+flags)...)
		require.NotZero(t, result.status, flags)
		require.Empty(t, result.stdout, flags)
		require.Contains(t, result.stderr, expected, flags)
	}
	require.Empty(t, requests)
}
