package record

import "github.com/lagbound/lagbound/internal/base/vector"

// Limits of the public interface.
const (
	MaxIDBytes             = 256
	MaxKeywordBytes        = 256
	MaxPayloadBytes        = 64 << 10
	MaxTextBytes           = 16 << 10
	MaxJSONDepth           = 64
	MaxDimensions          = vector.MaxDimensions
	MaxEmbeddingCount      = 8
	MaxFieldCount          = 64
	MaxBatchSize           = 1000
	MaxRequestBytes        = 16 << 20
	MaxGRPCFieldBytes      = 1 << 20
	MaxResultCount         = 1000
	MaxFilterValues        = 1000
	MaxListLength          = 64
	MaxAlternatives        = 16
	MaxIdempotencyKeyBytes = 256
)

// MaxSourceVersion keeps a source version within the signed integers of files and databases.
const MaxSourceVersion = 1<<63 - 1

// MaxDecodedRequestBytes limits the heap size of a request, of which a short value takes tens of times its encoding.
const MaxDecodedRequestBytes = 2 * MaxRequestBytes

// MaxTotalFilterValues limits the values that a filter lists, each of which takes memory on every node that is asked.
// It allows a full In and NotIn for each field.
const MaxTotalFilterValues = 2 * MaxFieldCount * MaxFilterValues

// MaxFieldsBytes limits the encoded Fields of a record, which the store keeps in an item of under 32 KiB.
// Only lists can reach it.
const MaxFieldsBytes = 30 << 10

// MaxPartCount limits the Parts of a record, whose pointers share that item.
const MaxPartCount = 16

// MaxCallsPerConnection limits the concurrent calls of one gRPC connection.
const MaxCallsPerConnection = 256

// MaxHashRangeCount bounds the expected_record_counts of an InitRequest.
const MaxHashRangeCount = 1024
