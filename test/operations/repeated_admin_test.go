package operations

import (
	"context"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestLateAttemptsOfAdministrativeRequestsUndoNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	sendRequest := func(method, path, key, body string) {
		waitUntil(t, func(collect *assert.CollectT) {
			socket := dialHTTP(t, c.nodes[0])
			socket.sendRequest(method, path, key, body)
			require.Equal(collect, http.StatusOK, socket.readStatus(), "%s %s", method, path)
		})
	}
	getStatus := func() *lagboundv1.StatusResponse {
		status, err := c.client.Status(newContext(t), &lagboundv1.StatusRequest{})
		require.NoError(t, err)
		return status
	}

	const schedule = `{"field":"expires_at","daily_at":"03:30"}`
	sendRequest(http.MethodDelete, "/v1/expiry", "clear-nothing", "")
	sendRequest(http.MethodPut, "/v1/expiry", "set", schedule)
	sendRequest(http.MethodDelete, "/v1/expiry", "clear-nothing", "")
	require.NotNil(t, getStatus().GetExpiry())
	sendRequest(http.MethodDelete, "/v1/expiry", "clear", "")
	_, err := dialGRPC(t, c.nodes[0]).SetExpiry(
		metadata.AppendToOutgoingContext(newContext(t), lagboundv1.IdempotencyKeyHeader, "set"),
		&lagboundv1.SetExpiryRequest{Field: "expires_at", DailyAt: "03:30"})
	require.NoError(t, err)
	require.Nil(t, getStatus().GetExpiry())

	hasIndex := func() bool {
		for _, index := range getStatus().GetIndexes() {
			if index.GetField() == "seller" {
				return index.GetState() != lagboundv1.IndexState_INDEX_STATE_DROPPED
			}
		}
		return false
	}
	sendRequest(http.MethodDelete, "/v1/indexes/seller", "drop", "")
	sendRequest(http.MethodPut, "/v1/indexes/seller", "add", `{"type":"keyword"}`)
	sendRequest(http.MethodDelete, "/v1/indexes/seller", "drop", "")
	require.True(t, hasIndex())
	sendRequest(http.MethodDelete, "/v1/indexes/seller", "drop-again", "")
	sendRequest(http.MethodPut, "/v1/indexes/seller", "add", `{"type":"keyword"}`)
	require.False(t, hasIndex())
}

func TestAbandonedRequestWithoutAKeyUndoesNoLaterRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	const schedule = `{"field":"expires_at","daily_at":"03:30","allow_expired_majority":true}`
	sendRequest := func(node *localcluster.Node, method, body string) {
		waitUntil(t, func(collect *assert.CollectT) {
			socket := dialHTTP(t, node)
			socket.sendRequest(method, "/v1/expiry", "", body)
			require.Equal(collect, http.StatusOK, socket.readStatus())
		})
	}
	getExpiry := func() *lagboundv1.Expiry {
		status, err := c.client.Status(newContext(t), &lagboundv1.StatusRequest{Linearizable: true})
		require.NoError(t, err)
		return status.GetExpiry()
	}

	paused := c.nodes[0]
	pauseAndWait(t, paused)
	abandoned := dialHTTP(t, paused)
	abandoned.sendRequest(http.MethodPut, "/v1/expiry", "", schedule)
	sendRequest(c.nodes[1], http.MethodDelete, "")
	require.NoError(t, paused.Signal(syscall.SIGCONT))
	assert.Equal(t, http.StatusServiceUnavailable, abandoned.readStatus())
	require.Nil(t, getExpiry())

	sendRequest(paused, http.MethodPut, schedule)
	require.NotNil(t, getExpiry())
}

func TestAbandonedPurgeDoesNotStartAfterItsRepeat(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	const body = `{"filter":{"seller":"a","category":"b","price":{"lt":5}}}`
	createPurge := func(node *localcluster.Node) (response string) {
		waitUntil(t, func(collect *assert.CollectT) {
			var status int
			status, response = c.sendRequest(http.MethodPost, node.GetURL("/v1/purges"), "", body)
			require.Equal(collect, http.StatusOK, status, response)
		})
		return response
	}

	paused := c.nodes[0]
	pauseAndWait(t, paused)
	abandoned := dialHTTP(t, paused)
	abandoned.sendRequest(http.MethodPost, "/v1/purges", "", body)
	repeated := createPurge(c.nodes[1])
	require.NoError(t, paused.Signal(syscall.SIGCONT))
	require.Equal(t, http.StatusServiceUnavailable, abandoned.readStatus())
	require.NotEqual(t, repeated, createPurge(paused))
}

func TestAbandonedPurgeDoesNotStartAfterAPause(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	paused := c.nodes[0]
	pauseAndWait(t, paused)
	abandoned := dialHTTP(t, paused)
	abandoned.sendRequest(http.MethodPost, "/v1/purges", "", `{"filter":{"seller":"a"}}`)
	time.Sleep(time.Second) // The least duration of the pause.
	require.NoError(t, paused.Signal(syscall.SIGCONT))
	require.Equal(t, http.StatusServiceUnavailable, abandoned.readStatus())
	requireSuccess(t, "purge", "--filter", `{"seller":"a"}`, "--endpoints", paused.GRPCAddress)
}

func TestPurgeIsRetriedAtANodeThatStallsRepeatedly(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	node, ctx := c.nodes[0], newContext(t)
	channel, err := grpc.NewClient(node.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer channel.Close()
	stub := lagboundv1.NewLagboundClient(channel)
	createPurges := func() {
		waitUntil(t, func(collect *assert.CollectT) {
			_, err := stub.CreatePurge(ctx, &lagboundv1.CreatePurgeRequest{Filter: client.Filter{"seller": client.Equal("c")}})
			require.NoError(collect, err, "a gRPC call without a key")
		})
		_, err := c.client.CreatePurge(ctx, &lagboundv1.CreatePurgeRequest{Filter: client.Filter{"seller": client.Equal("a")}})
		require.NoError(t, err)
		waitUntil(t, func(collect *assert.CollectT) {
			status, response := c.sendRequest(http.MethodPost, node.GetURL("/v1/purges"), "", `{"filter":{"seller":"b"}}`)
			require.Equal(collect, http.StatusOK, status, response)
		})
	}
	createPurges() // This opens the connections.
	// A refusal must not end another call on the connection of stub.
	health, err := healthpb.NewHealthClient(channel).Watch(ctx, &healthpb.HealthCheckRequest{})
	require.NoError(t, err)
	watchErrors := make(chan error, 1)
	go func() {
		for {
			if _, err := health.Recv(); err != nil {
				watchErrors <- err
				return
			}
		}
	}()
	stallNode := func() {
		assert.NoError(t, node.Signal(syscall.SIGSTOP))
		time.Sleep(600 * time.Millisecond)
		assert.NoError(t, node.Signal(syscall.SIGCONT))
	}
	stallNode()
	stallContext, cancel := context.WithCancel(ctx)
	var stalls sync.WaitGroup
	stalls.Go(func() {
		for concurrent.Sleep(stallContext, time.Second) {
			stallNode()
		}
	})
	defer stalls.Wait()
	defer cancel()
	createPurges()
	require.Empty(t, watchErrors)
}
