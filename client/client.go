// Package client is the Go client of a Lagbound cluster.
//
// A Client has one method per RPC of the lagbound.v1 service. It sends writes to
// shard leaders, spreads reads over the nodes, avoids endpoints that do not
// respond, and retries whatever is safe to retry. Every error that a call
// returns is an *Error.
package client

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

const (
	// DefaultEndpoint is the gRPC address of the first node of `lagbound dev`.
	DefaultEndpoint = "127.0.0.1:7401"
	// DefaultTimeout is the default of Config.Timeout.
	DefaultTimeout = 30 * time.Second
	// DefaultRetryBudget is the default of Config.RetryBudget.
	DefaultRetryBudget = 256
	// MaxWriteTimeout limits every write, whatever its context's deadline, so that no retry outlives its key.
	MaxWriteTimeout = lagboundv1.MaxWriteTimeout
)

// ErrUnencryptedToken is returned by New if Config.Token would leave this machine without TLS.
var ErrUnencryptedToken = errors.New("the token would be sent without TLS")

// Config configures a Client. Only Endpoints is required.
type Config struct {
	// Endpoints lists the gRPC addresses of one or more nodes, as host:port.
	Endpoints []string
	// Token is sent as a bearer token with every call. Without TLS it is sent
	// only to loopback addresses, unless Insecure is set.
	Token string
	// Insecure allows sending Token without TLS to any address.
	Insecure bool
	// TLS secures the connections. Nil selects plaintext.
	TLS *tls.Config
	// Timeout limits a call, retries included, whose context has no deadline. For
	// Verify, Init, Decommission, Recover and Fork, which take as long as their work does, it
	// limits only the retries after the first failure. 0 selects DefaultTimeout.
	Timeout time.Duration
	// ConnectTimeout ends a call's retries early if no node has ever responded to
	// this client. 0 applies no separate limit.
	ConnectTimeout time.Duration
	// RetryBudget keeps retries from sustaining an overload. While the client has more calls
	// in progress, a call that has been Overloaded for 1 s fails instead of retrying until its
	// timeout. Elastic writes, a Batcher's writes and long-running calls, such as those of a
	// backup or restore, neither count nor fail. 0 selects DefaultRetryBudget.
	RetryBudget int
	// DisableRetries sends each request once, without retries or hedging. Load
	// generators and history checkers use it to observe every failure. A write that a
	// node refuses only to report its clock has no effect, and is still sent again.
	DisableRetries bool
	// HedgeReads keeps the hedging of reads on despite DisableRetries.
	HedgeReads bool
	// DisableRouting sends requests only to Endpoints, never directly to other
	// nodes. Use it when the nodes are behind a proxy. A Batcher, or a client that
	// has made many calls, still calls GetRoutes for the ranges of the shards, and works if that fails.
	DisableRouting bool
	// DisableChangeMarks makes ReadChanges return the node's response without adding marks of unread parts.
	DisableChangeMarks bool
}

// Client is a connection to a cluster. It is safe for concurrent use, and a
// program needs only one. It stays with the first cluster that responds at one of
// Config.Endpoints, and treats a node of any other cluster as unavailable.
type Client struct {
	config Config
	pool   *endpointPool
	router *router
	pacers *readPacers
	// queryGate is for the index queries that need all shards.
	queryGate     *shardGate
	queryShedders queryShedders
	combiner      writeCombiner
	// uploadSlot serializes the retries of writes that a node timed out while they arrived. Concurrent
	// retries would share the link as before, and stay below the node's minimum rate.
	uploadSlot chan struct{}
	// callCount is the number of calls in progress that count toward Config.RetryBudget.
	callCount atomic.Int64

	backupEndpoints cursorEndpoints
}

// New returns a client. It connects on first use, so it succeeds while the
// cluster is down.
func New(config Config) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	config.RetryBudget = cmp.Or(config.RetryBudget, DefaultRetryBudget)
	pool, err := newEndpointPool(config)
	if err != nil {
		return nil, err
	}
	client := &Client{
		config: config, pool: pool, pacers: newReadPacers(), queryGate: newShardGate(),
		uploadSlot: make(chan struct{}, 1),
	}
	client.router = &router{client: client}
	client.combiner.Send = client.sendParts
	return client, nil
}

func (c *Config) validate() error {
	if len(c.Endpoints) == 0 {
		return errors.New("endpoints is empty, expected at least one host:port")
	}
	for _, address := range c.Endpoints {
		if _, port, err := net.SplitHostPort(address); err != nil || !isValidPort(port) {
			return fmt.Errorf("endpoint is %q, expected host:port, such as %s", address, DefaultEndpoint)
		}
	}
	if c.RetryBudget < 0 {
		return fmt.Errorf("RetryBudget is %d, expected 0 or more", c.RetryBudget)
	}
	if c.Timeout < 0 || c.ConnectTimeout < 0 {
		return fmt.Errorf("timeout is %s and connect timeout is %s, expected no negative duration", c.Timeout, c.ConnectTimeout)
	}
	return nil
}

// exposesToken reports whether a call to address would leave this machine with an unencrypted token.
func (c *Config) exposesToken(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return c.Token != "" && c.TLS == nil && host != "localhost" && !net.ParseIP(host).IsLoopback()
}

func isValidPort(port string) bool {
	number, err := net.LookupPort("tcp", port)
	return err == nil && number > 0
}

// Close releases the connections. Calls in progress fail.
func (c *Client) Close() error { return c.pool.close() }
