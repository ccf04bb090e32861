package lagboundv1

import (
	"slices"

	"google.golang.org/protobuf/proto"
)

// UnreadPayload is the JSON text that stands for a payload that was not read. A write with it keeps the stored payload.
// It has 128 random bits, so no other payload equals it by accident.
const UnreadPayload = `"$lagbound:unread:ca0d96d97428dacf32be0d080f039561"`

// unreadEmbedding is finite, so that every serialization keeps it, and random, so that no embedding equals it by accident.
var unreadEmbedding = []float32{-7.401593e37, 2.918467e-31, -5.063829e23, -8.274051e-19, 3.645718e29}

// NewUnreadEmbedding returns the value that stands for an embedding that was not read.
// A write with it keeps the stored embedding.
func NewUnreadEmbedding() []float32 { return slices.Clone(unreadEmbedding) }

// IsUnreadEmbedding reports whether embedding equals NewUnreadEmbedding().
func IsUnreadEmbedding(embedding []float32) bool { return slices.Equal(embedding, unreadEmbedding) }

// HasEmbedding reports whether r holds an embedding, as opposed to none or an unread one.
func (r *Record) HasEmbedding() bool {
	return len(r.GetEmbedding()) > 0 && !IsUnreadEmbedding(r.Embedding)
}

// HasPayload reports whether r holds a payload, as opposed to none or UnreadPayload.
func (r *Record) HasPayload() bool { return r.GetPayload() != "" && r.Payload != UnreadPayload }

// KeepUnreadParts converts a put or patch that has an unread part, or PartialKey, to a patch of all that it has.
// It returns any other operation as it is.
func (o *Operation) KeepUnreadParts() *Operation {
	keepsEmbedding, keepsPayload := IsUnreadEmbedding(o.GetEmbedding()), o.GetPayload() == UnreadPayload
	isPut, keepsFields := o.GetOp() == OperationKind_OPERATION_KIND_PUT, o.GetFields()[PartialKey].GetBool()
	if !keepsEmbedding && !keepsPayload && !keepsFields || !isPut && o.Op != OperationKind_OPERATION_KIND_PATCH {
		return o
	}
	patch := proto.CloneOf(o)
	if isPut {
		patch.Op, patch.ReplaceFields = OperationKind_OPERATION_KIND_PATCH, true
		// With a positive IfVersion, Upsert tells a node that ClearEmbedding stands for an omitted embedding.
		patch.Upsert = o.GetIfVersion() == 0 || !o.ClearEmbedding
		patch.ClearEmbedding = o.ClearEmbedding || len(o.Embedding) == 0 && !o.CarriesNamedEmbedding()
		patch.ClearPayload = o.ClearPayload || o.Payload == ""
	}
	if keepsFields {
		patch.ReplaceFields = false
		delete(patch.Fields, PartialKey)
	}
	if keepsEmbedding {
		patch.Embedding = nil
	}
	if keepsPayload {
		patch.Payload = ""
	}
	return patch
}
