package httpapi

import (
	"context"
	"net/http"

	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/frontend/auth"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

const (
	recordPath = "/v1/records/{id}"
	updatePath = "/v1/updates/{update_id}"
	purgePath  = "/v1/purges/{purge_id}"
)

func listRPCRoutes(service lagboundv1.LagboundServer) []route {
	deleteRoute := newRPCRoute(http.MethodDelete, recordPath, "Delete", parseDelete, service.Delete)
	deleteRoute.queryKeys = []string{"if_version", "source_version"}
	statusRoute := newRPCRoute(http.MethodGet, "/v1/status", "Status", parseStatus, service.Status)
	statusRoute.queryKeys = []string{"linearizable"}
	return []route{
		newRPCRoute(http.MethodPut, recordPath, "Put", parsePut, service.Put),
		newRPCRoute(http.MethodPatch, recordPath, "Patch", parsePatch, service.Patch),
		deleteRoute,
		newRPCRoute(http.MethodGet, recordPath, "Get", parseGet, service.Get),
		newRPCRoute(http.MethodPost, "/v1/write", "Write", parseWrite, newBatchCall(service)),
		newRPCRoute(http.MethodPost, "/v1/read", "Read", newBodyParser(jsonapi.DecodeReadRequest), service.Read),
		newRPCRoute(http.MethodPost, "/v1/query", "Query", newBodyParser(jsonapi.DecodeQueryRequest), service.Query),
		newRPCRoute(http.MethodPost, "/v1/count", "Count", newBodyParser(jsonapi.DecodeCountRequest), service.Count),
		newRPCRoute(http.MethodPost, "/v1/facets", "Facets", newBodyParser(jsonapi.DecodeFacetsRequest), service.Facets),
		newRPCRoute(http.MethodPost, "/v1/search", "Search", newBodyParser(jsonapi.DecodeSearchRequest), service.Search),
		newRPCRoute(http.MethodPost, "/v1/suggest", "Suggest", newBodyParser(jsonapi.DecodeSuggestRequest), service.Suggest),
		newRPCRoute(http.MethodPost, "/v1/purges", "CreatePurge", newBodyParser(jsonapi.DecodeCreatePurgeRequest),
			service.CreatePurge),
		newRPCRoute(http.MethodGet, purgePath, "GetPurge", parseGetPurge, service.GetPurge),
		newRPCRoute(http.MethodDelete, purgePath, "CancelPurge", parseCancelPurge, service.CancelPurge),
		newRPCRoute(http.MethodPost, "/v1/updates", "CreateUpdate",
			newBodyParser(jsonapi.DecodeCreateUpdateRequest), service.CreateUpdate),
		newRPCRoute(http.MethodGet, updatePath, "GetUpdate", parseGetUpdate, service.GetUpdate),
		newRPCRoute(http.MethodDelete, updatePath, "CancelUpdate", parseCancelUpdate, service.CancelUpdate),
		newRPCRoute(http.MethodPost, "/v1/verify", "Verify", parseEmpty[lagboundv1.VerifyRequest], service.Verify),
		statusRoute,
		newRPCRoute(http.MethodGet, "/v1/routes", "GetRoutes", parseEmpty[lagboundv1.GetRoutesRequest], service.GetRoutes),
		newRPCRoute(http.MethodPost, "/v1/finalize-upgrade", "FinalizeUpgrade",
			parseEmpty[lagboundv1.FinalizeUpgradeRequest], service.FinalizeUpgrade),
		newRPCRoute(http.MethodPost, "/v1/init", "Init", newBodyParser(jsonapi.DecodeInitRequest), service.Init),
		newRPCRoute(http.MethodPost, "/v1/decommission", "Decommission", newBodyParser(jsonapi.DecodeDecommissionRequest),
			service.Decommission),
		newRPCRoute(http.MethodPost, "/v1/resume", "Resume", newBodyParser(jsonapi.DecodeResumeRequest), service.Resume),
		newRPCRoute(http.MethodPost, "/v1/recover", "Recover", newBodyParser(jsonapi.DecodeRecoverRequest), service.Recover),
		newRPCRoute(http.MethodPost, "/v1/fork", "Fork", newBodyParser(jsonapi.DecodeForkRequest), service.Fork),
		newRPCRoute(http.MethodPut, indexPath, "AddIndex", parseAddIndex, service.AddIndex),
		newRPCRoute(http.MethodDelete, indexPath, "DropIndex", parseDropIndex, service.DropIndex),
		newRPCRoute(http.MethodPut, "/v1/text", "SetText", newBodyParser(jsonapi.DecodeSetTextRequest), service.SetText),
		newRPCRoute(http.MethodPut, embeddingPath, "AddEmbedding", parseAddEmbedding, service.AddEmbedding),
		newRPCRoute(http.MethodDelete, embeddingPath, "DropEmbedding", parseDropEmbedding, service.DropEmbedding),
		newRPCRoute(http.MethodPut, expiryPath, "SetExpiry", newBodyParser(jsonapi.DecodeSetExpiryRequest), service.SetExpiry),
		newRPCRoute(http.MethodDelete, expiryPath, "ClearExpiry", parseEmpty[lagboundv1.ClearExpiryRequest], service.ClearExpiry),
		newRPCRoute(http.MethodPost, "/v1/changes", "ReadChanges", newBodyParser(jsonapi.DecodeReadChangesRequest),
			service.ReadChanges),
		newRPCRoute(http.MethodPost, "/v1/backup/read", "ReadBackup", newBodyParser(jsonapi.DecodeReadBackupRequest),
			service.ReadBackup),
		newRPCRoute(http.MethodPost, "/v1/restore/begin", "BeginRestore", newBodyParser(jsonapi.DecodeBeginRestoreRequest),
			service.BeginRestore),
		newRPCRoute(http.MethodPost, "/v1/restore/records", "RestoreRecords",
			newBodyParser(jsonapi.DecodeRestoreRecordsRequest), service.RestoreRecords),
		newRPCRoute(http.MethodPost, "/v1/restore/finish", "FinishRestore", newBodyParser(jsonapi.DecodeFinishRestoreRequest),
			service.FinishRestore),
		newRPCRoute(http.MethodPost, "/v1/restore/abort", "AbortRestore", newBodyParser(jsonapi.DecodeAbortRestoreRequest),
			service.AbortRestore),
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
		if err := e.class.CheckCallStart(e.request.Header.Values(lagboundv1.CallStartHeader)); err != nil {
			return err
		}
		response, err := call(e.newCallContext(), request)
		if err != nil {
			return err
		}
		return e.writeResponse(response)
	}
	return route{
		method: method, path: path, rpcName: rpcName, role: auth.GetRequiredRole(rpcName),
		class: inflight.GetClass(rpcName), serve: serve,
	}
}
