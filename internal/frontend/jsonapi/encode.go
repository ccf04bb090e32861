package jsonapi

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
)

// flushBytes is how much text WriteResponse collects for one write.
const flushBytes = 32 << 10

var encoderPool = sync.Pool{New: func() any { return new(encoder) }}

// WriteResponse writes the JSON form of any response message of the service, and
// a newline. It holds only a few records' text in memory at a time.
func WriteResponse(writer io.Writer, response proto.Message) error {
	return WriteLoadedResponse(writer, response, nil)
}

// RecordLoader returns the record that a placeholder stands for.
type RecordLoader func(placeholder *lagboundv1.Record) (*lagboundv1.Record, error)

// WriteLoadedResponse is WriteResponse, and passes each record of a read, query or
// search through load unless that is nil.
func WriteLoadedResponse(writer io.Writer, response proto.Message, load RecordLoader) error {
	e := encoderPool.Get().(*encoder)
	e.writer, e.load, e.err = writer, load, nil
	e.encodeResponse(response)
	e.appendText("\n")
	e.flush(0)
	err := e.err
	if e.writer, e.load = nil, nil; cap(e.buffer) <= 2*flushBytes {
		encoderPool.Put(e)
	}
	return err
}

// AppendError appends {"error": {...}}.
func AppendError(buffer []byte, err *apierror.Error) []byte {
	return appendError(buffer, err.ToProto())
}

func appendError(buffer []byte, err *lagboundv1.Error) []byte {
	buffer = appendString(append(buffer, `{"error":{"code":`...), apierror.GetCodeName(err.GetCode()))
	buffer = appendString(append(buffer, `,"message":`...), err.GetMessage())
	if err.GetReason() != lagboundv1.ErrorReason_ERROR_REASON_UNSPECIFIED {
		buffer = appendString(append(buffer, `,"reason":`...), apierror.GetReasonName(err.GetReason()))
	}
	if err.GetRetryAfterMs() > 0 || err.GetCode() == apierror.Overloaded {
		buffer = strconv.AppendUint(append(buffer, `,"retry_after_ms":`...), uint64(err.GetRetryAfterMs()), 10)
	}
	if err.GetNodeTime() != "" {
		buffer = appendString(append(buffer, `,"node_time":`...), err.GetNodeTime())
	}
	return append(buffer, "}}"...)
}

// AppendRecord appends a record, or null if it is nil. The payload's text is
// copied unchanged, so it may contain line breaks.
func AppendRecord(buffer []byte, record *lagboundv1.Record) []byte {
	if record == nil {
		return append(buffer, "null"...)
	}
	buffer = appendString(append(buffer, `{"id":`...), record.Id)
	buffer = strconv.AppendUint(append(buffer, `,"version":`...), record.Version, 10)
	if record.SourceVersion != 0 {
		buffer = appendUint64(append(buffer, `,"source_version":`...), record.SourceVersion)
	}
	if record.Deleted {
		buffer = append(buffer, `,"deleted":true`...)
	}
	buffer = appendFields(append(buffer, `,"fields":`...), record.Fields)
	if len(record.Embedding) > 0 {
		buffer = appendEmbedding(append(buffer, `,"embedding":`...), record.Embedding)
	}
	if len(record.Embeddings) > 0 {
		buffer = appendEmbeddings(append(buffer, `,"embeddings":`...), record.Embeddings)
	}
	if record.Payload != "" {
		buffer = append(append(buffer, `,"payload":`...), record.Payload...)
	}
	if record.Score != nil {
		buffer = jsontext.AppendFloat(append(buffer, `,"score":`...), *record.Score, 64)
	}
	if record.Distance != nil {
		buffer = appendFloat32(append(buffer, `,"distance":`...), *record.Distance)
	}
	return append(buffer, '}')
}

func appendFields(buffer []byte, fields map[string]*lagboundv1.Value) []byte {
	names := make([]string, 0, 16)
	for name := range fields {
		names = append(names, name)
	}
	slices.Sort(names)
	buffer = append(buffer, '{')
	for i, name := range names {
		buffer = append(appendString(appendSeparator(buffer, i), name), ':')
		buffer = fieldtype.AppendJSON(buffer, fields[name])
	}
	return append(buffer, '}')
}

func appendSeparator(buffer []byte, index int) []byte {
	if index == 0 {
		return buffer
	}
	return append(buffer, ',')
}

func appendString(buffer []byte, text string) []byte {
	// The only error is invalid UTF-8, which AppendQuote replaces with U+FFFD.
	buffer, _ = jsontext.AppendQuote(buffer, text)
	return buffer
}

// appendFloat32 appends the shortest text that parses back to value. JSON has no
// form for a distance that overflowed, so infinity is clamped and NaN is null.
func appendFloat32(buffer []byte, value float32) []byte {
	if math.IsNaN(float64(value)) {
		return append(buffer, "null"...)
	}
	if value == 0 && math.Signbit(float64(value)) {
		// Many parsers read -0 as the integer 0, which has no sign.
		return append(buffer, "-0.0"...)
	}
	return jsontext.AppendFloat(buffer, float64(max(-math.MaxFloat32, min(value, math.MaxFloat32))), 32)
}

// encoder collects a response in buffer, and passes it to writer if there is one.
type encoder struct {
	buffer []byte
	writer io.Writer
	load   RecordLoader
	err    error
}

func (e *encoder) appendText(text string) { e.buffer = append(e.buffer, text...) }

func (e *encoder) flush(minimumBytes int) {
	if e.writer == nil || len(e.buffer) < minimumBytes {
		return
	}
	if e.err == nil {
		_, e.err = e.writer.Write(e.buffer)
	}
	e.buffer = e.buffer[:0]
}

func (e *encoder) appendLoadedRecord(buffer []byte, record *lagboundv1.Record) []byte {
	if e.load != nil {
		record, e.err = e.load(record)
	}
	return AppendRecord(buffer, record)
}

func encodeList[T any](e *encoder, prefix string, elements []T, appendElement func([]byte, T) []byte) {
	e.appendText(prefix)
	e.appendText("[")
	for i := 0; i < len(elements) && e.err == nil; i++ {
		e.buffer = appendElement(appendSeparator(e.buffer, i), elements[i])
		e.flush(flushBytes)
	}
	e.appendText("]")
}

// recordPage is a QueryResponse or a SearchResponse.
type recordPage interface {
	GetRecords() []*lagboundv1.Record
	GetNextCursor() string
	GetProfile() *lagboundv1.Profile
	FacetedResponse
	countResponse
}

// countResponse is a CountResponse, a FacetsResponse or a recordPage.
type countResponse interface {
	GetCount() uint64
	GetEstimated() bool
	TextResponse
	PartialResponse
}

// PartialResponse is a response that may omit shards.
type PartialResponse interface {
	GetMissingRanges() []*lagboundv1.HashRange
	GetMissingShards() []uint64
	GetMissingShardsUnconfirmed() bool
}

func (e *encoder) encodeMissingShards(response PartialResponse) {
	encodeList(e, `,"missing_shards":`, response.GetMissingShards(), appendUint64)
	if response.GetMissingShardsUnconfirmed() {
		e.appendText(`,"missing_shards_unconfirmed":true`)
	}
	if missingRanges := response.GetMissingRanges(); len(missingRanges) > 0 {
		encodeList(e, `,"missing_ranges":`, missingRanges, appendHashRange)
	}
}

// appendHashRange writes hashes in hexadecimal, because JSON parsers may round numbers above 2^53.
func appendHashRange(buffer []byte, hashes *lagboundv1.HashRange) []byte {
	return fmt.Appendf(buffer, `{"first_hash":"%016x","last_hash":"%016x"}`, hashes.GetFirstHash(), hashes.GetLastHash())
}

func (e *encoder) encodeResponse(response proto.Message) {
	switch response := response.(type) {
	case *lagboundv1.GetResponse:
		e.buffer = AppendRecord(e.buffer, response.GetRecord())
		return
	case *lagboundv1.PatchResponse:
		e.buffer = appendUint64(append(e.buffer, `{"version":`...), response.GetVersion())
		e.buffer = appendEffect(e.buffer, response.GetApplied(), response.GetFields())
	case *lagboundv1.WriteResponse:
		encodeList(e, `{"results":`, response.GetResults(), appendOperationResult)
	case *lagboundv1.ReadResponse:
		encodeList(e, `{"records":`, response.GetRecords(), func(buffer []byte, result *lagboundv1.ReadResult) []byte {
			return e.appendLoadedRecord(buffer, result.GetRecord())
		})
	case *lagboundv1.QueryResponse:
		e.encodePage(response, response.Count)
	case *lagboundv1.SearchResponse:
		e.encodePage(response, response.Count)
	case countResponse:
		e.buffer = appendUint64(append(e.buffer, `{"count":`...), response.GetCount())
		if facets, hasFacets := response.(FacetedResponse); hasFacets {
			e.encodeFacets(facets)
		}
		e.encodeEstimated(response.GetEstimated())
		e.encodeTextMatch(response)
		e.encodeMissingShards(response)
	case *lagboundv1.ReadChangesResponse:
		e.encodeChangePage(response)
	case *lagboundv1.ReadBackupResponse:
		e.encodeBackupPage(response)
	case *lagboundv1.CreatePurgeResponse:
		e.encodeCreatedJob(`{"purge_id":`, response.GetPurgeId(), response.GetCount())
	case *lagboundv1.CreateUpdateResponse:
		e.encodeCreatedJob(`{"update_id":`, response.GetUpdateId(), response.GetCount())
	default:
		e.encodeMessage(response.ProtoReflect())
		return
	}
	e.appendText("}")
}

// encodeCreatedJob leaves the object open. A dry run has a count and no id.
func (e *encoder) encodeCreatedJob(idPrefix, id string, count uint64) {
	if id != "" {
		e.buffer = appendString(append(e.buffer, idPrefix...), id)
	} else {
		e.buffer = appendUint64(append(e.buffer, `{"count":`...), count)
	}
}

func appendUint64(buffer []byte, value uint64) []byte { return strconv.AppendUint(buffer, value, 10) }

func appendOperationResult(buffer []byte, result *lagboundv1.OperationResult) []byte {
	if result.GetError() != nil {
		return appendError(buffer, result.GetError())
	}
	buffer = appendUint64(append(buffer, `{"version":`...), result.GetVersion())
	buffer = strconv.AppendBool(append(buffer, `,"found":`...), result.GetFound())
	return append(appendEffect(buffer, result.GetApplied(), result.GetFields()), '}')
}

func appendEffect(buffer []byte, isApplied bool, incremented map[string]*lagboundv1.Value) []byte {
	buffer = strconv.AppendBool(append(buffer, `,"applied":`...), isApplied)
	if len(incremented) == 0 {
		return buffer
	}
	return appendFields(append(buffer, `,"fields":`...), incremented)
}
