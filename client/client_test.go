package client

import (
	"context"
	"crypto/tls"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/ports/porttest"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestNewRejectsInvalidEndpoints(t *testing.T) {
	for _, endpoints := range [][]string{nil, {""}, {"localhost"}, {"http://localhost:7401"}, {"localhost:99999"}} {
		_, err := New(Config{Endpoints: endpoints})
		require.ErrorContains(t, err, "host:port")
	}
}

func TestReadsRotateAndPermanentErrorsAreNotRetried(t *testing.T) {
	store := newFakeStore()
	first, second := (&fakeNode{store: store}).start(t), (&fakeNode{store: store}).start(t)
	client := newTestClient(t, Config{}, first.address, second.address)
	for range 10 {
		_, err := client.Get(t.Context(), &lagboundv1.GetRequest{Id: "a"})
		require.EqualError(t, err, `NOT_FOUND: id "a" is absent`)
	}
	require.Positive(t, first.callCount.Load())
	require.Positive(t, second.callCount.Load())
	require.Less(t, first.callCount.Load()+second.callCount.Load(), int64(20))
}

func TestCallsBypassPausedEndpoint(t *testing.T) {
	testtier.RequireIntegration(t)
	calls := map[string]func(*Client) error{
		"Put": func(client *Client) error {
			_, err := client.Put(t.Context(), &lagboundv1.PutRequest{Id: "a"})
			return err
		},
		"GetRoutes": func(client *Client) error {
			_, err := client.GetRoutes(t.Context(), &lagboundv1.GetRoutesRequest{})
			return err
		},
		"Verify": func(client *Client) error {
			_, err := client.Verify(t.Context(), &lagboundv1.VerifyRequest{})
			return err
		},
	}
	for name, callMethod := range calls {
		t.Run(name, func(t *testing.T) {
			node := (&fakeNode{store: newFakeStore()}).start(t)
			proxy := startProxy(t, node.address)
			client := newTestClient(t, Config{DisableRouting: true}, proxy.address, node.address)
			require.NoError(t, callMethod(client))
			proxy.isPaused.Store(true)
			for range 4 {
				require.NoError(t, callMethod(client))
			}
			require.True(t, client.pool.configured[0].isDown.Load())
		})
	}
}

func TestDownEndpointThatRespondsIsPreferredToASilentOne(t *testing.T) {
	store := newFakeStore()
	silentAddress := porttest.Listen(t).Addr().String()
	pool := newTestClient(t, Config{}, silentAddress, (&fakeNode{store: store}).start(t).address).pool
	silent, slow := pool.configured[0], pool.configured[1]
	silent.markDown()
	slow.markDown()
	remote := rpc[*lagboundv1.GetRequest, *lagboundv1.GetResponse]{
		method: lagboundv1.LagboundClient.Get, request: &lagboundv1.GetRequest{Id: "a"},
	}
	require.Equal(t, NotFound, remote.send(t.Context(), slow).failure.Code)
	for range pool.configured {
		require.Same(t, slow, pool.selectEndpoint(readCall, nil))
	}
	require.Same(t, slow, routeTable{{leader: slow}}.findLeader("a"))
	require.Nil(t, routeTable{{leader: silent}}.findLeader("a"))

	remote.method = func(
		lagboundv1.LagboundClient, context.Context, *lagboundv1.GetRequest, ...grpc.CallOption,
	) (*lagboundv1.GetResponse, error) {
		return nil, apierror.New(Unavailable, "injected failure")
	}
	remote.send(t.Context(), slow)
	require.False(t, slow.checkResponsive())
}

// If every endpoint stayed down while one shard is unavailable, no call would be hedged.
func TestDownEndpointIsRestoredWhileItAnswersUnavailable(t *testing.T) {
	target := newTestClient(t, Config{}, (&fakeNode{store: newFakeStore()}).start(t).address).pool.configured[0]
	remote := rpc[*lagboundv1.GetRequest, *lagboundv1.GetResponse]{
		method: func(
			lagboundv1.LagboundClient, context.Context, *lagboundv1.GetRequest, ...grpc.CallOption,
		) (*lagboundv1.GetResponse, error) {
			return nil, apierror.New(Unavailable, "injected failure")
		},
	}
	target.markDown()
	require.Eventually(t, func() bool {
		remote.send(t.Context(), target)
		return target.checkHealth()
	}, 10*quarantineDuration, 10*time.Millisecond)
}

func TestWaitBeforeHedgeEndsOnlyForSilentEndpoint(t *testing.T) {
	proxy := startProxy(t, (&fakeNode{store: newFakeStore()}).start(t).address)
	target := newTestClient(t, Config{}, proxy.address).pool.configured[0]
	// A response from the future stands for one in every interval, however loaded the machine is.
	target.lastResponse.Store(math.MaxInt64)
	proxy.isPaused.Store(true)
	start := time.Now()
	target.waitWhileResponsive(t.Context(), 4*readProbeDelay, readProbeDelay)
	require.GreaterOrEqual(t, time.Since(start), 4*readProbeDelay)

	target.lastResponse.Store(0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	target.waitWhileResponsive(ctx, time.Hour, readProbeDelay)
	require.NoError(t, ctx.Err())
}

func TestHedgeReadsBypassesPausedEndpointWithoutRetries(t *testing.T) {
	node := (&fakeNode{store: newFakeStore()}).start(t)
	proxy := startProxy(t, node.address)
	proxy.isPaused.Store(true)
	client := newTestClient(t, Config{DisableRetries: true, HedgeReads: true}, proxy.address, node.address)
	_, err := client.Get(t.Context(), &lagboundv1.GetRequest{Id: "a"})
	require.Equal(t, NotFound, GetCode(err))
}

func TestSlowVerifyOutlivesTimeout(t *testing.T) {
	testtier.RequireIntegration(t)
	node := (&fakeNode{store: newFakeStore(), onVerify: func(ctx context.Context) error {
		concurrent.Sleep(ctx, 2*initialSilenceTimeout)
		return ctx.Err()
	}}).start(t)
	client := newTestClient(t, Config{Timeout: time.Millisecond, DisableRetries: true}, node.address)
	_, err := client.Verify(t.Context(), &lagboundv1.VerifyRequest{})
	require.NoError(t, err)
}

func TestErrorCarriesRetryDelayAndRequestCarriesToken(t *testing.T) {
	node := (&fakeNode{store: newFakeStore(), onVerify: func(ctx context.Context) error {
		return apierror.NewOverloaded(120*time.Millisecond, "%s", metadata.ValueFromIncomingContext(ctx, "authorization"))
	}}).start(t)
	_, err := newTestClient(t, Config{DisableRetries: true, Token: "t1"}, node.address).Verify(t.Context(),
		&lagboundv1.VerifyRequest{})
	require.Equal(t, &Error{Code: Overloaded, Message: "[Bearer t1]", RetryAfter: 120 * time.Millisecond}, err)
}

// New opens no connection, so nothing is sent to these addresses.
func TestTokenLeavesMachineOnlyEncrypted(t *testing.T) {
	remote := []string{"127.0.0.1:7401", "db1.invalid:7401"}
	_, err := New(Config{Endpoints: remote, Token: "t1"})
	require.ErrorIs(t, err, ErrUnencryptedToken)
	require.ErrorContains(t, err, remote[1])
	newTestClient(t, Config{Token: "t1", TLS: &tls.Config{}}, remote...)
	newTestClient(t, Config{Token: "t1", Insecure: true}, remote...)
	_, err = newTestClient(t, Config{Token: "t1"}, "localhost:7401", "[::1]:7401").pool.dial(remote[1])
	require.ErrorIs(t, err, ErrUnencryptedToken, "the address of a route is checked too")
}

func TestUnreachableClusterEndsRetries(t *testing.T) {
	node := (&fakeNode{store: newFakeStore()}).start(t)
	node.server.Stop()
	_, err := newTestClient(t, Config{Timeout: time.Hour, ConnectTimeout: time.Millisecond}, node.address).Put(t.Context(),
		&lagboundv1.PutRequest{Id: "a"})
	require.Equal(t, Unavailable, GetCode(err))
	require.ErrorContains(t, err, node.address)

	_, err = newTestClient(t, Config{Timeout: 100 * time.Millisecond}, node.address).Get(t.Context(),
		&lagboundv1.GetRequest{Id: "a"})
	require.Equal(t, Unavailable, GetCode(err))
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestUnsendableRequestIsInvalid(t *testing.T) {
	client := newTestClient(t, Config{}, (&fakeNode{store: newFakeStore()}).start(t).address)
	for _, id := range []string{"\xff", strings.Repeat("a", record.MaxRequestBytes+1)} {
		_, err := client.Get(t.Context(), &lagboundv1.GetRequest{Id: id})
		require.Equal(t, InvalidArgument, GetCode(err), err)
	}
}
