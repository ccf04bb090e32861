package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/test/testtier"
)

const (
	storedFields    = `"fields":{"price":1,"seller":"s"}`
	storedEmbedding = `,"embedding":[1,0]`
	storedPayload   = `,"payload":{"title":"x","size":1.50}`
	storedContent   = storedFields + storedEmbedding + storedPayload
)

// resetRecords leaves one record, with the id "a" and storedContent.
func resetRecords(t *testing.T) {
	requireSuccess(t, "put a {"+storedContent+"}")
	requireSuccess(t, "delete b")
}

func requireExport(t *testing.T, contents ...string) {
	var expected string
	for index, content := range contents {
		expected += `{"id":"` + string(rune('a'+index)) + `",` + content + "}\n"
	}
	require.ElementsMatch(t, strings.Split(expected, "\n"), strings.Split(exportWithoutVersions(t), "\n"))
}

func TestImportModes(t *testing.T) {
	testtier.RequireIntegration(t)
	startDev(t, "--nodes", "1", "--dimensions", "2")
	const prices, repriced = "id,price\na,2\nb,3\nb,4\n", `"fields":{"price":2,"seller":"s"}` + storedEmbedding + storedPayload
	for _, test := range []struct {
		name, flags, input string
		expected           []string
		expectedError      string
	}{
		{"upsert is the default", "--format csv", prices, []string{repriced, `"fields":{"price":4}`}, ""},
		{
			"patch never creates", "--format csv --mode patch",
			prices, []string{repriced}, `(?s)line 3: record "b" does not exist.*2 of 3 rows`,
		},
		{
			"replace", "--format csv --mode replace --clear-embeddings", prices,
			[]string{`"fields":{"price":2}`, `"fields":{"price":4}`}, "",
		},
		{"empty cells keep values", "--format csv", "id,seller,price,embedding,payload\na,,2,,\n", []string{repriced}, ""},
		{
			"JSON null clears", "", `{"id":"a","seller":null,"embedding":null,"payload":null,"fields":null}`,
			[]string{`"fields":{"price":1}`}, "",
		},
		{"misspelled null", "", `{"id":"a","seler":null}`, []string{storedContent}, `column "seler" is not in the schema`},
		{
			"rows with one id accumulate", "",
			`{"id":"b","price":7,"embedding":null,"payload":1}` + "\n" + `{"id":"b","seller":"s","embedding":[1,0]}` + "\n" +
				`{"id":"b","price":1,"payload":null}`,
			[]string{storedContent, storedFields + storedEmbedding}, "",
		},
		{
			"payload columns merge", "--format csv --payload-columns title,color", "id,title,color\na,y,\na,,red\nb,z,\n",
			[]string{
				storedFields + storedEmbedding + `,"payload":{"title":"y","size":1.50,"color":"red"}`,
				`"fields":{},"payload":{"title":"z"}`,
			}, "",
		},
		{
			"null removes a payload member", "--payload-columns title", `{"id":"a","title":null}`,
			[]string{storedFields + storedEmbedding + `,"payload":{"size":1.50}`}, "",
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			resetRecords(t)
			result := runCommand(test.input, strings.Fields("import - "+test.flags)...)
			require.Equal(t, test.expectedError == "", result.status == 0, result.stderr)
			require.Regexp(t, test.expectedError, result.stderr)
			requireExport(t, test.expected...)
		})
	}
	for command, format := range map[string]string{
		"query --json --consistency strong": "jsonl", "search --json --consistency strong --embedding 1,1": "jsonl",
		"get a --json": "jsonl", "export --format csv": "csv", "export --format parquet": "parquet",
	} {
		resetRecords(t)
		output := requireSuccess(t, command)
		requireSuccess(t, "patch a -f price=9 -f category=c")
		result := runCommand(output, "import", "-", "--format", format)
		require.Contains(t, result.stdout, "Imported rows: 1. Rejected rows: 0.", "%s: %s", command, result.stderr)
		requireExport(t, `"fields":{"category":"c","price":1,"seller":"s"}`+storedEmbedding+storedPayload)
	}
}

func TestUpsertAndUpdateKeepOtherParts(t *testing.T) {
	startDev(t, "--nodes", "1", "--dimensions", "2")
	resetRecords(t)
	requireSuccess(t, "patch a --upsert -f price=1")
	requireSuccess(t, "patch b --upsert -f price=2")
	requireExport(t, storedContent, `"fields":{"price":2}`)

	connection, err := client.New(client.Config{Endpoints: strings.Split(os.Getenv("LAGBOUND_ENDPOINTS"), ",")})
	require.NoError(t, err)
	defer connection.Close()
	response, err := connection.Read(t.Context(), &lagboundv1.ReadRequest{Ids: []string{"a"}})
	require.NoError(t, err)
	modified := response.Records[0].Record
	delete(modified.Fields, "seller")
	_, err = connection.Update(t.Context(), modified)
	require.NoError(t, err)
	requireExport(t, `"fields":{"price":1}`+storedEmbedding+storedPayload, `"fields":{"price":2}`)
	_, err = connection.Update(t.Context(), modified)
	require.Equal(t, client.VersionConflict, client.GetCode(err))
}
