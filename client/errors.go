package client

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/retry"
)

// Code classifies an Error, and says whether a write was applied.
type Code = lagboundv1.ErrorCode

// The error codes. A write that fails with OutcomeUnknown may have been applied,
// or may still be. With any other code it was not applied.
const (
	InvalidArgument  = lagboundv1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	Unauthenticated  = lagboundv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED
	PermissionDenied = lagboundv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	NotFound         = lagboundv1.ErrorCode_ERROR_CODE_NOT_FOUND
	VersionConflict  = lagboundv1.ErrorCode_ERROR_CODE_VERSION_CONFLICT
	Overloaded       = lagboundv1.ErrorCode_ERROR_CODE_OVERLOADED
	Unavailable      = lagboundv1.ErrorCode_ERROR_CODE_UNAVAILABLE
	OutcomeUnknown   = lagboundv1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	CapacityExceeded = lagboundv1.ErrorCode_ERROR_CODE_CAPACITY_EXCEEDED
	CursorExpired    = lagboundv1.ErrorCode_ERROR_CODE_CURSOR_EXPIRED
)

// Reason distinguishes causes that share a Code. Its values are the lagboundv1.ErrorReason constants.
type Reason = lagboundv1.ErrorReason

// Error is the failure of a call or of one operation. If the call's context
// ended, it wraps the context's error.
type Error struct {
	Code Code
	// Reason is 0 if Code says all that a program can act on.
	Reason  Reason
	Message string
	// RetryAfter is the delay that the cluster requests before a retry, or 0.
	RetryAfter time.Duration

	cause error
}

func (e *Error) Error() string { return apierror.GetCodeName(e.Code) + ": " + e.Message }

func (e *Error) Unwrap() error { return e.cause }

// IsRetryable reports whether the same request, with the same idempotency key,
// may succeed later.
func (e *Error) IsRetryable() bool { return retry.IsRetryable(e.Code) }

// GetCode returns the code of the Error that err wraps, or 0 if it wraps none.
func GetCode(err error) Code {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Code
	}
	return lagboundv1.ErrorCode_ERROR_CODE_UNSPECIFIED
}

// GetReason returns the reason of the Error that err wraps, or 0 if it wraps none.
func GetReason(err error) Reason {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Reason
	}
	return lagboundv1.ErrorReason_ERROR_REASON_UNSPECIFIED
}

// GetResultError returns the *Error of one operation, or nil if it succeeded.
func GetResultError(result *lagboundv1.OperationResult) error {
	if result.GetError() == nil {
		return nil
	}
	return decodeError(result.GetError())
}

// GetFirstError returns the error of the first operation that failed, or nil.
func GetFirstError(response *lagboundv1.WriteResponse) error {
	for index, result := range response.GetResults() {
		if err := GetResultError(result); err != nil {
			return fmt.Errorf("operations[%d]: %w", index, err)
		}
	}
	return nil
}

func newError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func decodeError(message *lagboundv1.Error) *Error {
	decoded := apierror.FromProto(message)
	return &Error{Code: decoded.Code, Reason: decoded.Reason, Message: decoded.Message, RetryAfter: decoded.RetryAfter}
}

func (e *Error) encode() *lagboundv1.Error {
	return (&apierror.Error{Code: e.Code, Reason: e.Reason, Message: e.Message, RetryAfter: e.RetryAfter}).ToProto()
}

// markUnknown returns e as the failure of a write that another attempt may have
// applied. A refusal describes only the attempt that received it, so the result only wraps it.
func (e *Error) markUnknown() *Error {
	if e.Code == OutcomeUnknown {
		return e
	}
	unknown := newError(OutcomeUnknown, "an attempt may have been applied, and the last attempt failed with %s", e)
	unknown.RetryAfter, unknown.cause = e.RetryAfter, e
	return unknown
}

// findServerError returns the Error that a node attached to err, or nil.
func findServerError(err error) *Error {
	for _, detail := range status.Convert(err).Details() {
		if message, ok := detail.(*lagboundv1.Error); ok {
			return decodeError(message)
		}
	}
	return nil
}

// convertTransportError classifies a gRPC error that carries no Error.
func convertTransportError(err error, address string, mayBeApplied bool) *Error {
	grpcStatus := status.Convert(err)
	code := Unavailable
	switch {
	case grpcStatus.Code() == codes.Unauthenticated:
		code = Unauthenticated
	case grpcStatus.Code() == codes.PermissionDenied:
		code = PermissionDenied
	case grpcStatus.Code() == codes.InvalidArgument || grpcStatus.Code() == codes.Unimplemented:
		code = InvalidArgument
	case mayBeApplied:
		code = OutcomeUnknown
	}
	return newError(code, "endpoint %s: %s", address, grpcStatus.Message())
}

// checkRequest returns an InvalidArgument error if the request itself explains
// the gRPC code, because it is too large or cannot be encoded.
func checkRequest(request proto.Message, code codes.Code) *Error {
	if code != codes.Internal && code != codes.ResourceExhausted {
		return nil
	}
	encoded, err := proto.Marshal(request)
	if err != nil {
		return newError(InvalidArgument, "request cannot be encoded: %s", err)
	}
	if len(encoded) > record.MaxRequestBytes {
		return newError(InvalidArgument, "request has %d bytes, the limit is %d", len(encoded), record.MaxRequestBytes)
	}
	return nil
}
