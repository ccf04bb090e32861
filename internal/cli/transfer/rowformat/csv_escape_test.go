package rowformat

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// W530
func TestApostropheOfAnotherProgramIsKeptOrRejected(t *testing.T) {
	options := newOptions(t, record.DefaultFieldTypes)
	export := writeRecords(t, CSV, options.Schema, []*lagboundv1.Record{{Id: "007"}})
	header, _, _ := strings.Cut(strings.TrimPrefix(export, byteOrderMark), "\n")
	suffixes := rapid.OneOf(rapid.StringMatching(`[0-9s'=.-]{0,5}`), rapid.SampledFrom([]string{"Total", "ID", `\N`, "true"}))
	rapid.Check(t, func(t *rapid.T) {
		id := "'" + suffixes.Draw(t, "suffix")
		file := header + "\n" + id + strings.Repeat(",", strings.Count(header, ",")) + "\n"
		// Each of the concatenated files has its own kind of apostrophes.
		for _, data := range []string{export + file, file + export} {
			options.Apostrophes = ""
			records, err := readRecords(CSV, data, options)
			expected, actual := []string{"007", id}, []string{}
			if err != nil {
				require.ErrorContains(t, err, "--apostrophes text")
				expected = expected[:1]
			}
			for _, read := range records {
				actual = append(actual, read.Id)
			}
			require.ElementsMatch(t, expected, actual)
		}
		options.Apostrophes = TextApostrophes
		records, err := readRecords(CSV, file, options)
		require.NoError(t, err)
		require.Equal(t, id, records[0].Id)
	})
}
