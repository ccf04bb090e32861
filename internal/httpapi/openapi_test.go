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

	v1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/httpapi"
	"github.com/lagbound/lagbound/internal/inflight/edgetest"
	"github.com/lagbound/lagbound/internal/metrics"
)

// sampleService answers every RPC with a message whose fields are all set.
type sampleService struct{ v1.UnimplementedLagboundServer }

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
		if text, exists := map[protoreflect.Name]string{"metric": "l2", "value": "int64"}[field.Name()]; exists {
			return protoreflect.ValueOfString(text)
		}
		return protoreflect.ValueOfString("1")
	default:
	}
	return value
}

func (sampleService) Put(context.Context, *v1.PutRequest) (*v1.PutResponse, error) {
	return newSample[v1.PutResponse](), nil
}

func (sampleService) Patch(context.Context, *v1.PatchRequest) (*v1.PatchResponse, error) {
	return newSample[v1.PatchResponse](), nil
}

func (sampleService) Delete(context.Context, *v1.DeleteRequest) (*v1.DeleteResponse, error) {
	return newSample[v1.DeleteResponse](), nil
}

func (sampleService) Get(context.Context, *v1.GetRequest) (*v1.GetResponse, error) {
	return newSample[v1.GetResponse](), nil
}

func (sampleService) Write(context.Context, *v1.WriteRequest) (*v1.WriteResponse, error) {
	return newSample[v1.WriteResponse](), nil
}

func (sampleService) Read(context.Context, *v1.ReadRequest) (*v1.ReadResponse, error) {
	return newSample[v1.ReadResponse](), nil
}

func (sampleService) Query(context.Context, *v1.QueryRequest) (*v1.QueryResponse, error) {
	return newSample[v1.QueryResponse](), nil
}

func (sampleService) Count(context.Context, *v1.CountRequest) (*v1.CountResponse, error) {
	return newSample[v1.CountResponse](), nil
}

func (sampleService) Search(context.Context, *v1.SearchRequest) (*v1.SearchResponse, error) {
	return newSample[v1.SearchResponse](), nil
}

func (sampleService) CreatePurge(context.Context, *v1.CreatePurgeRequest) (*v1.CreatePurgeResponse, error) {
	return newSample[v1.CreatePurgeResponse](), nil
}

func (sampleService) GetPurge(context.Context, *v1.GetPurgeRequest) (*v1.GetPurgeResponse, error) {
	return newSample[v1.GetPurgeResponse](), nil
}

func (sampleService) CancelPurge(context.Context, *v1.CancelPurgeRequest) (*v1.CancelPurgeResponse, error) {
	return newSample[v1.CancelPurgeResponse](), nil
}

func (sampleService) Verify(context.Context, *v1.VerifyRequest) (*v1.VerifyResponse, error) {
	return newSample[v1.VerifyResponse](), nil
}

func (sampleService) Status(context.Context, *v1.StatusRequest) (*v1.StatusResponse, error) {
	return newSample[v1.StatusResponse](), nil
}

func (sampleService) GetRoutes(context.Context, *v1.GetRoutesRequest) (*v1.GetRoutesResponse, error) {
	return newSample[v1.GetRoutesResponse](), nil
}

func (sampleService) Init(context.Context, *v1.InitRequest) (*v1.InitResponse, error) {
	return newSample[v1.InitResponse](), nil
}

func (sampleService) Decommission(context.Context, *v1.DecommissionRequest) (*v1.DecommissionResponse, error) {
	return newSample[v1.DecommissionResponse](), nil
}

func (sampleService) ReadChanges(context.Context, *v1.ReadChangesRequest) (*v1.ReadChangesResponse, error) {
	return newSample[v1.ReadChangesResponse](), nil
}

func (sampleService) ReadBackup(context.Context, *v1.ReadBackupRequest) (*v1.ReadBackupResponse, error) {
	return newSample[v1.ReadBackupResponse](), nil
}

func (sampleService) BeginRestore(context.Context, *v1.BeginRestoreRequest) (*v1.BeginRestoreResponse, error) {
	return newSample[v1.BeginRestoreResponse](), nil
}

func (sampleService) RestoreRecords(context.Context, *v1.RestoreRecordsRequest) (*v1.RestoreRecordsResponse, error) {
	return newSample[v1.RestoreRecordsResponse](), nil
}

func (sampleService) FinishRestore(context.Context, *v1.FinishRestoreRequest) (*v1.FinishRestoreResponse, error) {
	return newSample[v1.FinishRestoreResponse](), nil
}

func (sampleService) AddIndex(context.Context, *v1.AddIndexRequest) (*v1.AddIndexResponse, error) {
	return newSample[v1.AddIndexResponse](), nil
}

func (sampleService) DropIndex(context.Context, *v1.DropIndexRequest) (*v1.DropIndexResponse, error) {
	return newSample[v1.DropIndexResponse](), nil
}

func (sampleService) SetExpiry(context.Context, *v1.SetExpiryRequest) (*v1.SetExpiryResponse, error) {
	return newSample[v1.SetExpiryResponse](), nil
}

func (sampleService) ClearExpiry(context.Context, *v1.ClearExpiryRequest) (*v1.ClearExpiryResponse, error) {
	return newSample[v1.ClearExpiryResponse](), nil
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
	parsed, err := jsonschema.UnmarshalJSON(strings.NewReader(strings.ReplaceAll(document, `"properties":`, `"unevaluatedProperties": false, "properties":`)))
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
	for _, method := range v1.Lagbound_ServiceDesc.Methods {
		require.Contains(t, operationIDs, method.MethodName)
	}
}
