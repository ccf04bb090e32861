package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

// defaultReplicaCount is the cluster's default for --replicas.
const defaultReplicaCount = 3

// initFlags describe a new cluster. The cluster chooses the defaults.
type initFlags struct {
	Dimensions  *uint32        `group:"New cluster" placeholder:"N" help:"Length of the default embedding (default 64)."`
	Metric      *string        `group:"New cluster" enum:"cosine,l2,dot" placeholder:"NAME" help:"Distance: cosine (default), l2 or dot."`
	ElementType *string        `group:"New cluster" enum:"float32,float16" placeholder:"NAME" help:"How its values are stored: float32 (default), or float16 in half the space."`
	Schema      string         `group:"New cluster" placeholder:"FILE" help:"JSON file such as {\"fields\": {\"brand\": \"keyword\", \"sizes\": \"keyword_list\", \"price\": \"int64\"}} (default: seller, category, price, expires_at)."`
	Shards      *uint32        `group:"New cluster" placeholder:"N" help:"Number of shards (default: one per node)."`
	Replicas    *uint32        `group:"New cluster" placeholder:"N" help:"Replicas of each shard (default 3)."`
	LagBound    *time.Duration `group:"New cluster" placeholder:"DURATION" help:"How far indexes may lag behind writes (default 5s)."`
	ExpectNodes *uint32        `group:"New cluster" placeholder:"N" help:"Wait for this many nodes (default: the number of replicas; in dev, every node)."`
}

func (f *initFlags) buildRequest(streams *streams) (*lagboundv1.InitRequest, error) {
	request := &lagboundv1.InitRequest{Schema: &lagboundv1.Schema{}}
	if f.Schema != "" {
		data, err := streams.readInput("--schema", "@"+f.Schema)
		if err != nil {
			return nil, err
		}
		if request.Schema, err = jsonapi.DecodeSchema(data); err != nil {
			return nil, fmt.Errorf("--schema %s: %w", f.Schema, err)
		}
	}
	if f.Metric != nil {
		request.Schema.Metric = *f.Metric
	}
	if f.ElementType != nil {
		request.Schema.ElementType = *f.ElementType
	}
	if f.LagBound != nil {
		if *f.LagBound < time.Millisecond {
			return nil, newInvalidArgument("--lag-bound is %s, expected at least 1ms", *f.LagBound)
		}
		request.LagBoundMs = uint64(f.LagBound.Milliseconds())
	}
	return request, cmp.Or(
		overrideCount(&request.Schema.Dimensions, "--dimensions", f.Dimensions),
		overrideCount(&request.Shards, "--shards", f.Shards),
		overrideCount(&request.Replicas, "--replicas", f.Replicas),
		overrideCount(&request.ExpectNodes, "--expect-nodes", f.ExpectNodes),
	)
}

// buildLocalRequest is buildRequest for the nodeCount nodes that dev or bench starts.
func (f *initFlags) buildLocalRequest(streams *streams, nodeCount int) (*lagboundv1.InitRequest, error) {
	if nodeCount < 1 {
		return nil, newInvalidArgument("--nodes is %d, expected at least 1", nodeCount)
	}
	request, err := f.buildRequest(streams)
	if err != nil {
		return nil, err
	}
	request.Replicas = cmp.Or(request.Replicas, uint32(min(nodeCount, defaultReplicaCount)))
	if int(max(request.Replicas, request.ExpectNodes)) > nodeCount {
		return nil, newInvalidArgument("--nodes is %d, expected at least --replicas and --expect-nodes: %d",
			nodeCount, max(request.Replicas, request.ExpectNodes))
	}
	return request, nil
}

// overrideCount rejects an explicit 0, which the cluster would replace with its default.
func overrideCount(target *uint32, flagName string, value *uint32) error {
	if value == nil {
		return nil
	}
	if *value == 0 {
		return newInvalidArgument("%s is 0, expected at least 1", flagName)
	}
	*target = *value
	return nil
}

type initCommand struct {
	initFlags
	clientFlags
}

func (c *initCommand) Run(ctx context.Context, streams *streams) error {
	request, err := c.buildRequest(streams)
	if err != nil {
		return err
	}
	response, err := callCluster(ctx, &c.clientFlags, (*client.Client).Init, request)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w; check that %d nodes are running, and their --join",
			err, cmp.Or(request.ExpectNodes, request.Replicas, defaultReplicaCount))
	}
	if err != nil {
		return err
	}
	text := "Created the cluster. It accepts writes.\n"
	if !response.GetCreated() {
		text = "The cluster already exists.\n"
	}
	return c.printResponse(streams, response, text)
}
