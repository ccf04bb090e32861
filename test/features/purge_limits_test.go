package features_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestPurgeWithACutoffInMillisecondsDeletesNothing(t *testing.T) {
	t.Parallel()
	c, now := startCluster(t, localcluster.Config{NodeCount: 1}, 1), time.Now()
	c.requireSuccess(fmt.Sprintf("put live -f expires_at=%d -f price=%[1]d", now.Unix()+86400))
	c.requireSuccess("expiry set price --every 24h")
	for _, format := range []string{
		`{"expires_at":{"lt":%d}}`, `{"price":{"gt":0,"lte":%d}}`, `{"$or":[{"seller":"a"},{"expires_at":{"lt":%d}}]}`,
	} {
		command := "purge --filter " + fmt.Sprintf(format, now.UnixMilli())
		c.requireFailure(command+" --wait", "milliseconds")
		c.requireFailure(command+" --wait --max-count 0", "matches 1 records, above the max_count of 0")
		require.Contains(t, c.requireSuccess(command+" --dry-run --max-count 0"), "Matching records: 1.")
	}
	// This range excludes the present, as does one that removes values which were written in milliseconds.
	c.requireSuccess(`purge --wait --filter {"expires_at":{"gt":100000000000,"lt":9000000000000}}`)
	c.requireSuccess("get live")
	c.requireSuccess(fmt.Sprintf(`purge --wait --max-count 1 --filter {"expires_at":{"lt":%d}}`, now.UnixMilli()))
	c.requireFailure("get live", "NOT_FOUND")
}

func TestPurgeStatusHasTheFilterAndCreationTime(t *testing.T) {
	t.Parallel()
	c, start := startCluster(t, localcluster.Config{NodeCount: 1}, 1), time.Now().Truncate(time.Second)
	const filter = `{"$id":{"in":["a","b"]},"$or":[{"seller":"s"},{"price":0},{"category":{"exists":false}}],` +
		`"price":{"gte":-9007199254740993,"not_in":[]}}`
	var status struct {
		Filter    json.RawMessage
		CreatedAt time.Time `json:"created_at"`
	}
	require.NoError(t, json.Unmarshal([]byte(c.requireSuccess("purge --json --wait --filter "+filter)), &status))
	require.Contains(t, string(status.Filter), filter) // JSONEq would round the integer.
	require.WithinRange(t, status.CreatedAt, start, time.Now())
	require.Contains(t, c.requireSuccess("purge status 1"), "Filter: "+filter)
	require.JSONEq(t, filter, c.getStatus().GetPurges()[0].GetFilter())
}
