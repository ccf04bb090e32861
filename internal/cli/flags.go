package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

// clientFlags are the flags of every command that calls a cluster.
type clientFlags struct {
	Endpoints      []string      `group:"Connection" type:"addresses" default:"${endpoint}" placeholder:"HOST:PORT" help:"gRPC addresses of one or more nodes (default ${default})."`
	Timeout        time.Duration `group:"Connection" default:"${timeout}" help:"Limit on each request, retries included. 0 applies no limit to verify, init and decommission."`
	ConnectTimeout time.Duration `group:"Connection" default:"${connect_timeout}" help:"Limit on retries while no node has responded."`
	JSON           bool          `name:"json" help:"Print JSON, in the form of the HTTP API."`
	credentialFlags
}

// buildClientConfig returns a configuration with routing enabled.
func (f *clientFlags) buildClientConfig() (client.Config, error) {
	config := client.Config{Endpoints: f.Endpoints, Timeout: f.Timeout, ConnectTimeout: f.ConnectTimeout}
	err := f.addCredentials(&config)
	return config, err
}

func (f *clientFlags) connect() (*client.Client, error) {
	config, err := f.buildClientConfig()
	if err != nil {
		return nil, err
	}
	config.DisableRouting = true
	return client.New(config)
}

// callCluster makes one call, given as a method expression of client.Client.
func callCluster[Request, Response any](ctx context.Context, flags *clientFlags,
	method func(*client.Client, context.Context, Request) (Response, error), request Request,
) (response Response, err error) {
	connection, err := flags.connect()
	if err != nil {
		return response, err
	}
	defer connection.Close()
	if flags.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, flags.Timeout, fmt.Errorf("no response within --timeout %s", flags.Timeout))
		defer cancel()
	}
	return method(connection, ctx, request)
}

// metadataTimeout is how long a command that can run on a node's copy of the metadata waits for the metadata group.
const metadataTimeout = 10 * time.Second

// clusterStatus is a status, and whether its metadata is current.
type clusterStatus struct {
	*lagboundv1.StatusResponse
	// isConfirmed is false if the metadata is one node's copy, which may be out of date.
	isConfirmed bool
}

// fetchStatus returns a linearizable status, or else that of the node that reaches the most shards. Nodes that
// reach each other exchange their copies of the metadata, so that of an isolated node may be older.
func (f *clientFlags) fetchStatus(ctx context.Context, connection *client.Client) (clusterStatus, error) {
	refreshContext, cancel := context.WithTimeout(ctx, min(cmp.Or(f.Timeout, metadataTimeout), metadataTimeout))
	defer cancel()
	status, err := connection.Status(refreshContext, &lagboundv1.StatusRequest{Linearizable: true})
	if client.GetCode(err) != client.Unavailable || ctx.Err() != nil {
		return clusterStatus{StatusResponse: status, isConfirmed: true}, err
	}
	status, err = connection.Status(ctx, &lagboundv1.StatusRequest{})
	if len(status.GetMissingShards()) > 0 {
		for _, other := range f.fetchEndpointStatuses(ctx, connection.GetClusterID()) {
			if other != nil && len(other.GetMissingShards()) < len(status.GetMissingShards()) {
				status = other
			}
		}
	}
	return clusterStatus{StatusResponse: status}, err
}

// fetchEndpointStatuses returns each endpoint's own status, or nil for one that fails or is not in clusterID.
func (f *clientFlags) fetchEndpointStatuses(ctx context.Context, clusterID string) []*lagboundv1.StatusResponse {
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	statuses := make([]*lagboundv1.StatusResponse, len(f.Endpoints))
	concurrent.RunParallel(len(statuses), func(i int) {
		endpointFlags := *f
		endpointFlags.Endpoints = f.Endpoints[i : i+1]
		connection, err := endpointFlags.connect()
		if err != nil {
			return
		}
		defer connection.Close()
		status, err := connection.Status(ctx, &lagboundv1.StatusRequest{})
		if err == nil && connection.GetClusterID() == clusterID {
			statuses[i] = status
		}
	})
	return statuses
}

// printResponse prints response with --json, and otherwise text.
func (f *clientFlags) printResponse(streams *streams, response proto.Message, text string) error {
	if f.JSON {
		return jsonapi.WriteResponse(streams.stdout, response)
	}
	_, err := fmt.Fprint(streams.stdout, text)
	return err
}

// printSummary prints summary with --json, and otherwise text.
func (f *clientFlags) printSummary(output io.Writer, summary any, text string) error {
	if f.JSON {
		return json.NewEncoder(output).Encode(summary)
	}
	_, err := fmt.Fprintln(output, text)
	return err
}

func checkConcurrency(concurrency int) error {
	const maxConcurrency = 64
	if concurrency < 1 || concurrency > maxConcurrency {
		return newInvalidArgument("--concurrency is %d, expected 1 to %d", concurrency, maxConcurrency)
	}
	return nil
}

// byteSize is a flag value such as 512MiB, 6.4GB or a plain number of bytes.
type byteSize int64

func (s *byteSize) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	if err != nil || size == 0 || size > math.MaxInt64 {
		return fmt.Errorf("size is %q, expected a positive size such as 512MiB or 8GB", text)
	}
	*s = byteSize(size)
	return nil
}

// overrideWith sets *target to value, unless value is zero: a flag that is given
// takes precedence over the JSON body. A boolean flag is a pointer, and uses getOrDefault.
func overrideWith[T comparable](target *T, value T) {
	var zero T
	if value != zero {
		*target = value
	}
}

// getOrDefault returns the value of an optional flag.
func getOrDefault[T any](flag *T, fallback T) T {
	if flag == nil {
		return fallback
	}
	return *flag
}
