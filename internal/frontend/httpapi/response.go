package httpapi

import (
	"cmp"
	"io"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/coordinator/spill"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

const (
	jsonContentType = "application/json"

	// net/http discards an unread body of less than this size by itself.
	maxAutomaticDrainBytes = 256 << 10
	maxDrainBytes          = 8 * record.MaxRequestBytes
	drainTimeout           = 2 * time.Second

	// Heap sizes of a response's parts, with their share of the output buffer.
	recordHeapBytes  = 768
	fieldHeapBytes   = 160
	elementHeapBytes = 16
	resultHeapBytes  = 128
	// reportItemHeapBytes is the size of a shard, a replica or a route in a report.
	reportItemHeapBytes = 96
)

var statusCodes = map[apierror.Code]int{
	apierror.InvalidArgument:  http.StatusBadRequest,
	apierror.Unauthenticated:  http.StatusUnauthorized,
	apierror.PermissionDenied: http.StatusForbidden,
	apierror.NotFound:         http.StatusNotFound,
	apierror.VersionConflict:  http.StatusConflict,
	apierror.Overloaded:       http.StatusTooManyRequests,
	apierror.Unavailable:      http.StatusServiceUnavailable,
	apierror.OutcomeUnknown:   http.StatusGatewayTimeout,
	apierror.CapacityExceeded: http.StatusInsufficientStorage,
	apierror.CursorExpired:    http.StatusGone,
}

// writeResponse keeps response charged to the budget until the client has read it.
func (e *exchange) writeResponse(response proto.Message) error {
	size, load := estimateHeapBytes(response), jsonapi.RecordLoader(nil)
	if e.spillFile != nil && !e.spillFile.IsEmpty() {
		size, load = size+spill.LoadBytes, e.spillFile.Load
	}
	var err error
	if inflight.IsReport(response) {
		err = e.reservation.SwitchToReport(response, size)
	} else {
		err = e.reservation.SwitchToResponse(size)
	}
	if err != nil {
		return err
	}
	e.writer.Header().Set("Content-Type", jsonContentType)
	transfer := e.limiter.StartTransfer(func(*inflight.Transfer) { e.setDeadline(0) })
	err = jsonapi.WriteLoadedResponse(progressWriter{e.writer, transfer}, response, load)
	if transfer.Stop() || err != nil {
		// The status is sent, so only a closed connection can report the failure.
		panic(http.ErrAbortHandler)
	}
	return nil
}

type progressWriter struct {
	writer   io.Writer
	transfer *inflight.Transfer
}

func (w progressWriter) Write(data []byte) (int, error) {
	count, err := w.writer.Write(data)
	w.transfer.AddProgress(count)
	return count, err
}

func estimateHeapBytes(response proto.Message) (size int64) {
	switch response := response.(type) {
	case *lagboundv1.GetResponse:
		size = estimateRecordBytes(response.GetRecord())
	case *lagboundv1.ReadResponse:
		for _, result := range response.GetRecords() {
			size += estimateRecordBytes(result.GetRecord())
		}
	case interface{ GetRecords() []*lagboundv1.Record }:
		for _, listing := range response.GetRecords() {
			size += estimateRecordBytes(listing)
		}
	case *lagboundv1.WriteResponse:
		for _, result := range response.GetResults() {
			size += int64(resultHeapBytes + len(result.GetError().GetMessage()))
		}
	case *lagboundv1.StatusResponse:
		size = int64(proto.Size(response))
		for _, shard := range response.GetShards() {
			size += reportItemHeapBytes * int64(1+len(shard.GetReplicas()))
		}
	case *lagboundv1.GetRoutesResponse:
		size = int64(proto.Size(response) + reportItemHeapBytes*len(response.GetRoutes()))
	default:
		size = int64(proto.Size(response))
	}
	return size
}

func estimateRecordBytes(listing *lagboundv1.Record) int64 {
	size := recordHeapBytes + len(listing.GetId()) + 4*len(listing.GetEmbedding()) + len(listing.GetPayload()) +
		lagboundv1.MeasureEmbeddings(listing.GetEmbeddings())
	for _, value := range listing.GetFields() {
		size += fieldHeapBytes + len(value.GetKeyword()) + len(value.GetText())
		for _, keyword := range value.GetKeywordList().GetKeywords() {
			size += elementHeapBytes + len(keyword)
		}
	}
	return int64(size)
}

// writeError sends err, then discards the rest of a large body, since many
// clients read no response until they have sent all of their request.
func (e *exchange) writeError(err *apierror.Error) {
	body := append(jsonapi.AppendError(nil, err), '\n')
	header := e.writer.Header()
	header.Set("Content-Type", jsonContentType)
	header.Set("Content-Length", strconv.Itoa(len(body)))
	if err.Code == apierror.Overloaded || err.RetryAfter > 0 {
		header.Set("Retry-After", strconv.Itoa(max(1, int((err.RetryAfter+time.Second-1)/time.Second))))
	}
	if err.Code == apierror.Unauthenticated {
		header.Set("WWW-Authenticate", "Bearer")
	}
	length := e.request.ContentLength
	hasUnreadBody := length != 0 && !e.body.isComplete
	mustDrain := hasUnreadBody && (length < 0 || length-e.body.byteCount >= maxAutomaticDrainBytes)
	if mustDrain || e.body.isTimedOut {
		header.Set("Connection", "close")
	}
	if hasUnreadBody && !e.body.isTimedOut {
		e.setReadDeadline(drainTimeout)
	}
	status := cmp.Or(e.errorStatus, statusCodes[err.Code], http.StatusInternalServerError)
	if err.TooLarge {
		status = http.StatusRequestEntityTooLarge
	} else if err.NodeTime != "" {
		status = http.StatusPreconditionRequired // A proxy would take status 503 for a failure of the node.
	}
	e.writer.WriteHeader(status)
	// Each failure below means that the client is gone or has stopped sending.
	if _, writeError := e.writer.Write(body); writeError == nil && mustDrain &&
		http.NewResponseController(e.writer).Flush() == nil {
		_, _ = io.CopyN(io.Discard, e.request.Body, maxDrainBytes)
	}
}
