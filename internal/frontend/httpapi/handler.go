package httpapi

import (
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/frontend/auth"
	"github.com/lagbound/lagbound/internal/frontend/metrics"
	"github.com/lagbound/lagbound/internal/frontend/tracing"
)

var (
	requestIDHeader = http.CanonicalHeaderKey(tracing.RequestIDHeader)
	parentHeader    = http.CanonicalHeaderKey(tracing.ParentHeader)
)

// route is one method on one path.
type route struct {
	// A path that ends in {name} matches any remainder, slashes included.
	method, path string
	// rpcName and requests are set if the route calls the service.
	rpcName  string
	requests *metrics.Requests
	role     auth.Role
	class    inflight.Class
	// queryKeys lists the allowed query parameters, unless allowsAnyQuery is set.
	queryKeys      []string
	allowsAnyQuery bool
	// serve returns an error only if it has written nothing.
	serve func(*exchange) error
}

// resource maps the methods of one path to their routes.
type resource map[string]route

// handler routes by itself, since http.ServeMux redirects the ids "." and "..".
type handler struct {
	config      Config
	limiter     *inflight.Limiter
	exactPaths  map[string]resource
	prefixPaths map[string]resource
}

func newHandler(config Config, limiter *inflight.Limiter) *handler {
	config.AllowedHosts = append(slices.Clone(config.AllowedHosts), "localhost")
	if hostname, err := os.Hostname(); err == nil {
		config.AllowedHosts = append(config.AllowedHosts, hostname)
	}
	h := &handler{config: config, limiter: limiter, exactPaths: map[string]resource{}, prefixPaths: map[string]resource{}}
	for _, route := range slices.Concat(listRPCRoutes(config.Service), listOperatorRoutes(config)) {
		if route.rpcName != "" {
			route.requests = config.Metrics.NewRequests("http", route.rpcName)
		}
		resources := h.exactPaths
		path, _, hasParameter := strings.Cut(route.path, "{")
		if hasParameter {
			resources = h.prefixPaths
		}
		if resources[path] == nil {
			resources[path] = resource{}
		}
		resources[path][route.method] = route
	}
	return h
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	if h.config.GetSlowCause != nil {
		if cause := h.config.GetSlowCause(); cause != "" {
			writer.Header().Set(lagboundv1.SlowHeader, cause)
		}
	}
	requestID := request.Header.Get(requestIDHeader)
	if requestID == "" {
		requestID = strconv.FormatUint(rand.Uint64(), 16)
	}
	writer.Header().Set(requestIDHeader, requestID)
	e := &exchange{writer: writer, request: request, ctx: request.Context(), limiter: h.limiter, spillArea: h.config.Spill}
	start := time.Now()
	var failure *apierror.Error
	if err := h.dispatch(e); err != nil {
		failure = e.class.ConvertError(err)
		if failure.Code == apierror.Unavailable && !inflight.FindRecentPause(request.Context()).IsZero() {
			// Only a new connection shows that the retry did not wait through the pause too.
			writer.Header().Set("Connection", "close")
		}
		e.writeError(failure)
	}
	e.requests.Record(start, failure)
	e.trace.Finish(failure)
}

func (h *handler) dispatch(e *exchange) error {
	h.limiter.ThrottleCall()
	if h.config.Tokens == nil {
		if err := checkSameOrigin(e.request, h.config.AllowedHosts); err != nil {
			return err
		}
	}
	route, err := h.findRoute(e)
	if err != nil {
		return err
	}
	e.requests = route.requests
	if route.rpcName != "" {
		requestID, traceparent := e.writer.Header().Get(requestIDHeader), e.request.Header.Get(parentHeader)
		e.ctx, e.trace = h.config.Tracer.StartRequest(e.ctx, route.rpcName, requestID, traceparent)
	}
	start := time.Now()
	authorizationError := h.config.Tokens.Authorize(e.request.Header.Get("Authorization"), route.role)
	inflight.RecordWait(e.request.Context(), start)
	socketError := inflight.CheckSocket(e.request.Context())
	if socketError != nil || h.limiter.ShouldCloseAfter(route.class) {
		// An announced close frees the slot without failing the client's next request.
		e.writer.Header().Set("Connection", "close")
	}
	if err := h.checkCluster(e, route); err != nil {
		return err
	}
	if authorizationError != nil {
		return authorizationError
	}
	if socketError != nil && route.role >= auth.Write {
		return socketError
	}
	if e.query, err = parseQuery(e.request.URL.RawQuery, route); err != nil {
		return err
	}
	if err := inflight.CheckRequestSize(e.request.ContentLength); err != nil {
		return err
	}
	e.class = route.class.ApplyElasticHeader(e.request.Header.Values(lagboundv1.ElasticHeader))
	if e.class == inflight.Control && route.role >= auth.Write && route.rpcName != "" {
		e.reservation, err = h.limiter.AdmitAdministrative(e.request.Context(), route.rpcName)
	} else {
		e.reservation, err = h.limiter.Admit(e.request.Context(), e.class)
	}
	if err != nil {
		return err
	}
	defer e.release()
	return route.serve(e)
}

// checkCluster names the node's cluster in the response, and refuses a request for another one.
func (h *handler) checkCluster(e *exchange, route route) error {
	if h.config.GetCluster == nil {
		return nil
	}
	cluster, expectedID := h.config.GetCluster(), e.request.Header.Get(lagboundv1.ClusterHeader)
	cluster.SetHeaders(route.rpcName, expectedID, e.writer.Header().Set)
	return cluster.CheckRequest(route.rpcName, expectedID)
}

func (h *handler) findRoute(e *exchange) (route, error) {
	method, path := e.request.Method, e.request.URL.Path
	routes := h.exactPaths[path]
	for prefix, candidate := range h.prefixPaths {
		if remainder, hasPrefix := strings.CutPrefix(path, prefix); hasPrefix {
			routes, e.pathParameter = candidate, remainder
		}
	}
	if routes == nil {
		return route{}, apierror.New(apierror.NotFound, "path %.100q has no route; /openapi.json lists the routes", path)
	}
	if method == http.MethodHead {
		method = http.MethodGet
	}
	if route, exists := routes[method]; exists {
		return route, nil
	}
	allowed := strings.Join(slices.Sorted(maps.Keys(routes)), ", ")
	e.writer.Header().Set("Allow", allowed)
	e.errorStatus = http.StatusMethodNotAllowed
	return route{}, apierror.New(apierror.InvalidArgument, "method is %.20s, and path %.100q allows %s",
		e.request.Method, path, allowed)
}

// parseQuery refuses unknown parameters: ignoring a misplaced if_version or
// dry_run would change data that the client meant to keep.
func parseQuery(rawQuery string, route route) (url.Values, error) {
	if rawQuery == "" || route.allowsAnyQuery {
		return nil, nil
	}
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "query string %.100q is invalid: %v", rawQuery, err)
	}
	for key, values := range query {
		if !slices.Contains(route.queryKeys, key) {
			return nil, apierror.New(apierror.InvalidArgument, "query parameter %.100q is unknown; %s %s takes %q",
				key, route.method, route.path, route.queryKeys)
		}
		if len(values) > 1 {
			return nil, apierror.New(apierror.InvalidArgument, "query parameter %s appears %d times, expected once", key, len(values))
		}
	}
	return query, nil
}
