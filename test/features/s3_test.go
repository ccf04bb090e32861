package features_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/ports"
	"github.com/lagbound/lagbound/internal/cli/backup"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
	"github.com/lagbound/lagbound/test/testtier"
)

const s3Identities = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
	"credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]}]}`

// startSeaweedFS returns the URL of an S3 service on loopback that has the bucket "backups".
func startSeaweedFS(t *testing.T) string {
	binary, err := exec.LookPath("weed")
	if err != nil {
		testtier.SkipOutsideCI(t,
			"weed (SeaweedFS) is not on PATH; `micromamba create -p DIR -c conda-forge seaweedfs` installs it in DIR/bin")
	}
	directory := t.TempDir()
	identitiesPath := filepath.Join(directory, "identities.json")
	require.NoError(t, os.WriteFile(identitiesPath, []byte(s3Identities), 0o600))
	arguments := []string{
		"server", "-dir=" + directory,
		"-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=50",
		"-s3", "-s3.config=" + identitiesPath, "-s3.ip.bind=127.0.0.1", "-s3.port.iceberg=0",
	}
	portsByFlag := map[string]string{}
	for _, server := range []string{"master", "volume", "filer", "s3"} {
		addresses, reservation, err := ports.AllocateAddresses(0, 0)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, reservation.Close()) })
		for i, flag := range []string{server + ".port", server + ".port.grpc"} {
			_, portsByFlag[flag], _ = strings.Cut(addresses[i], ":")
			arguments = append(arguments, fmt.Sprintf("-%s=%s", flag, portsByFlag[flag]))
		}
	}
	server := exec.CommandContext(t.Context(), binary, arguments...)
	server.Dir = directory
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the test's context kills it.

	endpoint := fmt.Sprint("http://127.0.0.1:", portsByFlag["s3.port"])
	// PUT on the path of a bucket creates it.
	root, err := backup.OpenStorage("s3://backups", backup.S3Config{
		Endpoint: endpoint, Region: "us-east-1", AccessKeyID: "test-key", SecretAccessKey: "test-secret",
	})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	for err := root.WriteObject(ctx, "", nil); err != nil; err = root.WriteObject(ctx, "", nil) {
		require.NoError(t, ctx.Err(), "create the bucket: %v", err)
		time.Sleep(clustertest.PollInterval)
	}
	return endpoint
}

func TestBackupAndRestoreThroughS3(t *testing.T) {
	t.Parallel()
	endpoint := startSeaweedFS(t)
	// The credentials are environment variables, so each command is a process.
	runWithSecret := func(c *testCluster, secret, command string) (string, error) {
		arguments := append(strings.Fields(c.addFlags(command)), "--s3-endpoint", endpoint, "s3://backups/nightly/2027 01+é")
		process := exec.CommandContext(t.Context(), os.Args[0], arguments...)
		process.Env = []string{"AWS_ACCESS_KEY_ID=test-key", "AWS_SECRET_ACCESS_KEY=" + secret}
		output, err := process.CombinedOutput()
		return string(output), err
	}
	const count = 2000
	source, target := startCluster(t, localcluster.Config{NodeCount: 1}, 3), startNodes(t, localcluster.Config{NodeCount: 1})
	source.putListings(count)
	for _, step := range []struct {
		cluster                         *testCluster
		secret, command, expectedOutput string
		isSuccess                       bool
	}{
		{source, "", "backup", "needs the environment variables", false},
		{source, "wrong", "backup", "SignatureDoesNotMatch", false},
		{target, "test-secret", "restore --replicas 1", "holds no complete backup", false},
		{source, "test-secret", "backup", "Records: 2000.", true},
		{source, "test-secret", "backup", "holds a backup already", false},
		{target, "test-secret", "restore --replicas 1", "Restored the backup.", true},
	} {
		output, err := runWithSecret(step.cluster, step.secret, step.command)
		require.Contains(t, output, step.expectedOutput)
		require.Equal(t, step.isSuccess, err == nil, output)
	}
	requireEqualRecords(t, source.readListings(count), target.readListings(count))
	target.requireConsistent()
}
