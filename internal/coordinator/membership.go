package coordinator

import (
	"context"

	"github.com/lagbound/lagbound/internal/base/version"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

// Init creates the cluster.
func (c *Coordinator) Init(ctx context.Context, message *lagboundv1.InitRequest) (*lagboundv1.InitResponse, error) {
	created, err := c.cluster.Init(ctx, message)
	if err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	return &lagboundv1.InitResponse{Created: created}, nil
}

// Resume lets the nodes that wait for a confirmation continue without some absent nodes.
func (c *Coordinator) Resume(ctx context.Context, message *lagboundv1.ResumeRequest) (*lagboundv1.ResumeResponse, error) {
	if _, err := c.getTable(); err != nil {
		return nil, err
	}
	response, err := c.cluster.Resume(ctx, message)
	if err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	return response, nil
}

// Decommission returns once the named node holds no replica.
func (c *Coordinator) Decommission(
	ctx context.Context, message *lagboundv1.DecommissionRequest,
) (*lagboundv1.DecommissionResponse, error) {
	ctx, err := c.newAdminContext(ctx, "node/"+message.Name, message)
	if err != nil {
		return nil, err
	}
	if message.Name == "" {
		return nil, apierror.New(apierror.InvalidArgument, "name is empty, expected the name of a node")
	}
	if err := c.cluster.Decommission(ctx, message.Name); err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	return &lagboundv1.DecommissionResponse{}, nil
}

// FinalizeUpgrade raises the cluster version to that of this node.
func (c *Coordinator) FinalizeUpgrade(
	ctx context.Context, _ *lagboundv1.FinalizeUpgradeRequest,
) (*lagboundv1.FinalizeUpgradeResponse, error) {
	if _, err := c.getTable(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	if err := c.cluster.FinalizeUpgrade(ctx); err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	return &lagboundv1.FinalizeUpgradeResponse{ClusterVersion: version.Current.GetRelease()}, nil
}

// Fork makes the copies that wait at new peer addresses an independent cluster.
func (c *Coordinator) Fork(ctx context.Context, message *lagboundv1.ForkRequest) (*lagboundv1.ForkResponse, error) {
	if c.router.GetTable() == nil {
		return nil, apierror.New(apierror.Unavailable,
			"this node is not in an initialized cluster: start it on a copied data directory, and do not run `lagbound init`")
	}
	if err := c.cluster.Fork(ctx, message.Without); err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	return &lagboundv1.ForkResponse{}, nil
}

// Recover continues the shards that have lost their majority.
func (c *Coordinator) Recover(ctx context.Context, message *lagboundv1.RecoverRequest) (*lagboundv1.RecoverResponse, error) {
	if c.router.GetTable() == nil {
		return nil, apierror.New(apierror.Unavailable,
			"this node is not in an initialized cluster: send the request to a surviving node, and do not run `lagbound init`")
	}
	response, err := c.cluster.Recover(ctx, message)
	if err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	return response, nil
}
