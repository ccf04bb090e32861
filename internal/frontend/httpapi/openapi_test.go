package httpapi_test

import (
	"context"
	"encoding/json"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/coordinator/inflight/edgetest"
	"github.com/lagbound/lagbound/internal/frontend/httpapi"
	"github.com/lagbound/lagbound/internal/frontend/metrics"
)

// sampleService answers every RPC with a message whose fields are all set.
type sampleService struct {
	lagboundv1.UnimplementedLagboundServer
}

func newSample[T any]() *T {
	sample := new(T)
	fillMessage(any(sample).(proto.Message).ProtoReflect())
	return sample
}

func fillMessage(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		switch field := fields.Get(i); {
		case field.IsMap():
			entries := message.Mutable(field).Map()
			entries.Set(protoreflect.ValueOfString("a").MapKey(), fillValue(field.MapValue(), entries.NewValue()))
		case field.IsList():
			list := message.Mutable(field).List()
			list.Append(fillValue(field, list.NewElement()))
		default:
			message.Set(field, fillValue(field, message.NewField(field)))
		}
	}
}

func fillValue(field protoreflect.FieldDescriptor, value protoreflect.Value) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.MessageKind:
		fillMessage(value.Message())
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(1)
	case protoreflect.StringKind:
		if field.Name() == "filter" {
			return protoreflect.ValueOfString(`{"seller":"a"}`)
		}
		texts := map[protoreflect.Name]string{"metric": "l2", "value": "int64", "element_type": "float16"}
		if text, exists := texts[field.Name()]; exists {
			return protoreflect.ValueOfString(text)
		}
		return protoreflect.ValueOfString("1")
	default:
		if field.Name() == "dimensions" {
			return protoreflect.ValueOfUint32(1)
		}
	}
	return value
}

func (sampleService) Put(context.Context, *lagboundv1.PutRequest) (*lagboundv1.PutResponse, error) {
	return newSample[lagboundv1.PutResponse](), nil
}

func (sampleService) Patch(context.Context, *lagboundv1.PatchRequest) (*lagboundv1.PatchResponse, error) {
	return newSample[lagboundv1.PatchResponse](), nil
}

func (sampleService) Delete(context.Context, *lagboundv1.DeleteRequest) (*lagboundv1.DeleteResponse, error) {
	return newSample[lagboundv1.DeleteResponse](), nil
}

func (sampleService) Get(context.Context, *lagboundv1.GetRequest) (*lagboundv1.GetResponse, error) {
	return newSample[lagboundv1.GetResponse](), nil
}

func (sampleService) Write(context.Context, *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
	return newSample[lagboundv1.WriteResponse](), nil
}

func (sampleService) Read(context.Context, *lagboundv1.ReadRequest) (*lagboundv1.ReadResponse, error) {
	return newSample[lagboundv1.ReadResponse](), nil
}

func (sampleService) Query(context.Context, *lagboundv1.QueryRequest) (*lagboundv1.QueryResponse, error) {
	return newSample[lagboundv1.QueryResponse](), nil
}

func (sampleService) Count(context.Context, *lagboundv1.CountRequest) (*lagboundv1.CountResponse, error) {
	return newSample[lagboundv1.CountResponse](), nil
}

func (sampleService) Facets(context.Context, *lagboundv1.FacetsRequest) (*lagboundv1.FacetsResponse, error) {
	return newSample[lagboundv1.FacetsResponse](), nil
}

func (sampleService) Search(context.Context, *lagboundv1.SearchRequest) (*lagboundv1.SearchResponse, error) {
	return newSample[lagboundv1.SearchResponse](), nil
}

func (sampleService) Suggest(context.Context, *lagboundv1.SuggestRequest) (*lagboundv1.SuggestResponse, error) {
	return newSample[lagboundv1.SuggestResponse](), nil
}

func (sampleService) SetText(context.Context, *lagboundv1.SetTextRequest) (*lagboundv1.SetTextResponse, error) {
	return newSample[lagboundv1.SetTextResponse](), nil
}

func (sampleService) CreatePurge(context.Context, *lagboundv1.CreatePurgeRequest) (*lagboundv1.CreatePurgeResponse, error) {
	return newSample[lagboundv1.CreatePurgeResponse](), nil
}

func (sampleService) CreateUpdate(
	context.Context, *lagboundv1.CreateUpdateRequest,
) (*lagboundv1.CreateUpdateResponse, error) {
	return newSample[lagboundv1.CreateUpdateResponse](), nil
}

func (sampleService) GetUpdate(context.Context, *lagboundv1.GetUpdateRequest) (*lagboundv1.GetUpdateResponse, error) {
	return newSample[lagboundv1.GetUpdateResponse](), nil
}

func (sampleService) CancelUpdate(
	context.Context, *lagboundv1.CancelUpdateRequest,
) (*lagboundv1.CancelUpdateResponse, error) {
	return newSample[lagboundv1.CancelUpdateResponse](), nil
}

func (sampleService) GetPurge(context.Context, *lagboundv1.GetPurgeRequest) (*lagboundv1.GetPurgeResponse, error) {
	return newSample[lagboundv1.GetPurgeResponse](), nil
}

func (sampleService) CancelPurge(context.Context, *lagboundv1.CancelPurgeRequest) (*lagboundv1.CancelPurgeResponse, error) {
	return newSample[lagboundv1.CancelPurgeResponse](), nil
}

func (sampleService) Verify(context.Context, *lagboundv1.VerifyRequest) (*lagboundv1.VerifyResponse, error) {
	return newSample[lagboundv1.VerifyResponse](), nil
}

func (sampleService) Status(context.Context, *lagboundv1.StatusRequest) (*lagboundv1.StatusResponse, error) {
	return newSample[lagboundv1.StatusResponse](), nil
}

func (sampleService) GetRoutes(context.Context, *lagboundv1.GetRoutesRequest) (*lagboundv1.GetRoutesResponse, error) {
	return newSample[lagboundv1.GetRoutesResponse](), nil
}

func (sampleService) Init(context.Context, *lagboundv1.InitRequest) (*lagboundv1.InitResponse, error) {
	return newSample[lagboundv1.InitResponse](), nil
}

func (sampleService) Resume(context.Context, *lagboundv1.ResumeRequest) (*lagboundv1.ResumeResponse, error) {
	return newSample[lagboundv1.ResumeResponse](), nil
}

func (sampleService) Fork(context.Context, *lagboundv1.ForkRequest) (*lagboundv1.ForkResponse, error) {
	return &lagboundv1.ForkResponse{}, nil
}

func (sampleService) Recover(context.Context, *lagboundv1.RecoverRequest) (*lagboundv1.RecoverResponse, error) {
	return newSample[lagboundv1.RecoverResponse](), nil
}

func (sampleService) FinalizeUpgrade(
	context.Context, *lagboundv1.FinalizeUpgradeRequest,
) (*lagboundv1.FinalizeUpgradeResponse, error) {
	return newSample[lagboundv1.FinalizeUpgradeResponse](), nil
}

func (sampleService) Decommission(
	context.Context, *lagboundv1.DecommissionRequest,
) (*lagboundv1.DecommissionResponse, error) {
	return newSample[lagboundv1.DecommissionResponse](), nil
}

func (sampleService) ReadChanges(context.Context, *lagboundv1.ReadChangesRequest) (*lagboundv1.ReadChangesResponse, error) {
	return newSample[lagboundv1.ReadChangesResponse](), nil
}

func (sampleService) ReadBackup(context.Context, *lagboundv1.ReadBackupRequest) (*lagboundv1.ReadBackupResponse, error) {
	return newSample[lagboundv1.ReadBackupResponse](), nil
}

func (sampleService) BeginRestore(
	context.Context, *lagboundv1.BeginRestoreRequest,
) (*lagboundv1.BeginRestoreResponse, error) {
	return newSample[lagboundv1.BeginRestoreResponse](), nil
}

func (sampleService) RestoreRecords(
	context.Context, *lagboundv1.RestoreRecordsRequest,
) (*lagboundv1.RestoreRecordsResponse, error) {
	return newSample[lagboundv1.RestoreRecordsResponse](), nil
}

func (sampleService) FinishRestore(
	context.Context, *lagboundv1.FinishRestoreRequest,
) (*lagboundv1.FinishRestoreResponse, error) {
	return newSample[lagboundv1.FinishRestoreResponse](), nil
}

func (sampleService) AbortRestore(
	context.Context, *lagboundv1.AbortRestoreRequest,
) (*lagboundv1.AbortRestoreResponse, error) {
	return newSample[lagboundv1.AbortRestoreResponse](), nil
}

func (sampleService) AddIndex(context.Context, *lagboundv1.AddIndexRequest) (*lagboundv1.AddIndexResponse, error) {
	return newSample[lagboundv1.AddIndexResponse](), nil
}

func (sampleService) DropIndex(context.Context, *lagboundv1.DropIndexRequest) (*lagboundv1.DropIndexResponse, error) {
	return newSample[lagboundv1.DropIndexResponse](), nil
}

func (sampleService) AddEmbedding(
	context.Context, *lagboundv1.AddEmbeddingRequest,
) (*lagboundv1.AddEmbeddingResponse, error) {
	return newSample[lagboundv1.AddEmbeddingResponse](), nil
}

func (sampleService) DropEmbedding(
	context.Context, *lagboundv1.DropEmbeddingRequest,
) (*lagboundv1.DropEmbeddingResponse, error) {
	return newSample[lagboundv1.DropEmbeddingResponse](), nil
}

func (sampleService) SetExpiry(context.Context, *lagboundv1.SetExpiryRequest) (*lagboundv1.SetExpiryResponse, error) {
	return newSample[lagboundv1.SetExpiryResponse](), nil
}

func (sampleService) ClearExpiry(context.Context, *lagboundv1.ClearExpiryRequest) (*lagboundv1.ClearExpiryResponse, error) {
	return newSample[lagboundv1.ClearExpiryResponse](), nil
}

type mediaTypes map[string]struct {
	Schema struct {
		Reference string `json:"$ref"`
	}
	Example json.RawMessage
}

type openAPIOperation struct {
	OperationID string
	RequestBody struct{ Content mediaTypes }
	Responses   map[string]struct{ Content mediaTypes }
}

// newValidator checks JSON text against a schema of document. Every object
// schema is closed, so an undocumented key in a response fails too.
func newValidator(t *testing.T, document string) func(reference, text string) {
	parsed, err := jsonschema.UnmarshalJSON(
		strings.NewReader(strings.ReplaceAll(document, `"properties":`, `"unevaluatedProperties": false, "properties":`)))
	require.NoError(t, err)
	compiler := jsonschema.NewCompiler()
	require.NoError(t, compiler.AddResource("openapi.json", parsed))
	return func(reference, text string) {
		schema, err := compiler.Compile("openapi.json" + reference)
		require.NoError(t, err)
		value, err := jsonschema.UnmarshalJSON(strings.NewReader(text))
		require.NoError(t, err)
		require.NoError(t, schema.Validate(value), text)
	}
}

func TestOpenAPIDocumentMatchesHandlers(t *testing.T) {
	servers := edgetest.Start(t, httpapi.Config{Service: sampleService{}, Metrics: metrics.New("test")})
	text := sendRequest(t, servers, "GET", "/openapi.json", "").body
	var document struct {
		Paths map[string]map[string]openAPIOperation
	}
	require.NoError(t, json.Unmarshal([]byte(text), &document))
	validateJSON := newValidator(t, text)

	var operationIDs []string
	for path, operations := range document.Paths {
		target := strings.NewReplacer("{id}", "a", "{purge_id}", "1", "{field}", "a").Replace(path)
		refusal := sendRequest(t, servers, "OPTIONS", target, "")
		validateJSON("#/components/schemas/ErrorResponse", refusal.body)
		require.Len(t, strings.Split(refusal.header.Get("Allow"), ","), len(operations), path)
		for method, operation := range operations {
			operationIDs = append(operationIDs, operation.OperationID)
			request, hasBody := operation.RequestBody.Content["application/json"]
			if hasBody {
				validateJSON(request.Schema.Reference, string(request.Example))
			}
			actual := sendRequest(t, servers, strings.ToUpper(method), target, string(request.Example))
			requireReply(t, actual, 200, "")
			if response, isJSON := operation.Responses["200"].Content["application/json"]; isJSON {
				validateJSON(response.Schema.Reference, actual.body)
			}
		}
	}
	for _, method := range lagboundv1.Lagbound_ServiceDesc.Methods {
		require.Contains(t, operationIDs, method.MethodName)
	}
}
