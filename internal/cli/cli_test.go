package cli

import (
	"cmp"
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/ports/porttest"
	"github.com/lagbound/lagbound/internal/base/record"
)

type commandResult struct {
	status         int
	stdout, stderr string
}

func runCommand(stdin string, arguments ...string) commandResult {
	var stdout, stderr strings.Builder
	status := Run(arguments, strings.NewReader(stdin), &stdout, &stderr)
	return commandResult{status, stdout.String(), stderr.String()}
}

// startFakeNode points LAGBOUND_ENDPOINTS at a server that reports the default
// schema and no routes, records every other request, and answers it with response or failure.
func startFakeNode(t *testing.T, response proto.Message, failure error) (*grpc.Server, <-chan proto.Message) {
	requests := make(chan proto.Message, 16)
	server := grpc.NewServer(grpc.UnaryInterceptor(func(
		_ context.Context, request any, _ *grpc.UnaryServerInfo, _ grpc.UnaryHandler,
	) (any, error) {
		if _, ok := request.(*lagboundv1.StatusRequest); ok {
			return &lagboundv1.StatusResponse{Schema: &lagboundv1.Schema{Fields: record.DefaultFieldTypes}, Linearizable: true}, nil
		}
		if _, ok := request.(*lagboundv1.GetRoutesRequest); ok {
			return &lagboundv1.GetRoutesResponse{}, nil
		}
		select {
		case requests <- request.(proto.Message):
		default:
		}
		return response, failure
	}))
	lagboundv1.RegisterLagboundServer(server, lagboundv1.UnimplementedLagboundServer{})
	listener := porttest.Listen(t)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	t.Setenv("LAGBOUND_ENDPOINTS", listener.Addr().String())
	return server, requests
}

func TestArgumentsBecomeRequests(t *testing.T) {
	schemaPath := filepath.Join(t.TempDir(), "schema.json")
	require.NoError(t, os.WriteFile(schemaPath, []byte("\uFEFF"+`{"fields": {"brand": "keyword"}}`), 0o600))
	for _, test := range []struct{ commandLine, stdin, expected string }{
		{
			`put a -f price=-5 -f seller=1,2=3 --embedding -1,0.5 --payload "x" --if-version 0 --idempotency-key k`, "",
			`idempotency_key:"k" operations{op:1 id:"a" if_version:0 embedding:[-1,0.5] payload:'"x"'
			fields{key:"price" value{int64:-5}} fields{key:"seller" value{keyword:"1,2=3"}}}`,
		},
		{
			`put a - --field price=2 --idempotency-key k`, `{"fields": {"price": 1, "seller": "s"}, "if_version": 3}`,
			`idempotency_key:"k" operations{op:1 id:"a" if_version:3 fields{key:"price" value{int64:2}} fields{key:"seller" value{keyword:"s"}}}`,
		},
		{
			`patch a --clear-field price --embedding null --payload null --idempotency-key k`, "",
			`idempotency_key:"k" operations{op:2 id:"a" fields{key:"price" value{}} clear_embedding:true clear_payload:true}`,
		},
		{`delete --if-version 4 --idempotency-key k -- -a`, "", `idempotency_key:"k" operations{op:3 id:"-a" if_version:4}`},
		{
			`query {"limit":5,"consistency":"strong"} --order-by price --descending --filter -`, `{"price": {"lt": 9}}`,
			`limit:5 consistency:2 order_by{field:"price" descending:true} filter{key:"price" value{lt{int64:9}}}`,
		},
		{`count --consistency strong --allow-partial`, "", `consistency:2 allow_partial:true`},
		{`search --like-id a -k 3 --ef 50 --exact`, "", `like_id:"a" k:3 ef:50 exact:true`},
		{
			`search --like-id a --group-by seller --group-limit 2 --cursor c`, "",
			`like_id:"a" group_by{field:"seller" limit:2} cursor:"c"`,
		},
		{
			`facets {"facets":{"a":{}}} --values seller=3 --values b --ranges price=-1,5`, "",
			`facets[{key:"a" value{}}, {key:"b" value{}}, {key:"seller" value{limit:3}}, {key:"price" value{boundaries:[-1,5]}}]`,
		},
		{`purge --filter {"seller":"s"} --dry-run`, "", `dry_run:true filter{key:"seller" value{eq{keyword:"s"}}}`},
		{`purge {"dry_run":true} --filter {"seller":"s"} --dry-run=false`, "", `filter{key:"seller" value{eq{keyword:"s"}}}`},
		{`patch a {"upsert":true} --upsert=false --idempotency-key k`, "", `idempotency_key:"k" operations{op:2 id:"a"}`},
		{`count {"allow_partial":true} --allow-partial=false`, "", ``},
		{`count {"allow_partial":true}`, "", `allow_partial:true`},
		{`facets {"allow_partial":true} --allow-partial=false --values a`, "", `facets{key:"a" value{}}`},
		{
			`query - --descending=false --allow-partial=false --with-embedding=false`,
			`{"order_by": {"field": "price", "descending": true}, "allow_partial": true, "with_embedding": true}`,
			`order_by{field:"price"}`,
		},
		{
			`search - --exact=false --allow-partial=false --with-embedding=false`,
			`{"like_id": "a", "exact": true, "allow_partial": true, "with_embedding": true}`, `like_id:"a"`,
		},
		{`purge cancel 7`, "", `purge_id:"7"`},
		{
			`init --dimensions 8 --metric l2 --lag-bound 2s --shards 6 --expect-nodes 4 --schema ` + schemaPath, "",
			`schema{dimensions:8 metric:"l2" fields{key:"brand" value:"keyword"}} lag_bound_ms:2000 shards:6 expect_nodes:4`,
		},
		{`decommission n2`, "", `name:"n2"`},
	} {
		_, requests := startFakeNode(t, nil, apierror.New(apierror.PermissionDenied, "token is read-only"))
		result := runCommand(test.stdin, strings.Fields(test.commandLine)...)
		require.Equal(t, commandResult{exitFailure, "", "lagbound: PERMISSION_DENIED: token is read-only\n"},
			result, test.commandLine)
		actual := <-requests
		expected := actual.ProtoReflect().New().Interface()
		require.NoError(t, prototext.Unmarshal([]byte(test.expected), expected))
		require.True(t, proto.Equal(expected, actual), "%s: %v", test.commandLine, actual)
	}
}

func TestEnvironmentDoesNotDisableTheDryRunOfABody(t *testing.T) {
	_, requests := startFakeNode(t, &lagboundv1.CreatePurgeResponse{}, nil)
	t.Setenv("LAGBOUND_DRY_RUN", "false")
	result := runCommand("", "purge", `{"filter": {"seller": "s"}, "dry_run": true}`)
	require.Contains(t, result.stderr, "LAGBOUND_DRY_RUN is set")
	require.Empty(t, requests)
}

func TestInvalidInputSendsNothing(t *testing.T) {
	_, requests := startFakeNode(t, nil, apierror.New(apierror.PermissionDenied, "unexpected request"))
	for commandLine, expected := range map[string]string{
		`put a`:                                  "the record is empty",
		`put a -`:                                "body is empty",
		`put a @absent.json`:                     "absent.json",
		`put a {"field":1}`:                      "unknown key",
		`put a -f price=19.99`:                   `price is "19.99", expected an int64`,
		`put a -f color=red`:                     "expected one of: category, expires_at, price, seller",
		`put a -f price`:                         "expected NAME=VALUE",
		`put a --payload 1,"if_version":2`:       "expected JSON",
		`put a --embedding 1,NaN`:                "expected comma-separated numbers",
		`patch a -f price=1 --clear-field price`: "both set and cleared",
		`get`:                                    `"lagbound get --help"`,
		`get a --endpoints localhost`:            "expected host:port",
		`query --descending`:                     "requires --order-by",
		`query --filter=`:                        "--filter is empty",
		`facets`:                                 "expected --values or --ranges",
		`facets --values a=b`:                    "expected FIELD or FIELD=N",
		`facets --ranges price`:                  "expected a field and its boundaries",
		`facets --values a --ranges a=1`:         "twice",
		`search --like-id a --group-limit 2`:     "requires --group-by",
		`search`:                                 "expected --embedding or --like-id",
		`purge`:                                  "the filter is empty",
		`purge --filter {}`:                      "the filter is empty",
		`init --shards 0`:                        "--shards is 0",
		`dev --base-port 0 --nodes 0`:            "--nodes is 0",
		`dev --base-port 0 --replicas 5`:         "--nodes is 3",
		`dev --base-port 0 --memory-limit large`: "such as 512MiB",
	} {
		result := runCommand("", strings.Fields(commandLine)...)
		require.NotZero(t, result.status, commandLine)
		require.Empty(t, result.stdout, commandLine)
		require.Contains(t, result.stderr, expected, commandLine)
	}
	require.Empty(t, requests)
}

func TestTablesEscapeControlCharacters(t *testing.T) {
	startFakeNode(t, &lagboundv1.QueryResponse{
		Records: []*lagboundv1.Record{
			{Id: "a\x1b[2J\n", Version: 3, Fields: client.Fields{"seller": client.Keyword("é\t\u202e")}}, {Id: "b", Version: 4},
		},
		MissingShards: []uint64{2}, MissingRanges: []*lagboundv1.HashRange{{LastHash: 1<<63 - 1}},
	}, nil)
	result := runCommand("", "query")
	require.Equal(t, `ID          VERSION  seller
a\x1b[2J\n  3        é\t\u202e
b           4        -
`, result.stdout)
	require.Contains(t, result.stderr, "shards [2] are unavailable (key hashes 0000000000000000-7fffffffffffffff)")
}

func TestInconsistentVerifyFails(t *testing.T) {
	startFakeNode(t, &lagboundv1.VerifyResponse{StaleCount: 2}, nil)
	result := runCommand("", "verify", "--json")
	require.Equal(t, exitFailure, result.status)
	require.Contains(t, result.stdout, `"stale_count":2`)
}

func TestWaitingForCanceledPurgeFails(t *testing.T) {
	startFakeNode(t, &lagboundv1.GetPurgeResponse{State: lagboundv1.PurgeState_PURGE_STATE_CANCELED, DeletedCount: 5}, nil)
	require.Equal(t, commandResult{0, "Purge 7 is canceled. Deleted records: 5.\n", ""}, runCommand("", "purge", "status", "7"))
	require.Equal(t, exitFailure, runCommand("", "purge", "status", "7", "--wait").status)
}

func TestErrorIsJSONOnRequest(t *testing.T) {
	startFakeNode(t, nil, apierror.New(apierror.NotFound, "id is absent"))
	t.Setenv("LAGBOUND_JSON", "true")
	require.Contains(t, runCommand("", "get", "a").stderr, `{"error":{"code":"NOT_FOUND","message":"id is absent"`)
}

func TestUnreachableClusterFailsBeforeTimeout(t *testing.T) {
	server, _ := startFakeNode(t, nil, nil)
	require.Zero(t, runCommand("", "status").status)
	server.Stop()
	result := runCommand("", "status", "--timeout", "1h")
	require.Equal(t, exitFailure, result.status)
	require.Contains(t, result.stderr, os.Getenv("LAGBOUND_ENDPOINTS"))
	require.Contains(t, result.stderr, "connection refused")
	require.Contains(t, result.stderr, "pass --endpoints")
}

func TestHTTPAddressAsEndpointIsExplained(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	result := runCommand("", "status", "--endpoints", server.Listener.Addr().String())
	require.Equal(t, exitFailure, result.status)
	require.Contains(t, result.stderr, "--endpoints takes a node's gRPC address")
}

func TestHelpListsEnvironmentVariables(t *testing.T) {
	result := runCommand("", "dev", "--help")
	require.Zero(t, result.status)
	for _, name := range []string{"$LAGBOUND_DATA_DIR", "$LAGBOUND_BASE_PORT", "$LAGBOUND_EXPECT_NODES"} {
		require.Contains(t, result.stdout, name)
	}
}

func TestNearestSampleListingIsSameProduct(t *testing.T) {
	listings := generateListings(sampleListingCount, 64, time.Now())
	getProduct := func(listing sampleListing) []string {
		description, _, _ := strings.Cut(listing.title, ",")
		return strings.Fields(description)[1:]
	}
	for i, listing := range listings[:20] {
		measureDistance := func(other sampleListing) (sum float32) {
			for j, value := range other.embedding {
				sum += (value - listing.embedding[j]) * (value - listing.embedding[j])
			}
			return sum
		}
		nearest := slices.MinFunc(listings[i+1:], func(a, b sampleListing) int {
			return cmp.Compare(measureDistance(a), measureDistance(b))
		})
		require.Equal(t, getProduct(listing), getProduct(nearest))
	}
}

func TestAmbiguousArgumentsSendNothing(t *testing.T) {
	_, requests := startFakeNode(t, nil, apierror.New(apierror.PermissionDenied, "unexpected request"))
	for commandLine, expected := range map[string]string{
		`purge --filter {"seller":"s"} --filter={"price":1}`: "--filter is given twice",
		`delete a --if-version 1 --if-version 2`:             "--if-version is given twice",
		`purge --max-count 1 --max-count 900`:                "--max-count is given twice",
		`put a --payload {} --payload []`:                    "--payload is given twice",
		`query --order-by price --order-by seller`:           "--order-by is given twice",
		`delete a --idempotency-key --if-version=1`:          "--idempotency-key is followed by the flag --if-version",
		`import absent.csv --checkpoint --dry-run`:           "--checkpoint is followed by the flag --dry-run",
	} {
		result := runCommand("", strings.Fields(commandLine)...)
		assert.Equal(t, exitUsage, result.status, commandLine)
		assert.Contains(t, result.stderr, expected, commandLine)
	}
	assert.Contains(t, runCommand("", "purge", `{"filter":{"seller":"s"}}`, "--filter", `{"price":1}`).stderr,
		"both have a filter")
	t.Setenv("LAGBOUND_FILTER", `{"price":1}`)
	assert.Contains(t, runCommand("", "purge", `{"filter":{"seller":"s"}}`).stderr, "LAGBOUND_FILTER")
	require.Empty(t, requests)

	for commandLine, expected := range map[string]string{
		`delete a --idempotency-key=--json`: "--json", `delete a --idempotency-key --x7`: "--x7",
	} {
		require.Equal(t, exitFailure, runCommand("", strings.Fields(commandLine)...).status)
		require.Equal(t, expected, (<-requests).(*lagboundv1.WriteRequest).GetIdempotencyKey())
	}
}

func TestFailedBenchKeepsThePreviousReport(t *testing.T) {
	server, _ := startFakeNode(t, nil, nil)
	server.Stop()
	path := filepath.Join(t.TempDir(), "report.json")
	require.NoError(t, os.WriteFile(path, []byte("previous"), 0o600))
	require.Equal(t, exitFailure, runCommand("", "bench", "--output", path).status)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "previous", string(content))
}
