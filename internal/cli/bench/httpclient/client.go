// Package httpclient sends the benchmark's requests over the HTTP API. Its methods
// have the signatures and error codes of client.Client, and make one attempt.
package httpclient

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

// Client rotates requests over the nodes, on persistent connections.
type Client struct {
	// ClusterID, unless it is empty, makes the nodes of other clusters refuse the requests.
	ClusterID string

	transport    *http.Transport
	baseURLs     []string
	token        string
	requestCount atomic.Uint64
}

// New returns a client of the HTTP addresses, with the token and TLS settings of config.
func New(addresses []string, config client.Config) *Client {
	c := &Client{transport: &http.Transport{TLSClientConfig: config.TLS}, token: config.Token}
	scheme := "http://"
	if config.TLS != nil {
		scheme = "https://"
	}
	for _, address := range addresses {
		c.baseURLs = append(c.baseURLs, scheme+address)
	}
	return c
}

// Close closes the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// send returns the body of a successful response. A nil body selects GET.
func (c *Client) send(ctx context.Context, path string, body object, idempotencyKey string) ([]byte, error) {
	method, encoded := http.MethodGet, []byte(nil)
	if body != nil {
		var err error
		if encoded, err = json.Marshal(body); err != nil {
			return nil, err
		}
		method = http.MethodPost
	}
	baseURL := c.baseURLs[c.requestCount.Add(1)%uint64(len(c.baseURLs))]
	request, err := http.NewRequestWithContext(ctx, method, baseURL+path, bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	if c.ClusterID != "" {
		request.Header.Set(lagboundv1.ClusterHeader, c.ClusterID)
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	transportCode := client.Unavailable
	if idempotencyKey != "" {
		request.Header.Set("Idempotency-Key", idempotencyKey)
		transportCode = client.OutcomeUnknown
	}
	var data []byte
	response, err := c.transport.RoundTrip(request)
	if err == nil {
		defer response.Body.Close()
		data, err = io.ReadAll(response.Body)
	}
	if err != nil {
		return nil, &client.Error{Code: transportCode, Message: fmt.Sprintf("%s %s: %s", method, request.URL, err)}
	}
	if response.StatusCode == http.StatusOK {
		return data, nil
	}
	var failure result
	if json.Unmarshal(data, &failure) != nil || failure.Error == nil {
		return nil, &client.Error{
			Code:    transportCode,
			Message: fmt.Sprintf("%s %s: status %d with body %.200q", method, request.URL, response.StatusCode, data),
		}
	}
	return nil, client.GetResultError(failure.toProto())
}

// post sends body, and decodes a response that contains no record.
func post[Response any](ctx context.Context, c *Client, path string, body object, idempotencyKey string) (*Response, error) {
	data, err := c.send(ctx, path, body, idempotencyKey)
	if err != nil {
		return nil, err
	}
	response := new(Response)
	return response, json.Unmarshal(data, response)
}

// Write sends one batch. A failure of the request becomes the result of each operation.
func (c *Client) Write(ctx context.Context, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
	decoded, err := post[struct{ Results []result }](ctx, c, "/v1/write", encodeWrite(request), request.GetIdempotencyKey())
	if err == nil && len(decoded.Results) != len(request.GetOperations()) {
		err = fmt.Errorf("write returned %d results; expected %d", len(decoded.Results), len(request.GetOperations()))
	}
	response := &lagboundv1.WriteResponse{}
	for i := range request.GetOperations() {
		if err != nil {
			response.Results = append(response.Results, &lagboundv1.OperationResult{Error: encodeWriteError(err)})
		} else {
			response.Results = append(response.Results, decoded.Results[i].toProto())
		}
	}
	return response, nil
}

func encodeWriteError(err error) *lagboundv1.Error {
	if failure, ok := errors.AsType[*client.Error](err); ok {
		return &lagboundv1.Error{
			Code: failure.Code, Message: failure.Message, RetryAfterMs: uint32(failure.RetryAfter / time.Millisecond),
		}
	}
	return &lagboundv1.Error{Code: client.OutcomeUnknown, Message: err.Error()}
}

// Get reads one record.
func (c *Client) Get(ctx context.Context, request *lagboundv1.GetRequest) (*lagboundv1.GetResponse, error) {
	data, err := c.send(ctx, "/v1/records/"+url.PathEscape(request.GetId()), nil, "")
	if err != nil {
		return nil, err
	}
	record, err := jsonapi.DecodeRecord(jsonapi.NewInput(data))
	return &lagboundv1.GetResponse{Record: record}, err
}

// Query returns one page.
func (c *Client) Query(ctx context.Context, request *lagboundv1.QueryRequest) (*lagboundv1.QueryResponse, error) {
	return c.fetchPage(ctx, "/v1/query", encodeQuery(request))
}

// Search returns the nearest records.
func (c *Client) Search(ctx context.Context, request *lagboundv1.SearchRequest) (*lagboundv1.SearchResponse, error) {
	page, err := c.fetchPage(ctx, "/v1/search", encodeSearch(request))
	return &lagboundv1.SearchResponse{Records: page.GetRecords()}, err
}

func (c *Client) fetchPage(ctx context.Context, path string, body object) (*lagboundv1.QueryResponse, error) {
	data, err := c.send(ctx, path, body, "")
	if err != nil {
		return nil, err
	}
	return jsonapi.DecodeRecordPage(jsonapi.NewInput(data))
}

// Count counts the records that match a filter.
func (c *Client) Count(ctx context.Context, request *lagboundv1.CountRequest) (*lagboundv1.CountResponse, error) {
	return post[lagboundv1.CountResponse](ctx, c, "/v1/count", encodeOptions(request), "")
}

// Verify compares the indexes with the base data.
func (c *Client) Verify(ctx context.Context, _ *lagboundv1.VerifyRequest) (*lagboundv1.VerifyResponse, error) {
	return post[lagboundv1.VerifyResponse](ctx, c, "/v1/verify", object{}, "")
}
