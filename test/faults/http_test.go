package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

var httpStatuses = map[client.Code]int{
	client.InvalidArgument: http.StatusBadRequest, client.NotFound: http.StatusNotFound,
	client.VersionConflict: http.StatusConflict, client.Overloaded: http.StatusTooManyRequests,
	client.Unavailable: http.StatusServiceUnavailable, client.OutcomeUnknown: http.StatusGatewayTimeout,
	client.CapacityExceeded: http.StatusInsufficientStorage, client.CursorExpired: http.StatusGone,
}

// httpClient implements dataClient with one HTTP request for each call.
type httpClient struct {
	baseURL   string
	transport *http.Transport
}

// send decodes the body of a successful request into response. A response that
// the API does not describe gives an error that the history records as malformed.
func (h httpClient) send(
	ctx context.Context, method, path, idempotencyKey string, body jsonObject, response proto.Message,
) error {
	var encoded bytes.Buffer
	if len(body) > 0 {
		if err := json.NewEncoder(&encoded).Encode(body); err != nil {
			return err
		}
	}
	var connectionCount atomic.Int32
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connectionCount.Add(1) }})
	request, err := http.NewRequestWithContext(ctx, method, h.baseURL+path, &encoded)
	if err != nil {
		return err
	}
	if idempotencyKey != "" {
		request.Header.Set("Idempotency-Key", idempotencyKey)
	}
	var text []byte
	reply, err := h.transport.RoundTrip(request)
	if err == nil {
		defer reply.Body.Close()
		text, err = io.ReadAll(reply.Body)
	}
	switch count := connectionCount.Load(); {
	case count == 0:
		return &client.Error{Code: client.Unavailable, Message: fmt.Sprint("not sent: ", err)}
	case err != nil || count > 1:
		// net/http repeats a request with an idempotency key after a lost connection,
		// and a refusal then describes only the last copy.
		return status.Errorf(codes.Unavailable, "sent on %d connections, with error %v", count, err)
	case reply.StatusCode == http.StatusOK:
		return decodeMessage(text, response.ProtoReflect())
	}
	var result lagboundv1.OperationResult
	err = decodeMessage(text, result.ProtoReflect())
	if code := result.GetError().GetCode(); err != nil || httpStatuses[code] != reply.StatusCode ||
		code == client.Overloaded && reply.Header.Get("Retry-After") == "" {
		return fmt.Errorf("%s %s has status %d, headers %v and body %.300s", method, path, reply.StatusCode, reply.Header, text)
	}
	return client.GetResultError(&result)
}

func postMessage[Response proto.Message](
	ctx context.Context, h httpClient, path string, request proto.Message, response Response,
) (Response, error) {
	body := encodeObject(request.ProtoReflect())
	key, _ := body["idempotency_key"].(string)
	delete(body, "idempotency_key")
	return response, h.send(ctx, http.MethodPost, path, key, body, response)
}

// Write uses the record's own route for a single operation. The history needs found,
// which that route returns only for a delete, so a put or an upsert takes it only with a condition.
func (h httpClient) Write(ctx context.Context, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
	operation := request.Operations[0]
	canCreate := operation.Op == lagboundv1.OperationKind_OPERATION_KIND_PUT || operation.Upsert
	if len(request.Operations) > 1 || canCreate && operation.IfVersion == nil {
		return postMessage(ctx, h, "/v1/write", request, &lagboundv1.WriteResponse{})
	}
	requiresRecord := operation.Op == lagboundv1.OperationKind_OPERATION_KIND_PATCH && !operation.Upsert
	result := &lagboundv1.OperationResult{Found: requiresRecord || operation.GetIfVersion() > 0}
	body, path := encodeObject(operation.ProtoReflect()), "/v1/records/"+url.PathEscape(operation.Id)
	method := strings.ToUpper(body["op"].(string))
	delete(body, "op")
	delete(body, "id")
	if method == http.MethodDelete && operation.IfVersion != nil {
		body, path = nil, fmt.Sprint(path, "?if_version=", *operation.IfVersion)
	}
	return &lagboundv1.WriteResponse{Results: []*lagboundv1.OperationResult{result}}, h.send(ctx, method, path,
		request.IdempotencyKey, body, result)
}

// Read uses the record's own route for a single id.
func (h httpClient) Read(ctx context.Context, request *lagboundv1.ReadRequest) (*lagboundv1.ReadResponse, error) {
	if len(request.Ids) > 1 {
		return postMessage(ctx, h, "/v1/read", request, &lagboundv1.ReadResponse{})
	}
	result := &lagboundv1.ReadResult{}
	err := h.send(ctx, http.MethodGet, "/v1/records/"+url.PathEscape(request.Ids[0]), "", nil, result)
	if client.GetCode(err) == client.NotFound {
		err = nil
	}
	return &lagboundv1.ReadResponse{Records: []*lagboundv1.ReadResult{result}}, err
}

func (h httpClient) Query(ctx context.Context, request *lagboundv1.QueryRequest) (*lagboundv1.QueryResponse, error) {
	return postMessage(ctx, h, "/v1/query", request, &lagboundv1.QueryResponse{})
}

func (h httpClient) Count(ctx context.Context, request *lagboundv1.CountRequest) (*lagboundv1.CountResponse, error) {
	return postMessage(ctx, h, "/v1/count", request, &lagboundv1.CountResponse{})
}

func (h httpClient) Facets(ctx context.Context, request *lagboundv1.FacetsRequest) (*lagboundv1.FacetsResponse, error) {
	return postMessage(ctx, h, "/v1/facets", request, &lagboundv1.FacetsResponse{})
}

func (h httpClient) Search(ctx context.Context, request *lagboundv1.SearchRequest) (*lagboundv1.SearchResponse, error) {
	return postMessage(ctx, h, "/v1/search", request, &lagboundv1.SearchResponse{})
}

func (h httpClient) ReadChanges(
	ctx context.Context, request *lagboundv1.ReadChangesRequest,
) (*lagboundv1.ReadChangesResponse, error) {
	return postMessage(ctx, h, "/v1/changes", request, &lagboundv1.ReadChangesResponse{})
}

func (h httpClient) ReadBackup(
	ctx context.Context, request *lagboundv1.ReadBackupRequest,
) (*lagboundv1.ReadBackupResponse, error) {
	return postMessage(ctx, h, "/v1/backup/read", request, &lagboundv1.ReadBackupResponse{})
}

func (h httpClient) CreatePurge(
	ctx context.Context, request *lagboundv1.CreatePurgeRequest,
) (*lagboundv1.CreatePurgeResponse, error) {
	return postMessage(ctx, h, "/v1/purges", request, &lagboundv1.CreatePurgeResponse{})
}

func (h httpClient) GetPurge(ctx context.Context, request *lagboundv1.GetPurgeRequest) (*lagboundv1.GetPurgeResponse, error) {
	response := &lagboundv1.GetPurgeResponse{}
	return response, h.send(ctx, http.MethodGet, "/v1/purges/"+request.PurgeId, "", nil, response)
}
