package apierror

import (
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// Reason distinguishes causes that share a Code.
type Reason = lagboundv1.ErrorReason

// Release 0.5.0 has no reasons. Its nodes send, and its nodes and clients match, these texts instead,
// which therefore must not change while that release is supported. All but IndexFullMessage start their message.
const (
	TransferTimeoutMessage = "the request timed out after"
	ReusedKeyMessage       = "the idempotency key was already used for a different operation"
	ReusedFailedKeyMessage = "the idempotency key was already used for a different, failed operation"
	IndexFullMessage       = "the records exceed the index memory that --memory-limit allows; " +
		"delete records, or raise the limit"
)

// DroppedEmbeddingMessage ends a shard's refusal of a request that was resolved with an outdated schema.
const DroppedEmbeddingMessage = "the request uses an embedding that was just dropped"

// WithReason returns a copy of e that has reason.
func (e *Error) WithReason(reason Reason) *Error {
	clone := *e
	clone.Reason = reason
	return &clone
}

// GetReasonName returns the public name of reason, such as "INDEX_FULL".
func GetReasonName(reason Reason) string { return strings.TrimPrefix(reason.String(), "ERROR_REASON_") }

// decodeReason returns the reason of message, also if a node of release 0.5.0 has sent it.
func decodeReason(message *lagboundv1.Error) Reason {
	switch text := message.GetMessage(); {
	case message.GetReason() != lagboundv1.ErrorReason_ERROR_REASON_UNSPECIFIED:
	case strings.HasPrefix(text, TransferTimeoutMessage):
		return lagboundv1.ErrorReason_ERROR_REASON_TRANSFER_TIMEOUT
	case strings.HasPrefix(text, ReusedKeyMessage):
		return lagboundv1.ErrorReason_ERROR_REASON_KEY_REUSED
	case strings.HasPrefix(text, ReusedFailedKeyMessage):
		return lagboundv1.ErrorReason_ERROR_REASON_KEY_REUSED_AFTER_FAILURE
	case message.GetCode() != InvalidArgument && strings.HasSuffix(text, IndexFullMessage):
		return lagboundv1.ErrorReason_ERROR_REASON_INDEX_FULL
	}
	return message.GetReason()
}
