package auth

import (
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

// Cluster describes to clients the cluster that a node serves.
type Cluster struct {
	// ID is a value of lagboundv1.ClusterHeader, or "" outside a cluster.
	ID string
	// PredecessorIDs are the values from before each recovery.
	PredecessorIDs []string
	// DetachedError is not nil if the node waits at an unrecorded peer address.
	DetachedError error
	// HasIdempotentJobs is the condition of lagboundv1.IdempotentJobsHeader.
	HasIdempotentJobs bool
}

// CheckRequest refuses a request whose lagboundv1.ClusterHeader, expectedID, names another cluster.
// rpcName is "" for a resource that is no RPC, such as /readyz.
func (c Cluster) CheckRequest(rpcName, expectedID string) error {
	switch {
	case c.DetachedError != nil && (expectedID != "" || !slices.Contains([]string{"", "Status", "Fork"}, rpcName)):
		return c.DetachedError
	case expectedID == "" || expectedID == c.ID || slices.Contains(c.PredecessorIDs, expectedID):
		return nil
	case c.ID == "":
		return apierror.New(apierror.Unavailable,
			"the request is for cluster %.100q, and the node is not in an initialized cluster", expectedID,
		).WithReason(lagboundv1.ErrorReason_ERROR_REASON_OTHER_CLUSTER)
	}
	return apierror.New(apierror.Unavailable,
		"the request is for cluster %.100q, and the node is in cluster %q; to change clusters, create a new client",
		expectedID, c.ID,
	).WithReason(lagboundv1.ErrorReason_ERROR_REASON_OTHER_CLUSTER)
}

// SetHeaders calls set for each header of the response to a request with expectedID. A predecessor's ID is
// repeated, because a client that ignores lagboundv1.SuccessorHeader discards a response with any other.
func (c Cluster) SetHeaders(rpcName, expectedID string, set func(name, value string)) {
	switch {
	case slices.Contains(c.PredecessorIDs, expectedID):
		set(lagboundv1.ClusterHeader, expectedID)
		set(lagboundv1.SuccessorHeader, c.ID)
	case c.ID != "":
		set(lagboundv1.ClusterHeader, c.ID)
	}
	if rpcName == "Write" && c.ID != "" && c.CheckRequest(rpcName, expectedID) == nil {
		set(lagboundv1.PackedEmbeddingsHeader, "true")
	}
	if rpcName == "GetRoutes" && c.HasIdempotentJobs && c.CheckRequest(rpcName, expectedID) == nil {
		set(lagboundv1.IdempotentJobsHeader, "true")
	}
}
