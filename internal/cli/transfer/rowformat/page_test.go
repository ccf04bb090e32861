package rowformat

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

func TestPageWithAnUnpairedSurrogateInAPayload(t *testing.T) {
	const payload = `"Like new \ud83d"`
	page := `{"records":[{"id":"a","fields":{},"payload":` + payload + `},{"id":"\ud83d"}],"missing_shards":[]}`
	records, err := readRecords(JSONLines, page+"\n", newOptions(t, record.DefaultFieldTypes))
	require.ErrorContains(t, err, "not valid UTF-8", "the id of the second record")
	require.Len(t, records, 1)
	require.Equal(t, payload, records[0].Payload)
}
