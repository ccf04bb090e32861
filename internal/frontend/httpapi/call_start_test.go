package httpapi_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/coordinator/inflight/edgetest"
	"github.com/lagbound/lagbound/internal/frontend/httpapi"
)

func TestWriteNeedsARecentCallStartIfItHasTheHeader(t *testing.T) {
	servers := edgetest.Start(t, httpapi.Config{Service: &recordingService{}})
	for method, path := range map[string]string{"PUT": "/v1/records/a", "DELETE": "/v1/records/a", "POST": "/v1/write"} {
		sendWrite := func(callStart string) reply {
			return sendRequest(t, servers, method, path, "{}", lagboundv1.CallStartHeader, callStart)
		}
		refusal := sendWrite("unknown")
		requireReply(t, refusal, http.StatusPreconditionRequired, "UNAVAILABLE")
		var body map[string]map[string]string
		require.NoError(t, json.Unmarshal([]byte(refusal.body), &body))
		nodeTime := body["error"]["node_time"]
		requireReply(t, sendWrite("OTHER:5, "+nodeTime), http.StatusOK, "")
		clockID, _, _ := strings.Cut(nodeTime, ":")
		requireReply(t, sendWrite(clockID+":-316000"), http.StatusPreconditionRequired, "may be outdated")
	}
}
