package bench

import (
	"context"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

// service is what the driver calls over gRPC or HTTP.
type service interface {
	Write(context.Context, *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error)
	Get(context.Context, *lagboundv1.GetRequest) (*lagboundv1.GetResponse, error)
	Query(context.Context, *lagboundv1.QueryRequest) (*lagboundv1.QueryResponse, error)
	Count(context.Context, *lagboundv1.CountRequest) (*lagboundv1.CountResponse, error)
	Search(context.Context, *lagboundv1.SearchRequest) (*lagboundv1.SearchResponse, error)
	Verify(context.Context, *lagboundv1.VerifyRequest) (*lagboundv1.VerifyResponse, error)
}

// target is the service that receives a request, and the type under which it is recorded.
type target struct {
	service
	requestType string
}

// newTarget returns a target that makes one attempt over gRPC.
func (c *clients) newTarget(requestType string) target { return target{c.measured, requestType} }

// clients holds the connections to the cluster.
type clients struct {
	// measured makes one attempt per call, so that the driver observes every refusal.
	measured *client.Client
	retrying *client.Client
	// byEndpoint has a client like measured for each endpoint, which uses no other node.
	byEndpoint []*client.Client
}

func openClients(config client.Config) (*clients, error) {
	c := &clients{}
	var err error
	if c.retrying, err = client.New(config); err != nil {
		return nil, err
	}
	config.DisableRetries = true
	if c.measured, err = client.New(config); err != nil {
		c.close()
		return nil, err
	}
	config.DisableRouting, config.HedgeReads = true, false
	for _, endpoint := range config.Endpoints {
		config.Endpoints = []string{endpoint}
		single, err := client.New(config)
		if err != nil {
			c.close()
			return nil, err
		}
		c.byEndpoint = append(c.byEndpoint, single)
	}
	return c, nil
}

func (c *clients) close() {
	for _, connection := range append(c.byEndpoint, c.measured, c.retrying) {
		if connection != nil {
			connection.Close()
		}
	}
}
