package cli

import (
	"cmp"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/testtier"
)

const listingSchemaPath = "../../examples/listing/schema.json"

var (
	// manualExample matches a shell block, and the JSON response that directly follows it, if any.
	manualExample = regexp.MustCompile("(?s)```sh\n(.*?)\n```\n(?:\n```json\n(.*?)```)?")
	curlCommand   = regexp.MustCompile(
		`(?s)^curl -s (?:-X (\w+) )?localhost:7400(\S+)(?: -H '([^:]+): ([^']+)')?(?: -d '([^']*)')?$`)
	indexQueryPath = regexp.MustCompile(`^/v1/(query|search|count)$`)
	// varyingMember matches the members of a response whose values differ between runs.
	varyingMember = regexp.MustCompile(`"(version|score|distance|next_cursor|created_at|next_run_at)": ?("[^"]*"|[\d.e-]+)`)
)

func TestManualExamplesReturnTheDocumentedResponses(t *testing.T) {
	testtier.RequireIntegration(t)
	for page, devArguments := range map[string][]string{
		"reference/api.md":   {"--sample"},
		"guides/modeling.md": {"--schema", listingSchemaPath},
		"guides/schema.md":   {"--sample"},
	} {
		t.Run(page, func(t *testing.T) {
			examples := manualExample.FindAllStringSubmatch(readManualPage(t, page), -1)
			require.NotEmpty(t, examples)
			dev := startDev(t, devArguments...)
			for _, example := range examples {
				switch command, expectedResponse := example[1], example[2]; {
				case strings.HasPrefix(command, "lagbound dev "), strings.HasPrefix(command, "grpcurl "):
				case strings.HasPrefix(command, "lagbound "):
					requireSuccess(t, strings.TrimPrefix(command, "lagbound "))
				default:
					checkCurlExample(t, dev.httpAddresses[0], command, expectedResponse)
				}
			}
		})
	}
}

func TestModelingGuideShowsTheExampleSchema(t *testing.T) {
	schema, err := os.ReadFile(listingSchemaPath)
	require.NoError(t, err)
	require.Contains(t, readManualPage(t, "guides/modeling.md"), string(schema))
}

func readManualPage(t *testing.T, page string) string {
	content, err := os.ReadFile("../../docs/" + page)
	require.NoError(t, err)
	return string(content)
}

// checkCurlExample sends the request of command to address. It repeats a read
// until it returns expectedResponse, because indexes and purges are asynchronous.
func checkCurlExample(t *testing.T, address, command, expectedResponse string) {
	parts := curlCommand.FindStringSubmatch(command)
	require.NotNil(t, parts, "the example does not match curlCommand: %s", command)
	method, path, headerName, headerValue, body := parts[1], parts[2], parts[3], parts[4], parts[5]
	if body != "" {
		method = cmp.Or(method, http.MethodPost)
	}
	checkResponse := func(t require.TestingT) {
		request, err := http.NewRequest(method, "http://"+address+path, strings.NewReader(body))
		require.NoError(t, err)
		if headerName != "" {
			request.Header.Set(headerName, headerValue)
		}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		actualResponse, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.JSONEq(t, maskVaryingMembers(expectedResponse), maskVaryingMembers(string(actualResponse)), command)
	}
	if isRead := method == "" || indexQueryPath.MatchString(path); !isRead {
		checkResponse(t)
		return
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) { checkResponse(t) }, processTimeout, 50*time.Millisecond)
}

func maskVaryingMembers(response string) string {
	return varyingMember.ReplaceAllString(response, `"$1": null`)
}
