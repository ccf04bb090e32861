package operations

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
)

func dialGRPC(t *testing.T, node *localcluster.Node) lagboundv1.LagboundClient {
	channel, err := grpc.NewClient(node.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = channel.Close() })
	return lagboundv1.NewLagboundClient(channel)
}

// httpSocket sends HTTP requests without waiting for their responses.
type httpSocket struct {
	t      *testing.T
	socket net.Conn
	reader *bufio.Reader
}

func dialHTTP(t *testing.T, node *localcluster.Node) httpSocket {
	socket, err := net.Dial("tcp", node.HTTPAddress)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return httpSocket{t, socket, bufio.NewReader(socket)}
}

func (s httpSocket) sendRequest(method, path, idempotencyKey, body string) {
	_, err := fmt.Fprintf(s.socket, "%s %s HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: %s\r\nContent-Length: %d\r\n\r\n%s",
		method, path, idempotencyKey, len(body), body)
	require.NoError(s.t, err)
}

func (s httpSocket) sendPut(id string) { s.sendRequest(http.MethodPut, "/v1/records/"+id, id, "{}") }

// readStatus returns 0 if the connection has failed.
func (s httpSocket) readStatus() int {
	require.NoError(s.t, s.socket.SetReadDeadline(time.Now().Add(clustertest.WaitTimeout)))
	response, err := http.ReadResponse(s.reader, nil)
	if err != nil {
		return 0
	}
	require.NoError(s.t, response.Body.Close())
	return response.StatusCode
}

func pauseAndWait(t *testing.T, node *localcluster.Node) {
	require.NoError(t, node.Signal(syscall.SIGSTOP))
	var status syscall.WaitStatus
	_, err := syscall.Wait4(node.GetPID(), &status, syscall.WUNTRACED, nil)
	require.True(t, status.Stopped(), err)
}

// To the cluster, a new idempotency key is the same as one that it has forgotten.
func TestWritesThatWaitedInTheSocketsOfAPausedNodeAreNotApplied(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	node := c.nodes[0]
	c.putRecords("before", 1)
	established := dialHTTP(t, node)
	established.sendPut("first")
	require.Equal(t, http.StatusOK, established.readStatus())
	service := dialGRPC(t, node)
	putOverGRPC := func(id string) error {
		_, err := service.Put(t.Context(), &lagboundv1.PutRequest{Id: id, IdempotencyKey: id})
		return err
	}
	require.NoError(t, putOverGRPC("second"))

	pauseAndWait(t, node)
	queued, grpcResult := dialHTTP(t, node), make(chan error, 1)
	queued.sendPut("queued")
	established.sendPut("established")
	go func() { grpcResult <- putOverGRPC("grpc") }()
	time.Sleep(16 * time.Second)
	require.NoError(t, node.Signal(syscall.SIGCONT))

	assert.Equal(t, http.StatusServiceUnavailable, queued.readStatus())
	assert.Equal(t, http.StatusServiceUnavailable, established.readStatus())
	assert.Zero(t, established.readStatus(), "the connection is closed")
	require.Error(t, <-grpcResult)
	waitUntil(t, func(t *assert.CollectT) { require.NoError(t, putOverGRPC("after")) })
	for _, id := range []string{"queued", "established", "grpc"} {
		_, err := c.client.Get(newContext(t), &lagboundv1.GetRequest{Id: id})
		require.Equal(t, client.NotFound, client.GetCode(err), id)
	}
	waitUntil(t, func(collect *assert.CollectT) {
		fresh := dialHTTP(t, node)
		fresh.sendPut("queued")
		require.Equal(collect, http.StatusOK, fresh.readStatus())
	})
}
