package httpapi

import (
	"context"
	"net/http"
	"strconv"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/apierror"
	"github.com/lagbound/lagbound/internal/auth"
	"github.com/lagbound/lagbound/internal/inflight"
	"github.com/lagbound/lagbound/internal/jsonapi"
)

const (
	recordPath = "/v1/records/{id}"
	purgePath  = "/v1/purges/{purge_id}"
)

func listRPCRoutes(service lagboundv1.LagboundServer) []route {
	deleteRoute := newRPCRoute(http.MethodDelete, recordPath, "Delete", parseDelete, service.Delete)
	deleteRoute.queryKeys = []string{"if_version"}
	return []route{
		newRPCRoute(http.MethodPut, recordPath, "Put", parsePut, service.Put),
		newRPCRoute(http.MethodPatch, recordPath, "Patch", parsePatch, service.Patch),
		deleteRoute,
		newRPCRoute(http.MethodGet, recordPath, "Get", parseGet, service.Get),
		newRPCRoute(http.MethodPost, "/v1/write", "Write", parseWrite, newBatchCall(service)),
		newRPCRoute(http.MethodPost, "/v1/read", "Read", newBodyParser(jsonapi.DecodeReadRequest), service.Read),
		newRPCRoute(http.MethodPost, "/v1/query", "Query", newBodyParser(jsonapi.DecodeQueryRequest), service.Query),
		newRPCRoute(http.MethodPost, "/v1/count", "Count", newBodyParser(jsonapi.DecodeCountRequest), service.Count),
		newRPCRoute(http.MethodPost, "/v1/search", "Search", newBodyParser(jsonapi.DecodeSearchRequest), service.Search),
		newRPCRoute(http.MethodPost, "/v1/purges", "CreatePurge", newBodyParser(jsonapi.DecodeCreatePurgeRequest), service.CreatePurge),
		newRPCRoute(http.MethodGet, purgePath, "GetPurge", parseGetPurge, service.GetPurge),
		newRPCRoute(http.MethodDelete, purgePath, "CancelPurge", parseCancelPurge, service.CancelPurge),
		newRPCRoute(http.MethodPost, "/v1/verify", "Verify", parseEmpty[lagboundv1.VerifyRequest], service.Verify),
		newRPCRoute(http.MethodGet, "/v1/status", "Status", parseEmpty[lagboundv1.StatusRequest], service.Status),
		newRPCRoute(http.MethodGet, "/v1/routes", "GetRoutes", parseEmpty[lagboundv1.GetRoutesRequest], service.GetRoutes),
		newRPCRoute(http.MethodPost, "/v1/init", "Init", newBodyParser(jsonapi.DecodeInitRequest), service.Init),
		newRPCRoute(http.MethodPost, "/v1/decommission", "Decommission", newBodyParser(jsonapi.DecodeDecommissionRequest), service.Decommission),
		newRPCRoute(http.MethodPut, indexPath, "AddIndex", parseAddIndex, service.AddIndex),
		newRPCRoute(http.MethodDelete, indexPath, "DropIndex", parseDropIndex, service.DropIndex),
		newRPCRoute(http.MethodPut, expiryPath, "SetExpiry", newBodyParser(jsonapi.DecodeSetExpiryRequest), service.SetExpiry),
		newRPCRoute(http.MethodDelete, expiryPath, "ClearExpiry", parseEmpty[lagboundv1.ClearExpiryRequest], service.ClearExpiry),
		newRPCRoute(http.MethodPost, "/v1/changes", "ReadChanges", newBodyParser(jsonapi.DecodeReadChangesRequest), service.ReadChanges),
		newRPCRoute(http.MethodPost, "/v1/backup/read", "ReadBackup", newBodyParser(jsonapi.DecodeReadBackupRequest), service.ReadBackup),
		newRPCRoute(http.MethodPost, "/v1/restore/begin", "BeginRestore", newBodyParser(jsonapi.DecodeBeginRestoreRequest), service.BeginRestore),
		newRPCRoute(http.MethodPost, "/v1/restore/records", "RestoreRecords", newBodyParser(jsonapi.DecodeRestoreRecordsRequest), service.RestoreRecords),
		newRPCRoute(http.MethodPost, "/v1/restore/finish", "FinishRestore", newBodyParser(jsonapi.DecodeFinishRestoreRequest), service.FinishRestore),
	}
}

func newRPCRoute[Request any, Response proto.Message](
	method, path, rpcName string,
	parse func(*exchange) (Request, error),
	call func(context.Context, Request) (Response, error),
) route {
	serve := func(e *exchange) error {
		request, err := parse(e)
		if err != nil {
			return err
		}
		e.protectConnection()
		response, err := call(e.newCallContext(), request)
		if err != nil {
			return err
		}
		return e.writeResponse(response)
	}
	return route{method: method, path: path, rpcName: rpcName, role: auth.GetRequiredRole(rpcName), class: inflight.GetClass(rpcName), serve: serve}
}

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
	keys := e.request.Header.Values("Idempotency-Key")
	switch {
	case len(keys) == 0:
		return "", nil
	case len(keys) > 1 || !utf8.ValidString(keys[0]):
		return "", apierror.New(apierror.InvalidArgument, "Idempotency-Key is %.100q, expected one value in UTF-8", keys[:min(len(keys), 2)])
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

func parseDelete(e *exchange) (*lagboundv1.DeleteRequest, error) {
	request, err := parseEmpty[lagboundv1.DeleteRequest](e)
	if err != nil {
		return nil, err
	}
	if e.query.Has("if_version") {
		version, err := strconv.ParseUint(e.query.Get("if_version"), 10, 64)
		if err != nil {
			return nil, apierror.New(apierror.InvalidArgument, "if_version is %.100q, expected an integer that is not negative", e.query.Get("if_version"))
		}
		request.IfVersion = &version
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
