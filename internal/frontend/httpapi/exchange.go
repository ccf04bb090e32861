package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/callstart"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/coordinator/spill"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
	"github.com/lagbound/lagbound/internal/frontend/metrics"
	"github.com/lagbound/lagbound/internal/frontend/tracing"
)

// exchange is one request and its response.
type exchange struct {
	writer        http.ResponseWriter
	request       *http.Request
	pathParameter string
	query         url.Values
	// ctx is the request's context with its trace, which may be nil.
	ctx   context.Context
	trace *tracing.Request

	limiter     *inflight.Limiter
	class       inflight.Class
	reservation *inflight.Reservation
	// spillArea may be nil. spillFile is set by newCallContext.
	spillArea *spill.Area
	spillFile *spill.File
	// protectedConnection is set while the connection is exempt from eviction.
	protectedConnection *inflight.Connection

	// requests is nil until the route is known.
	requests *metrics.Requests
	body     bodyReader
	// corrections are those of the embeddings in the body.
	corrections vector.Corrections
	// errorStatus, if not 0, overrides the status that the error's code implies.
	errorStatus int
}

// protectConnection is called once the client has sent its body or a prefix of
// it, so connections that only trickle bytes are evicted like idle ones.
func (e *exchange) protectConnection() {
	if connection, ok := e.request.Context().Value(connectionKey{}).(*inflight.Connection); ok && e.protectedConnection == nil {
		e.protectedConnection = connection
		connection.BeginRequest()
	}
}

// newCallContext returns the context of the service's call, in which a read may spill.
func (e *exchange) newCallContext() context.Context {
	ctx := request.WithCorrections(inflight.WithReservation(e.ctx, e.reservation), e.corrections)
	ctx = callstart.WithHeader(ctx, e.request.Header.Values(lagboundv1.CallStartHeader))
	if e.class == inflight.Control {
		ctx = request.WithAdminKeys(ctx, e.request.Header.Values(lagboundv1.IdempotencyKeyHeader))
	}
	if e.spillArea != nil && e.class == inflight.Read {
		ctx, e.spillFile = e.spillArea.NewFile(ctx)
	}
	return ctx
}

func (e *exchange) release() {
	if e.spillFile != nil {
		_ = e.spillFile.Close() // The file is unlinked, and is not read again.
	}
	e.reservation.Release()
	if e.protectedConnection != nil {
		e.protectedConnection.EndRequest()
	}
}

// setDeadline bounds the remaining reads and writes of the exchange. It can fail
// only on a closed connection, where they fail anyway.
func (e *exchange) setDeadline(timeout time.Duration) {
	e.setReadDeadline(timeout)
	_ = http.NewResponseController(e.writer).SetWriteDeadline(time.Now().Add(timeout))
}

func (e *exchange) setReadDeadline(timeout time.Duration) {
	_ = http.NewResponseController(e.writer).SetReadDeadline(time.Now().Add(timeout))
}

// decodeBody runs decode on the body, within the limits of size, memory and time.
func decodeBody[T any](e *exchange, decode func(jsonapi.Input) (T, error)) (result T, err error) {
	if encoding := e.request.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		return result, apierror.New(apierror.InvalidArgument, "Content-Encoding is %.20q, expected an uncompressed body", encoding)
	}
	if length := e.request.ContentLength; length >= inflight.PrefixBytes {
		// Refuse at once what would be refused after its prefix had been decoded.
		if err := e.reservation.ReserveBody(length, jsonapi.EstimateCharge(length)); err != nil {
			return result, err
		}
		e.reservation.ReleaseUnused()
	}
	transfer := e.limiter.StartTransfer(func(*inflight.Transfer) { e.setReadDeadline(0) })
	e.body = bodyReader{exchange: e, transfer: transfer}
	result, err = decode(jsonapi.Input{Reader: &e.body, Charge: e.reservation.Charge, Corrections: &e.corrections})
	if e.body.isTimedOut = transfer.Stop(); e.body.isTimedOut {
		return result, transfer.NewTimeoutError()
	}
	if err == nil {
		err = e.reservation.ChargeFilter(result)
	}
	e.reservation.ReleaseUnused()
	return result, err
}

// bodyReader enforces the size limit, and reserves the declared length of a body
// once its prefix has arrived.
type bodyReader struct {
	exchange   *exchange
	transfer   *inflight.Transfer
	byteCount  int64
	isComplete bool
	isTimedOut bool
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	e := r.exchange
	count, err := e.request.Body.Read(buffer)
	r.transfer.AddProgress(count)
	wasInPrefix := r.byteCount < inflight.PrefixBytes
	r.byteCount += int64(count)
	r.isComplete = errors.Is(err, io.EOF)
	if err != nil && !r.isComplete {
		return 0, apierror.New(apierror.InvalidArgument, "the body is incomplete after %d bytes: %v", r.byteCount, err)
	}
	if sizeError := inflight.CheckRequestSize(r.byteCount); sizeError != nil {
		return 0, sizeError
	}
	if wasInPrefix && r.byteCount >= inflight.PrefixBytes {
		e.protectConnection()
		length := e.request.ContentLength
		if reserveError := e.reservation.ReserveBody(length, jsonapi.EstimateCharge(length)); reserveError != nil {
			return 0, reserveError
		}
	}
	return count, err
}
