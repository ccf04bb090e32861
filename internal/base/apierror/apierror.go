// Package apierror defines the error that every interface reports, and its
// gRPC form.
package apierror

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// Code classifies an error, and says whether a write was applied.
type Code = lagboundv1.ErrorCode

// The codes of the public interface.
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

var grpcCodes = map[Code]codes.Code{
	InvalidArgument:  codes.InvalidArgument,
	Unauthenticated:  codes.Unauthenticated,
	PermissionDenied: codes.PermissionDenied,
	NotFound:         codes.NotFound,
	VersionConflict:  codes.Aborted,
	Overloaded:       codes.ResourceExhausted,
	Unavailable:      codes.Unavailable,
	OutcomeUnknown:   codes.DeadlineExceeded,
	CapacityExceeded: codes.FailedPrecondition,
	CursorExpired:    codes.OutOfRange,
}

// Error is a failure that a client can act on.
type Error struct {
	Code    Code
	Reason  Reason
	Message string
	// RetryAfter is how long to wait before a retry, or 0.
	RetryAfter time.Duration
	// NodeTime is a reading of the node's clock, if it refused a write for its lagboundv1.CallStartHeader.
	NodeTime string
	// TooLarge marks an InvalidArgument that exceeds a limit in bytes.
	TooLarge bool
	// DependsOnSchema marks an error that a newer schema may not give. It is not sent.
	DependsOnSchema bool
}

// New returns an error with a formatted message.
func New(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewOverloaded returns an Overloaded error with a retry delay.
func NewOverloaded(retryAfter time.Duration, format string, arguments ...any) *Error {
	return &Error{Code: Overloaded, Message: fmt.Sprintf(format, arguments...), RetryAfter: retryAfter}
}

// NewTooLarge returns an InvalidArgument error for a limit in bytes that was exceeded.
func NewTooLarge(format string, arguments ...any) *Error {
	return &Error{Code: InvalidArgument, Message: fmt.Sprintf(format, arguments...), TooLarge: true}
}

// GetCodeName returns the public name of code, such as "NOT_FOUND".
func GetCodeName(code Code) string { return strings.TrimPrefix(code.String(), "ERROR_CODE_") }

func (e *Error) Error() string { return GetCodeName(e.Code) + ": " + e.Message }

// ToProto returns e as a message.
func (e *Error) ToProto() *lagboundv1.Error {
	return &lagboundv1.Error{
		Code:         e.Code,
		Reason:       e.Reason,
		Message:      strings.ToValidUTF8(e.Message, "\uFFFD"),
		RetryAfterMs: uint32(e.RetryAfter.Milliseconds()),
		NodeTime:     e.NodeTime,
	}
}

// FromProto is the inverse of ToProto.
func FromProto(message *lagboundv1.Error) *Error {
	return &Error{
		Code:       message.GetCode(),
		Reason:     message.GetReason(),
		Message:    message.GetMessage(),
		RetryAfter: time.Duration(message.GetRetryAfterMs()) * time.Millisecond,
		NodeTime:   message.GetNodeTime(),
	}
}

// GRPCStatus lets a gRPC handler return e directly.
func (e *Error) GRPCStatus() *status.Status {
	plain := status.New(grpcCodes[e.Code], e.Error())
	detailed, err := plain.WithDetails(e.ToProto())
	if err != nil {
		return plain
	}
	return detailed
}

// From returns the Error that err wraps or that its gRPC status carries. Any
// other non-nil err becomes an Error with the code fallback.
func From(err error, fallback Code) *Error {
	if apiError, ok := errors.AsType[*Error](err); ok {
		return apiError
	}
	grpcStatus := status.Convert(err)
	for _, detail := range grpcStatus.Details() {
		if message, ok := detail.(*lagboundv1.Error); ok {
			return FromProto(message)
		}
	}
	return &Error{Code: fallback, Message: grpcStatus.Message()}
}
