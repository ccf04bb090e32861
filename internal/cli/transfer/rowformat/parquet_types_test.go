package rowformat

import (
	"encoding/base64"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
)

func TestListElementsOfJSONTypeAreDecoded(t *testing.T) {
	type row struct {
		ID    string   `parquet:"id"`
		Sizes []string `parquet:"sizes,list" parquet-element:",json"`
	}
	var data strings.Builder
	require.NoError(t, parquet.Write(&data, []row{{"a", []string{"41", `"M"`}}, {"b", []string{"null"}}}))
	records, err := readRecords(Parquet, data.String(), newOptions(t, map[string]string{"sizes": "keyword_list"}))
	require.ErrorContains(t, err, "2: sizes[0] is null")
	require.Equal(t, []string{"41", "M"}, records[0].Fields["sizes"].GetKeywordList().GetKeywords())
}

func TestInvalidArrowSchemaIsIgnored(t *testing.T) {
	type row struct {
		ID int64 `parquet:"id"`
	}
	for _, message := range []string{"", "\x01", strings.Repeat("\x00", 64), strings.Repeat("\xff", 64)} {
		var data strings.Builder
		metadata := parquet.KeyValueMetadata("ARROW:schema", base64.StdEncoding.EncodeToString([]byte(message)))
		require.NoError(t, parquet.Write(&data, []row{{7}}, metadata))
		records, err := readRecords(Parquet, data.String(), newOptions(t, nil))
		require.NoError(t, err)
		require.Len(t, records, 1)
	}
}
