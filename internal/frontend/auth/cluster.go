package auth

import "github.com/lagbound/lagbound/internal/base/apierror"

// CheckCluster refuses a request whose lagboundv1.ClusterHeader, expectedID, is set and is not the node's actualID.
func CheckCluster(expectedID, actualID string) error {
	switch {
	case expectedID == "" || expectedID == actualID:
		return nil
	case actualID == "":
		return apierror.New(apierror.Unavailable,
			"the request is for cluster %.100q, and the node is not in an initialized cluster, or has moved and not found it", expectedID)
	}
	return apierror.New(apierror.Unavailable,
		"the request is for cluster %.100q, and the node is in cluster %q; to change clusters, create a new client",
		expectedID, actualID)
}
