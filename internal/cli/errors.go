package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

// printError prints an error that has a code in the HTTP form if asJSON is set,
// and any other as text.
func printError(stderr io.Writer, err error, asJSON bool) {
	coded, _ := errors.AsType[*apierror.Error](err)
	if failure, ok := errors.AsType[*client.Error](err); ok {
		coded = &apierror.Error{
			Code: failure.Code, Reason: failure.Reason, Message: failure.Message, RetryAfter: failure.RetryAfter,
		}
	}
	if asJSON && coded != nil {
		fmt.Fprintf(stderr, "%s\n", jsonapi.AppendError(nil, coded))
		return
	}
	fmt.Fprintf(stderr, "lagbound: %s\n", escapeLines(err.Error()))
	if hint := getConnectionHint(err); hint != "" {
		fmt.Fprintln(stderr, hint)
	}
}

// getConnectionHint explains the common mistakes in connection flags, for which
// gRPC has no error types. It returns "" for any other error.
func getConnectionHint(err error) string {
	if errors.Is(err, client.ErrUnencryptedToken) {
		return "Pass --tls-ca, --tls or --insecure."
	}
	failure, ok := errors.AsType[*client.Error](err)
	if !ok || !strings.HasPrefix(failure.Message, "endpoint ") {
		return ""
	}
	switch message := failure.Message; {
	case strings.Contains(message, "connection refused"):
		return `No node listens there. Start a cluster with "lagbound dev", or pass --endpoints.`
	case strings.Contains(message, "HTTP/1.1 header"), strings.Contains(message, "unknown service"):
		return "--endpoints takes a node's gRPC address (port 7401 by default), not its HTTP or peer address."
	case strings.Contains(message, "server preface"):
		return "If the node uses TLS, pass --tls-ca or --tls."
	}
	return ""
}

func newInvalidArgument(format string, arguments ...any) error {
	return apierror.New(apierror.InvalidArgument, format, arguments...)
}
