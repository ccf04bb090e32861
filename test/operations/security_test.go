package operations

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/status"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
)

func TestCertsProtectsKeysAndNeverOverwrites(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "certs")
	output := requireSuccess(t, "certs", "--dir", directory, "n1=db1.example.com,192.0.2.1")
	for _, name := range []string{"ca.key", "n1.key", "tokens", "read.token", "write.token", "admin.token"} {
		info, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode(), name)
	}
	require.NotContains(t, output, readFile(t, filepath.Join(directory, "admin.token"))[:16])
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, "n1.crt"), filepath.Join(directory, "n1.key"))
	require.NoError(t, err)
	for _, host := range []string{"db1.example.com", "192.0.2.1", "localhost"} {
		require.NoError(t, pair.Leaf.VerifyHostname(host))
	}

	key := readFile(t, filepath.Join(directory, "n1.key"))
	requireFailure(t, "never overwritten", "certs", "--dir", directory, "n2", "n1")
	require.Equal(t, key, readFile(t, filepath.Join(directory, "n1.key")))
	require.NoFileExists(t, filepath.Join(directory, "n2.crt"))
	requireFailure(t, `name is "../n3"`, "certs", "--dir", directory, "../n3")
	requireFailure(t, "without a port", "certs", "--dir", directory, "n3=db3:7400")
	requireFailure(t, "after the CA expires", "certs", "--dir", directory, "--days", "9999", "n3")
}

func TestNodeRefusesIncompleteCredentials(t *testing.T) {
	t.Parallel()
	own, other := t.TempDir(), t.TempDir()
	requireSuccess(t, "certs", "--dir", own, "n1")
	requireSuccess(t, "certs", "--dir", other, "n1")
	node := []string{
		"node", "--name", "n1", "--data-dir", t.TempDir(), "--grpc-addr", "127.0.0.1:0", "--peer-addr", "127.0.0.1:0",
	}
	loopback, wildcard := []string{"--http-addr", "127.0.0.1:0"}, []string{"--http-addr", "0.0.0.0:0"}
	pair := []string{"--tls-cert", own + "/n1.crt", "--tls-key", own + "/n1.key"}
	for _, partial := range [][]string{
		nil, {"--tokens-file", own + "/tokens"}, append([]string{"--tls-ca", own + "/ca.crt"}, pair...),
	} {
		requireFailure(t, "other than loopback needs", slices.Concat(node, wildcard, partial)...)
	}
	requireFailure(t, "expected all three or none", slices.Concat(node, loopback, pair)...)
	requireFailure(t, "not a node certificate of this cluster",
		slices.Concat(node, loopback, pair, []string{"--tls-ca", other + "/ca.crt"})...)
}

func TestRolesApplyToEveryInterface(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, Secure: true})
	c.putRecords("a", 10)
	operations := []struct {
		command            []string
		method, path, body string
	}{
		{[]string{"get", "a0"}, "GET", "/v1/records/a0", ""},
		{[]string{"put", "b", "{}"}, "PUT", "/v1/records/b", "{}"},
		{[]string{"verify"}, "POST", "/v1/verify", ""},
	}
	node := c.nodes[0]
	connection := []string{"--endpoints", node.GRPCAddress, "--tls-ca", c.GetCredentialPath("ca.crt")}
	for requiredIndex, operation := range operations {
		requireFailure(t, "UNAUTHENTICATED", slices.Concat(operation.command, connection)...)
		code, _ := c.sendRequest(operation.method, node.GetURL(operation.path), "", operation.body)
		require.Equal(t, http.StatusUnauthorized, code)
		for roleIndex, role := range []string{"read", "write", "admin"} {
			arguments := slices.Concat(operation.command, connection, []string{"--token-file", c.GetCredentialPath(role + ".token")})
			code, body := c.sendRequest(operation.method, node.GetURL(operation.path), c.getToken(role), operation.body)
			if roleIndex >= requiredIndex {
				requireSuccess(t, arguments...)
				require.Equal(t, http.StatusOK, code, body)
			} else {
				requireFailure(t, "PERMISSION_DENIED", arguments...)
				require.Equal(t, http.StatusForbidden, code, body)
			}
		}
	}
	for path, expected := range map[string]int{"/readyz": 200, "/": 200, "/metrics": 401, "/debug/pprof/heap": 401} {
		code, _ := c.sendRequest("GET", node.GetURL(path), "", "")
		require.Equal(t, expected, code, path)
	}

	requireFailure(t,
		"expected one token", append([]string{"count", "--token-file", c.GetCredentialPath("tokens")}, connection...)...)
	t.Setenv("LAGBOUND_TOKEN", c.getToken("read"))
	require.Equal(t, "11\n", requireSuccess(t, append([]string{"count", "--consistency", "strong"}, connection...)...))
	requireFailure(t, "UNAVAILABLE", "count", "--endpoints", node.GRPCAddress)
	requireFailure(t, "unknown authority", "count", "--endpoints", node.GRPCAddress, "--tls")
	require.NotContains(t, readFile(t, node.LogPath), c.getToken("read"))
}

func TestClientCredentialsCannotActAsPeer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1, Secure: true})
	config := c.GetClientConfig()
	config.Endpoints, config.DisableRetries = []string{c.nodes[0].PeerAddress}, true
	_, err := clustertest.NewClient(t, config).Status(newContext(t), &lagboundv1.StatusRequest{})
	require.Equal(t, client.Unavailable, client.GetCode(err))

	config.TLS = config.TLS.Clone()
	config.TLS.NextProtos = []string{"h2"}
	connection, err := tls.Dial("tcp", c.nodes[0].PeerAddress, config.TLS)
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Read(make([]byte, 1))
	require.ErrorContains(t, err, "certificate required")

	// The client port has no peer service, even for an admin.
	err = c.dialGRPC().Invoke(c.addToken("admin"), "/lagbound.peer.v1.Data/GetReport", &lagboundv1.StatusRequest{},
		&lagboundv1.StatusResponse{})
	require.Contains(t, status.Convert(err).Message(), "unknown service")
}

func TestNodeOfAnotherClusterCannotJoin(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1, Secure: true})
	join := []string{"--name", "foreign", "--join", c.nodes[0].PeerAddress}

	// This node trusts the cluster's CA, so only the cluster can refuse the handshake.
	otherAuthority := newCluster(t, localcluster.Config{NodeCount: 1, Secure: true, Arguments: join})
	bundle := otherAuthority.GetCredentialPath("ca.crt")
	replaceFile(t, bundle, readFile(t, bundle)+readFile(t, c.GetCredentialPath("ca.crt")))
	plaintext := newCluster(t, localcluster.Config{NodeCount: 1, Arguments: join})
	require.NoError(t, otherAuthority.StartNodes())
	require.NoError(t, plaintext.StartNodes())

	// This node has a valid certificate, and the data of another cluster.
	otherIdentity := startCluster(t, localcluster.Config{NodeCount: 1})
	otherIdentity.putRecords("foreign", 3)
	require.NoError(t, otherIdentity.Stop(newContext(t)))
	otherIdentity.nodes[0].Arguments = slices.Concat(c.nodes[0].Arguments, join[2:])
	require.NoError(t, otherIdentity.StartNodes())

	waitForLog(t, otherAuthority.nodes[0], "a peer address did not answer")
	waitForLog(t, plaintext.nodes[0], "a peer address did not answer")
	waitForLog(t, otherIdentity.nodes[0], "(?s)shutting down.*msg=ready")
	status, err := c.client.Status(newContext(t), &lagboundv1.StatusRequest{})
	require.NoError(t, err)
	require.Len(t, status.GetNodes(), 1)
	require.Equal(t, c.nodes[0].GRPCAddress, status.GetNodes()[0].GetGrpcAddress())
	require.Zero(t, status.GetRecordCount())

	member, err := c.AddNode()
	require.NoError(t, err)
	require.NoError(t, member.Start())
	require.NoError(t, member.WaitUntilReady(newContext(t)))
}

func TestCredentialsRotateWithoutDowntime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3, Secure: true})
	stopLoad := startLoad(t, c.newClientWorkload())
	next := t.TempDir()
	requireSuccess(t, "certs", "--dir", next, "n1", "n2", "n3")
	node, oldToken := c.nodes[0], c.getToken("read")
	requireStatus := func(token string, expected int) {
		waitUntil(t, func(t *assert.CollectT) {
			code, body := c.sendRequest("GET", node.GetURL("/v1/status"), token, "")
			require.Equal(t, expected, code, body)
		})
	}
	const newToken = "0123456789abcdef-new"
	replaceFile(t, c.GetCredentialPath("tokens"), "admin "+c.getToken("admin")+"\nread "+newToken)
	requireStatus(newToken, http.StatusOK)
	requireStatus(oldToken, http.StatusUnauthorized)

	// A certificate without its key is not used.
	replaceFile(t, c.GetCredentialPath("n1.crt"), readFile(t, next+"/n1.crt"))
	waitUntil(t, func(t *assert.CollectT) {
		c.GetHTTPClient().CloseIdleConnections()
		code, body := c.sendRequest("GET", node.GetURL("/healthz"), "", "")
		require.Equal(t, http.StatusOK, code, body)
		require.Contains(t, readFile(t, node.LogPath), "the previous certificate stays in effect")
	})

	// The CA changes too, in the documented three steps.
	replaceFile(t, c.GetCredentialPath("ca.crt"), readFile(t, c.GetCredentialPath("ca.crt"))+readFile(t, next+"/ca.crt"))
	for _, name := range []string{"n1.key", "n2.crt", "n2.key", "n3.crt", "n3.key", "ca.crt"} {
		replaceFile(t, c.GetCredentialPath(name), readFile(t, filepath.Join(next, name)))
	}
	time.Sleep(time.Second)
	connection := []string{"--tls-ca", next + "/ca.crt", "--token-file", c.GetCredentialPath("admin.token"), "--endpoints"}
	for _, node := range c.nodes {
		requireSuccess(t, slices.Concat([]string{"count"}, connection, []string{node.GRPCAddress})...)
	}
	stopLoad()

	// The nodes that never restarted accept, and make, handshakes under the new CA.
	node.Kill()
	require.NoError(t, node.Start())
	waitForLog(t, node, "(?s)msg=started.*msg=started.*msg=ready")
	requireSuccess(t, slices.Concat([]string{"verify"}, connection, []string{node.GRPCAddress})...)
}

func TestBenchRunsOnSecureCluster(t *testing.T) {
	t.Parallel()
	c := newCluster(t, localcluster.Config{NodeCount: 1, Secure: true})
	require.NoError(t, c.StartNodes())
	connection := []string{
		"--endpoints", c.nodes[0].GRPCAddress, "--tls-ca", c.GetCredentialPath("ca.crt"),
		"--token-file", c.GetCredentialPath("admin.token"),
	}
	requireSuccess(t, append([]string{"init", "--replicas", "1"}, connection...)...)
	requireSuccess(t,
		append([]string{
			"bench", "--records", "500", "--duration", "0", "--recall-queries", "0", "--search-only-duration", "0",
		}, connection...)...)
	requireSuccess(t,
		append([]string{"bench", "--records", "500", "--matrix", "--matrix-cell-duration", "1ms"}, connection...)...)
}
