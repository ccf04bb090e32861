package httpapi

import (
	_ "embed"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/frontend/auth"
)

const (
	pageTimeout    = 30 * time.Second
	profileTimeout = 10 * time.Minute
	// metricsBytes approximates the memory of one scrape or profile.
	metricsBytes = 192 << 10
)

//go:embed openapi.json
var openAPIDocument []byte

var statusOKDocument = []byte("{\"status\":\"ok\"}\n")

// listOperatorRoutes returns the routes that do not call the service.
func listOperatorRoutes(config Config) []route {
	routes := []route{
		newPageRoute("/healthz", auth.Anonymous, newDocumentServer(statusOKDocument)),
		newPageRoute("/readyz", auth.Anonymous, newReadinessServer(config.CheckReady)),
		newPageRoute("/openapi.json", auth.Anonymous, newDocumentServer(openAPIDocument)),
		newPageRoute("/debug/pprof/{profile}", auth.Admin, serveProfile),
	}
	if config.Metrics != nil {
		metricsHandler := config.Metrics.Handler()
		routes = append(routes, newPageRoute("/metrics", auth.Read, func(e *exchange) error {
			return e.delegate(metricsHandler, metricsBytes, pageTimeout)
		}))
	}
	if config.Dashboard != nil {
		serveDashboard := func(e *exchange) error {
			e.writer.Header().Set("X-Frame-Options", "DENY")
			return e.delegate(config.Dashboard, 0, pageTimeout)
		}
		routes = append(routes, newPageRoute("/", auth.Anonymous, serveDashboard),
			newPageRoute("/assets/{file}", auth.Anonymous, serveDashboard))
	}
	return routes
}

func newPageRoute(path string, role auth.Role, serve func(*exchange) error) route {
	return route{method: http.MethodGet, path: path, role: role, class: inflight.Control, allowsAnyQuery: true, serve: serve}
}

// delegate passes the request to a handler that needs size bytes of memory.
func (e *exchange) delegate(handler http.Handler, size int64, timeout time.Duration) error {
	if e.request.ContentLength != 0 {
		return apierror.New(apierror.InvalidArgument, "the request has a body, and %s %.100q takes none",
			e.request.Method, e.request.URL.Path)
	}
	if err := e.reservation.ReserveHeadroom(size); err != nil {
		return err
	}
	e.setDeadline(timeout)
	handler.ServeHTTP(e.writer, e.request)
	return nil
}

func newDocumentServer(document []byte) func(*exchange) error {
	handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", jsonContentType)
		// A failure means that the client is gone.
		_, _ = writer.Write(document)
	})
	return func(e *exchange) error { return e.delegate(handler, 0, pageTimeout) }
}

func newReadinessServer(checkReady func() error) func(*exchange) error {
	serveOK := newDocumentServer(statusOKDocument)
	return func(e *exchange) error {
		if checkReady != nil {
			if err := checkReady(); err != nil {
				return apierror.From(err, apierror.Unavailable)
			}
		}
		return serveOK(e)
	}
}

func serveProfile(e *exchange) error {
	handler := pprof.Index
	switch e.pathParameter {
	case "cmdline":
		handler = pprof.Cmdline
	case "profile":
		handler = pprof.Profile
	case "trace":
		handler = pprof.Trace
	}
	e.protectConnection()
	return e.delegate(http.HandlerFunc(handler), metricsBytes, profileTimeout)
}
