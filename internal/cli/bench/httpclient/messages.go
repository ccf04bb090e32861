package httpclient

import (
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// object is a JSON object. The encoders cover the members that the benchmark sets.
type object = map[string]any

// result is the JSON form of an operation's result, and of a failed request.
type result struct {
	Version uint64 `json:"version"`
	Found   bool   `json:"found"`
	Error   *struct {
		Code         string `json:"code"`
		Message      string `json:"message"`
		RetryAfterMs uint32 `json:"retry_after_ms"`
	} `json:"error"`
}

func (r result) toProto() *lagboundv1.OperationResult {
	if r.Error == nil {
		return &lagboundv1.OperationResult{Version: r.Version, Found: r.Found}
	}
	code := lagboundv1.ErrorCode(lagboundv1.ErrorCode_value["ERROR_CODE_"+r.Error.Code])
	return &lagboundv1.OperationResult{
		Error: &lagboundv1.Error{Code: code, Message: r.Error.Message, RetryAfterMs: r.Error.RetryAfterMs},
	}
}

func encodeValue(value *lagboundv1.Value) any {
	if keyword, ok := value.GetKind().(*lagboundv1.Value_Keyword); ok {
		return keyword.Keyword
	}
	return value.GetInt64()
}

func encodeCondition(condition *lagboundv1.Condition) any {
	if condition.GetEq() != nil {
		return encodeValue(condition.GetEq())
	}
	if condition.GetIn() == nil {
		return object{"gte": encodeValue(condition.GetGte()), "lt": encodeValue(condition.GetLt())}
	}
	var values []any
	for _, value := range condition.GetIn().GetValues() {
		values = append(values, encodeValue(value))
	}
	return object{"in": values}
}

func encodeMap[V any](entries map[string]V, encode func(V) any) object {
	encoded := make(object, len(entries))
	for name, value := range entries {
		encoded[name] = encode(value)
	}
	return encoded
}

func encodeWrite(request *lagboundv1.WriteRequest) object {
	var operations []object
	for _, operation := range request.GetOperations() {
		encoded := object{
			"op": strings.ToLower(strings.TrimPrefix(operation.GetOp().String(), "OPERATION_KIND_")), "id": operation.GetId(),
		}
		if len(operation.GetFields()) > 0 {
			encoded["fields"] = encodeMap(operation.GetFields(), encodeValue)
		}
		if len(operation.GetEmbedding()) > 0 {
			encoded["embedding"] = operation.GetEmbedding()
		}
		operations = append(operations, encoded)
	}
	return object{"operations": operations}
}

// filteredRequest is a query, a count or a search.
type filteredRequest interface {
	GetFilter() map[string]*lagboundv1.Condition
	GetConsistency() lagboundv1.Consistency
}

func encodeOptions(request filteredRequest) object {
	body := object{"filter": encodeMap(request.GetFilter(), encodeCondition)}
	if request.GetConsistency() == lagboundv1.Consistency_CONSISTENCY_STRONG {
		body["consistency"] = "strong"
	}
	return body
}

func encodeQuery(request *lagboundv1.QueryRequest) object {
	body := encodeOptions(request)
	body["order_by"], body["limit"], body["cursor"] = request.GetOrderBy(), request.Limit, request.GetCursor()
	return body
}

func encodeSearch(request *lagboundv1.SearchRequest) object {
	body := encodeOptions(request)
	body["embedding"], body["k"], body["ef"] = request.GetEmbedding(), request.K, request.Ef
	return body
}
