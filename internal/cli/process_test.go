package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/testtier"
)

const processTimeout = time.Minute

// TestMain lets the test binary act as the lagbound binary.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	os.Exit(m.Run())
}

// devProcess is a running `lagbound dev`.
type devProcess struct {
	command                        *exec.Cmd
	outputPath, temporaryDirectory string
	pids                           []int
	httpAddresses                  []string
}

// startDev returns once the cluster is ready, with LAGBOUND_ENDPOINTS set to its nodes.
func startDev(t *testing.T, arguments ...string) *devProcess {
	dev := &devProcess{outputPath: filepath.Join(t.TempDir(), "output"), temporaryDirectory: t.TempDir()}
	output, err := os.Create(dev.outputPath)
	require.NoError(t, err)
	defer output.Close()
	dev.command = exec.Command(os.Args[0], append([]string{"dev", "--base-port", "0"}, arguments...)...)
	dev.command.Stdout, dev.command.Stderr = output, output
	dev.command.Env = append(os.Environ(), "TMPDIR="+dev.temporaryDirectory)
	require.NoError(t, dev.command.Start())
	t.Cleanup(func() {
		_ = dev.command.Process.Signal(syscall.SIGTERM)
		_ = dev.command.Wait()
	})
	var endpoints []string
	for _, row := range regexp.MustCompile(`(?m)^n\d+ +(\d+) +http://(\S+) +(\S+)`).FindAllStringSubmatch(
		dev.waitForOutput(t, "The cluster is ready."), -1) {
		pid, err := strconv.Atoi(row[1])
		require.NoError(t, err)
		dev.pids, dev.httpAddresses, endpoints = append(dev.pids, pid), append(dev.httpAddresses, row[2]), append(endpoints, row[3])
	}
	require.NotEmpty(t, endpoints)
	t.Setenv("LAGBOUND_ENDPOINTS", strings.Join(endpoints, ","))
	return dev
}

func (d *devProcess) waitForOutput(t *testing.T, expected string) string {
	for deadline := time.Now().Add(processTimeout); ; time.Sleep(20 * time.Millisecond) {
		output, err := os.ReadFile(d.outputPath)
		require.NoError(t, err)
		if strings.Contains(string(output), expected) {
			return string(output)
		}
		require.NotContains(t, string(output), "lagbound: ")
		require.True(t, time.Now().Before(deadline), "expected %q in:\n%s", expected, output)
	}
}

func (d *devProcess) stop(t *testing.T, signal os.Signal) {
	require.NoError(t, d.command.Process.Signal(signal))
	require.NoError(t, d.command.Wait(), d.waitForOutput(t, "Stopping"))
	for _, pid := range d.pids {
		require.ErrorIs(t, syscall.Kill(pid, 0), syscall.ESRCH)
	}
}

// requireSuccess runs a command line whose arguments contain no spaces, and returns its output.
func requireSuccess(t *testing.T, commandLine string) string {
	result := runCommand("", strings.Fields(commandLine)...)
	require.Zero(t, result.status, "%s: %s", commandLine, result.stderr)
	return result.stdout
}

func TestDevSampleServesCommandsAndSurvivesNodeLoss(t *testing.T) {
	testtier.RequireIntegration(t)
	dev := startDev(t, "--sample")
	example := regexp.MustCompile(`curl -s -X POST (\S+) .* -d '(.*)'`).FindStringSubmatch(dev.waitForOutput(t, "curl"))
	response, err := http.Post(example[1], "application/json", strings.NewReader(example[2]))
	require.NoError(t, err)
	defer response.Body.Close()
	var found struct {
		Records []struct{ Fields struct{ Category string } }
	}
	require.NoError(t, json.NewDecoder(response.Body).Decode(&found))
	require.Len(t, found.Records, 5)
	require.Equal(t, "jackets", found.Records[4].Fields.Category)
	checkFirstReadmeExample(t, strings.TrimSuffix(example[1], "/v1/search"))
	checkTextCommands(t)

	require.Contains(t, requireSuccess(t, `search --like-id m1 -k 1`), "shoes")
	require.Contains(t, requireSuccess(t, `query --order-by price --limit 2`), "Next page: --cursor")
	require.Contains(t, requireSuccess(t, `purge --filter {"category":"bikes"} --dry-run`), "Matching records: 625.")
	require.Contains(t, requireSuccess(t, `purge --filter {"category":"bikes"} --wait --json`),
		`{"state":"done","deleted_count":625,"filter":{"category":"bikes"},"created_at":"2`)
	require.Equal(t, "4375\n", requireSuccess(t, `count --consistency strong`))
	require.Regexp(t, `Consistent +true`, requireSuccess(t, `verify`))

	require.NoError(t, syscall.Kill(dev.pids[0], syscall.SIGKILL))
	dev.waitForOutput(t, "Node n1 exited")
	requireSuccess(t, `patch m1 -f price=1`)
	require.Regexp(t, `price +1\n`, requireSuccess(t, `get m1`))
	require.Regexp(t, `n1 +down`, requireSuccess(t, `status`))

	dev.stop(t, os.Interrupt)
	entries, err := os.ReadDir(dev.temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

// checkFirstReadmeExample sends the README's first requests to the node of dev --sample at baseURL.
func checkFirstReadmeExample(t *testing.T, baseURL string) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	pattern := regexp.MustCompile(`(?m)^curl -s (?:-X (\w+) )?localhost:7400(\S+)(?: -d '(.*)')?$`)
	expectedParts := []string{`"applied":true`, `{"records":[{"id":"m0",`, `"found":true`, `{"records":[],`}
	commands := pattern.FindAllStringSubmatch(string(readme), len(expectedParts))
	require.Len(t, commands, len(expectedParts))
	for i, command := range commands {
		request, err := http.NewRequest(cmp.Or(command[1], "POST"), baseURL+command[2], strings.NewReader(command[3]))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Contains(t, string(body), expectedParts[i], command[0])
	}
}

// checkTextCommands needs the cluster of dev --sample.
func checkTextCommands(t *testing.T) {
	page := requireSuccess(t,
		`search --text parkka -k 1 --count --values category --with-fields title --no-with-payload --profile`)
	require.Regexp(t,
		`(?s)^ID +SCORE +VERSION +title\n.* down parka.*Matches: \d+.*category +jackets.*text postings.*Next page`, page)
	require.Equal(t, "No records match.\n", requireSuccess(t, `search --text parkka --no-typos`))
	require.Contains(t, requireSuccess(t, `search --text turnt --prefix --like-id m1 --max-distance 0`), "turntable")
	require.Regexp(t, `^ID +SCORE +DISTANCE .*\nm7 `,
		requireSuccess(t, `search --like-id m1 -k 1 --boosts [{"filter":{"$id":"m7"},"weight":100}]`))
	require.Equal(t, "bookcase\n", requireSuccess(t, `suggest Bookc`))
	requireSuccess(t, `text set --synonyms bicycle,bike`)
	require.Equal(t, "625\n", requireSuccess(t, `count --filter {"$text":"bicycle"} --timeout-ms 60000 --sample-size 1000`))
	require.Contains(t, requireSuccess(t, `facets --filter {"category":"bags"} --values category --exclude-own-filter`), "shoes")
	requireSuccess(t, `index add title text --weight 2 --mean-length 7.5`)
	require.Contains(t, requireSuccess(t, `status --json`), `"weight":2,"mean_length":7.5`)
}

func TestNodeIgnoresSIGHUP(t *testing.T) {
	dev := startDev(t, "--nodes", "1")
	require.NoError(t, syscall.Kill(dev.pids[0], syscall.SIGHUP))
	requireSuccess(t, `put a -f price=1`)
	require.Equal(t, "1\n", requireSuccess(t, `count --consistency strong`))
}

func TestDevKeepsDataDirectoryAndNodesEndWithIt(t *testing.T) {
	directory := t.TempDir()
	dev := startDev(t, "--nodes", "1", "--data-dir", directory, "--dimensions", "2")
	require.Equal(t, "0\n", requireSuccess(t, `count`))
	requireSuccess(t, `put a --embedding 0.5,-1`)
	dev.stop(t, syscall.SIGTERM)

	dev = startDev(t, "--nodes", "1", "--data-dir", directory)
	require.Contains(t, requireSuccess(t, `get a --json`), `"embedding":[0.5,-1]`)
	require.NoError(t, dev.command.Process.Kill())
	require.Eventually(t, func() bool {
		connection, err := net.Dial("tcp", dev.httpAddresses[0])
		if err == nil {
			_ = connection.Close()
		}
		return err != nil
	}, processTimeout, 20*time.Millisecond)
}

func TestDevReportsBusyPort(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	port := strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
	result := runCommand("", "dev", "--base-port", port)
	require.Equal(t, exitFailure, result.status)
	require.Contains(t, result.stderr, "port "+port+" is not available")
}

func TestInitCreatesClusterOnce(t *testing.T) {
	cluster, err := localcluster.Start(localcluster.Config{Binary: os.Args[0], Directory: t.TempDir(), NodeCount: 3})
	require.NoError(t, err)
	defer cluster.Kill()
	t.Setenv("LAGBOUND_ENDPOINTS", strings.Join(cluster.GetEndpoints(), ","))
	require.JSONEq(t, `{"created":true}`, requireSuccess(t, `init --json`))
	require.JSONEq(t, `{"created":false}`, requireSuccess(t, `init --json`))

	requireSuccess(t, `put a -f seller=s1 --if-version 0`)
	require.Contains(t, runCommand("", "put", "a", "{}", "--if-version", "0").stderr, "VERSION_CONFLICT")
	require.Contains(t, requireSuccess(t, `delete a`), "Deleted a")
	require.Contains(t, requireSuccess(t, `delete a`), "already absent")
	require.Contains(t, runCommand("", "get", "a").stderr, "NOT_FOUND")
	require.NoError(t, cluster.Stop(t.Context()))
}

func TestRestartedDevComparesOnlyAnExplicitReplicaCount(t *testing.T) {
	directory := t.TempDir()
	startDev(t, "--data-dir", directory, "--nodes", "1", "--dimensions", "2").stop(t, syscall.SIGTERM)
	dev := startDev(t, "--data-dir", directory, "--nodes", "2", "--dimensions", "2")
	const expectedMessage = "replicas is 2, but the cluster exists already with 1"
	require.Contains(t, runCommand("", "init", "--dimensions", "2", "--replicas", "2").stderr, expectedMessage)
	dev.stop(t, syscall.SIGTERM)
	result := runCommand("", "dev", "--base-port", "0", "--data-dir", directory,
		"--nodes", "2", "--dimensions", "2", "--replicas", "2")
	require.Equal(t, exitFailure, result.status)
	require.Contains(t, result.stderr, expectedMessage)
}

func TestRestoreComparesOnlyAnExplicitLagBound(t *testing.T) {
	directory := t.TempDir()
	source := startDev(t, "--nodes", "1")
	requireSuccess(t, "put a {}")
	requireSuccess(t, "backup "+directory)
	source.stop(t, syscall.SIGTERM)

	startDev(t, "--nodes", "1", "--lag-bound", "7s")
	require.Contains(t, runCommand("", "restore", directory, "--lag-bound", "5s").stderr,
		"lag_bound_ms is 5000, but the cluster exists already with 7000")
	require.Contains(t, requireSuccess(t, "restore "+directory), "Restored the backup.")
}

func TestDevRefusesAMinorityOfTheStoredNodes(t *testing.T) {
	testtier.RequireIntegration(t)
	directory := t.TempDir()
	startDev(t, "--data-dir", directory).stop(t, syscall.SIGTERM)
	result := runCommand("", "dev", "--base-port", "0", "--nodes", "1", "--data-dir", directory)
	require.Equal(t, exitFailure, result.status)
	require.Contains(t, result.stderr, "expected --nodes 3")
	startDev(t, "--data-dir", directory, "--nodes", "2")
}

func TestDevRefusesToOmitTheMajorityOfAShard(t *testing.T) {
	directory := t.TempDir()
	startDev(t, "--data-dir", directory, "--replicas", "1").stop(t, syscall.SIGTERM)
	require.ErrorContains(t, (&devCommand{Nodes: 2, DataDir: directory}).checkStoredNodes(), "expected --nodes 3")
}

func TestDevAcceptsFewerNodesAfterAFailedInitialization(t *testing.T) {
	directory := t.TempDir()
	result := runCommand("", "dev", "--base-port", "0", "--dimensions", "999999", "--data-dir", directory)
	require.Contains(t, result.stderr, "dimensions is 999999")
	result = runCommand("", "dev", "--base-port", "0", "--nodes", "2", "--expect-nodes", "1", "--data-dir", directory)
	require.Contains(t, result.stderr, "expect_nodes is 1")
	startDev(t, "--data-dir", directory, "--nodes", "1")
	require.Equal(t, "0\n", requireSuccess(t, "count"))
}

func TestExportRefusesAPartlyRestoredCluster(t *testing.T) {
	dev := startDev(t, "--nodes", "1")
	body := strings.NewReader(`{"backup_id": "b1", "schema": {"dimensions": 64, "metric": "cosine"}}`)
	response, err := http.Post("http://"+dev.httpAddresses[0]+"/v1/restore/begin", "application/json", body)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)

	result := runCommand("", "export")
	require.Equal(t, exitFailure, result.status)
	require.Contains(t, result.stderr, "backup b1 is being restored")
	require.Contains(t, requireSuccess(t, "status"), "backup b1 is being restored")
	require.Contains(t, requireSuccess(t, "status --json"), `"restoring_backup_id":"b1"`)
}
