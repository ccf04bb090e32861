package checker

import (
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

var operationKinds = map[WriteKind]lagboundv1.OperationKind{
	Put:    lagboundv1.OperationKind_OPERATION_KIND_PUT,
	Patch:  lagboundv1.OperationKind_OPERATION_KIND_PATCH,
	Delete: lagboundv1.OperationKind_OPERATION_KIND_DELETE,
}

func (w *Write) encode() *lagboundv1.Operation {
	operation := &lagboundv1.Operation{Op: operationKinds[w.Kind], Id: w.ID, IfVersion: w.IfVersion, Fields: client.Fields{}}
	operation.Upsert = w.IsUpsert
	if w.SourceVersion != 0 {
		operation.SourceVersion = &w.SourceVersion
	}
	if w.Increment != 0 {
		operation.Increment = map[string]int64{"price": w.Increment}
	}
	content := w.Content
	if w.Kind == Patch {
		content = Content{}.applyPatch(content, w.Parts)
	}
	for _, field := range []struct {
		name     string
		part     Parts
		value    *lagboundv1.Value
		isAbsent bool
	}{
		{"seller", SellerPart, client.Keyword(content.Seller), content.Seller == ""},
		{"category", CategoryPart, client.Keyword(content.Category), content.Category == ""},
		{"price", PricePart, client.Int64(content.Price), content.Price == 0},
		{"expires_at", ExpiresAtPart, client.Int64(content.ExpiresAt), content.ExpiresAt == 0},
		{"sizes", SizesPart, client.KeywordList(content.Sizes.listKeywords()...), content.Sizes == ""},
		{"title", TitlePart, client.Text(content.Title), content.Title == ""},
		{"description", DescriptionPart, client.Text(content.Description), content.Description == ""},
		{"rating", TypedPart, client.Float64(content.Typed.Rating), content.Typed.Rating == 0},
		{"promoted", TypedPart, client.Bool(content.Typed.Promoted == True), content.Typed.Promoted == 0},
		{"listed_at", TypedPart, client.Timestamp(time.UnixMicro(content.Typed.ListedAt)), content.Typed.ListedAt == 0},
		{"location", TypedPart, content.Typed.Location.encode(), content.Typed.Location == Location{}},
	} {
		if !field.isAbsent {
			operation.Fields[field.name] = field.value
		} else if w.Parts&field.part != 0 {
			operation.Fields[field.name] = client.Null()
		}
	}
	operation.Embedding, operation.Payload = content.Embedding.GenerateVector(), content.Payload
	operation.ClearEmbedding = (w.Kind == Put || w.Parts&EmbeddingPart != 0) && content.Embedding == 0
	if w.NamedEmbedding != "" {
		operation.Embeddings = map[string]*lagboundv1.Embedding{w.NamedEmbedding: {Values: operation.Embedding}}
	}
	operation.ClearPayload = w.Parts&PayloadPart != 0 && content.Payload == ""
	return operation
}

func (r *QueryRequest) encodeConsistency() lagboundv1.Consistency {
	if r.IsStrong {
		return lagboundv1.Consistency_CONSISTENCY_STRONG
	}
	return lagboundv1.Consistency_CONSISTENCY_BOUNDED
}

func decodeRecord(record *lagboundv1.Record) Record {
	fields := record.GetFields()
	decoded := Record{
		ID: record.GetId(), Version: record.GetVersion(), Distance: float64(record.GetDistance()), Score: record.GetScore(),
		SourceVersion: record.GetSourceVersion(),
		Content: Content{
			Seller: fields["seller"].GetKeyword(), Category: fields["category"].GetKeyword(),
			Price: fields["price"].GetInt64(), ExpiresAt: fields["expires_at"].GetInt64(), Sizes: decodeList(fields["sizes"]),
			Title: fields["title"].GetText(), Description: fields["description"].GetText(), Typed: decodeTypedValues(fields),
		},
	}
	if record.HasEmbedding() {
		decoded.Content.Embedding = identifyEmbedding(record.Embedding)
	}
	// Every request asks for payloads, so only the Go client may mark one as unread.
	if !record.GetPayloadOmitted() {
		decoded.Content.Payload = record.GetPayload()
	}
	return decoded
}

func decodeList(value *lagboundv1.Value) List {
	if value.GetKeywordList() == nil {
		return ""
	}
	return NewList(value.GetKeywordList().GetKeywords()...)
}

func decodeRecords(messages []*lagboundv1.Record) []Record {
	records := make([]Record, len(messages))
	for i, message := range messages {
		records[i] = decodeRecord(message)
	}
	return records
}

func (c *Call) setAPIError(failure *lagboundv1.Error) {
	c.Code = Code(strings.TrimPrefix(failure.GetCode().String(), "ERROR_CODE_"))
	c.Message, c.RetryAfterMs = failure.GetMessage(), failure.GetRetryAfterMs()
}

func (c *Call) setError(err error, wasSent bool) {
	grpcStatus := status.Convert(err)
	for _, detail := range grpcStatus.Details() {
		if failure, ok := detail.(*lagboundv1.Error); ok {
			c.setAPIError(failure)
			return
		}
	}
	c.Code, c.Message = Malformed, err.Error()
	switch grpcStatus.Code() {
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled, codes.Internal:
		if c.Code = NoResponse; !wasSent {
			c.Code = NotSent
		}
	}
}
