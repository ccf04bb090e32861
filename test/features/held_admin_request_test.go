package features_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

func TestAttemptThatIsHeldThroughTheWholeRequestHistoryIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	clearExpiry := func(key, callStart string) (status int, nodeTime string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, c.GetNodes()[0].GetURL("/v1/expiry"), nil)
		require.NoError(t, err)
		request.Header.Set("Idempotency-Key", key)
		request.Header.Set(lagboundv1.CallStartHeader, callStart)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		var body struct {
			Error struct {
				NodeTime string `json:"node_time"`
			}
		}
		require.NoError(t, json.NewDecoder(response.Body).Decode(&body))
		return response.StatusCode, body.Error.NodeTime
	}
	_, heldStart := clearExpiry("held", "unknown")
	status, _ := clearExpiry("held", heldStart)
	require.Equal(t, http.StatusOK, status)
	for range metadata.RequestHistoryLength + 1 {
		_, err := c.client.ClearExpiry(t.Context(), &lagboundv1.ClearExpiryRequest{})
		require.NoError(t, err)
	}
	c.requireSuccess("expiry set expires_at --every 1h")

	status, newStart := clearExpiry("held", heldStart)
	require.Equal(t, http.StatusPreconditionRequired, status)
	require.NotNil(t, c.getStatus().Expiry, "the held attempt has not cleared the later schedule")
	status, _ = clearExpiry("new", newStart)
	require.Equal(t, http.StatusOK, status)
}
