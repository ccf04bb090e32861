package httpapi

import (
	"context"
	"strconv"
	"unicode/utf8"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

func newBodyParser[Request any](decode func(jsonapi.Input) (Request, error)) func(*exchange) (Request, error) {
	return func(e *exchange) (Request, error) { return decodeBody(e, decode) }
}

// parseEmpty refuses a body with keys, such as an if_version meant for a delete.
func parseEmpty[Request any](e *exchange) (*Request, error) {
	if e.request.ContentLength == 0 {
		return new(Request), nil
	}
	return decodeBody(e, jsonapi.DecodeEmptyRequest[Request])
}

// getID returns the path parameter. Its length is for the service to check.
func (e *exchange) getID() (string, error) {
	if !utf8.ValidString(e.pathParameter) {
		return "", apierror.New(apierror.InvalidArgument, "id is %.100q, expected UTF-8", e.pathParameter)
	}
	return e.pathParameter, nil
}

func (e *exchange) getIdempotencyKey() (string, error) {
	keys := e.request.Header.Values(lagboundv1.IdempotencyKeyHeader)
	switch {
	case len(keys) == 0:
		return "", nil
	case len(keys) > 1 || !utf8.ValidString(keys[0]):
		return "", apierror.New(apierror.InvalidArgument, "Idempotency-Key is %.100q, expected one value in UTF-8",
			keys[:min(len(keys), 2)])
	default:
		return keys[0], nil
	}
}

func (e *exchange) getIDAndKey() (id, idempotencyKey string, err error) {
	if id, err = e.getID(); err == nil {
		idempotencyKey, err = e.getIdempotencyKey()
	}
	return id, idempotencyKey, err
}

func parsePut(e *exchange) (*lagboundv1.PutRequest, error) {
	request, err := decodeBody(e, jsonapi.DecodePutRequest)
	if err == nil {
		request.Id, request.IdempotencyKey, err = e.getIDAndKey()
	}
	return request, err
}

func parsePatch(e *exchange) (*lagboundv1.PatchRequest, error) {
	request, err := decodeBody(e, jsonapi.DecodePatchRequest)
	if err == nil {
		request.Id, request.IdempotencyKey, err = e.getIDAndKey()
	}
	return request, err
}

// parseVersion returns nil if the query lacks key.
func (e *exchange) parseVersion(key string) (*uint64, error) {
	if !e.query.Has(key) {
		return nil, nil
	}
	version, err := strconv.ParseUint(e.query.Get(key), 10, 64)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument,
			"%s is %.100q, expected an integer that is not negative", key, e.query.Get(key))
	}
	return &version, nil
}

func parseDelete(e *exchange) (*lagboundv1.DeleteRequest, error) {
	request, err := parseEmpty[lagboundv1.DeleteRequest](e)
	if err != nil {
		return nil, err
	}
	if request.IfVersion, err = e.parseVersion("if_version"); err != nil {
		return nil, err
	}
	if request.SourceVersion, err = e.parseVersion("source_version"); err != nil {
		return nil, err
	}
	request.Id, request.IdempotencyKey, err = e.getIDAndKey()
	return request, err
}

func parseGet(e *exchange) (*lagboundv1.GetRequest, error) {
	request, err := parseEmpty[lagboundv1.GetRequest](e)
	if err == nil {
		request.Id, err = e.getID()
	}
	return request, err
}

func parseStatus(e *exchange) (*lagboundv1.StatusRequest, error) {
	request, err := parseEmpty[lagboundv1.StatusRequest](e)
	if err != nil || !e.query.Has("linearizable") {
		return request, err
	}
	text := e.query.Get("linearizable")
	if request.Linearizable, err = strconv.ParseBool(text); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "linearizable is %.100q, expected true or false", text)
	}
	return request, nil
}

func parseGetPurge(e *exchange) (*lagboundv1.GetPurgeRequest, error) {
	request, err := parseEmpty[lagboundv1.GetPurgeRequest](e)
	if err == nil {
		request.PurgeId, err = e.getID()
	}
	return request, err
}

func parseCancelPurge(e *exchange) (*lagboundv1.CancelPurgeRequest, error) {
	request, err := parseEmpty[lagboundv1.CancelPurgeRequest](e)
	if err == nil {
		request.PurgeId, err = e.getID()
	}
	return request, err
}

func parseGetUpdate(e *exchange) (*lagboundv1.GetUpdateRequest, error) {
	request, err := parseEmpty[lagboundv1.GetUpdateRequest](e)
	if err == nil {
		request.UpdateId, err = e.getID()
	}
	return request, err
}

func parseCancelUpdate(e *exchange) (*lagboundv1.CancelUpdateRequest, error) {
	request, err := parseEmpty[lagboundv1.CancelUpdateRequest](e)
	if err == nil {
		request.UpdateId, err = e.getID()
	}
	return request, err
}

// batch is a write with the errors of the operations that failed to decode.
type batch struct {
	request         *lagboundv1.WriteRequest
	operationErrors jsonapi.OperationErrors
}

func parseWrite(e *exchange) (batch, error) {
	parsed, err := decodeBody(e, func(input jsonapi.Input) (batch, error) {
		request, operationErrors, err := jsonapi.DecodeWriteRequest(input)
		return batch{request, operationErrors}, err
	})
	if err == nil {
		parsed.request.IdempotencyKey, err = e.getIdempotencyKey()
	}
	return parsed, err
}

func newBatchCall(service lagboundv1.LagboundServer) func(context.Context, batch) (*lagboundv1.WriteResponse, error) {
	return func(ctx context.Context, parsed batch) (*lagboundv1.WriteResponse, error) {
		response, err := service.Write(ctx, parsed.request)
		parsed.operationErrors.Apply(response)
		return response, err
	}
}
