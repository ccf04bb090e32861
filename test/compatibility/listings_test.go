package compatibility

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

var titleWords = []string{"jackets", "boots", "Hermès", "東京", "t-shirt", "velvet", "denim"}

func (w *fixtureWriter) generateEmbedding() []float32 {
	embedding := make([]float32, randomDimensions)
	for i := range embedding {
		embedding[i] = float32(w.random.NormFloat64())
	}
	embedding = slices.Repeat(embedding, dimensions/randomDimensions)
	switch w.random.IntN(5) {
	case 0: // An outlier needs an extended code.
		embedding[0] += 2000
	case 1: // An offset in every dimension needs a center.
		for i := range embedding {
			embedding[i] += 100
		}
	}
	return embedding
}

// generateNamedEmbedding returns values that are exact in float16.
func (w *fixtureWriter) generateNamedEmbedding(dimensions int) *lagboundv1.Embedding {
	values := make([]float32, randomImageDimensions)
	for i := range values {
		values[i] = float32(w.random.IntN(129)-64) / 8
	}
	return &lagboundv1.Embedding{Values: slices.Repeat(values, dimensions/len(values))}
}

func (w *fixtureWriter) generateText(wordCount int) *lagboundv1.Value {
	words := make([]string, wordCount)
	for i := range words {
		words[i] = titleWords[w.random.IntN(len(titleWords))]
	}
	return client.Text(strings.Join(words, " "))
}

func (w *fixtureWriter) generatePut(number int) *lagboundv1.Operation {
	put := &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m", number)}
	put.Embeddings = map[string]*lagboundv1.Embedding{imageName: w.generateNamedEmbedding(imageDimensions)}
	put.Fields = client.Fields{
		"price": client.Int64(int64(number - 50)), "expires_at": client.Int64(math.MaxInt64 - int64(number)),
		"seller": client.Keyword(fmt.Sprint("s", number%13)), "category": client.Keyword(fmt.Sprint("c", number%10)),
		"brand": client.Keyword(fmt.Sprint("é", number%3)), "rating": client.Float64(float64(number%21-10) / 4),
		"promoted": client.Bool(number%6 == 0), "location": client.GeoPoint(float64(number%90-45), float64(number%7*50-150)),
		"listed_at": client.Timestamp(time.UnixMicro(int64(number-100) * 1_000_001)),
	}
	if number%9 != 0 {
		put.Fields["title"] = w.generateText(3)
	}
	if number%11 == 0 {
		put.Fields["description"] = w.generateText(12)
	}
	if number < 1000 && number%2 == 0 {
		put.SourceVersion = new(uint64(1))
	}
	if number%4 != 0 {
		put.Fields["sizes"] = w.generateList()
	}
	if number%7 != 0 {
		put.Embedding = w.generateEmbedding()
	}
	if number%101 == 1 {
		put.Payload = strconv.Quote(strings.Repeat(fmt.Sprint("text ", number), 7000))
	} else if number%3 != 0 {
		put.Payload = fmt.Sprintf(`{"title":  "Listing %d"}`, number)
	}
	return put
}

// generateList returns up to two blocks of the index, from more keywords than have a bitmap.
func (w *fixtureWriter) generateList() *lagboundv1.Value {
	keywords := make([]string, 1+w.random.IntN(9))
	for i := range keywords {
		keywords[i] = fmt.Sprint("z", w.random.IntN(80))
	}
	return client.KeywordList(keywords...)
}

func (w *fixtureWriter) createListings(firstNumber, count int) {
	var operations []*lagboundv1.Operation
	for i := range count {
		operations = append(operations, w.generatePut(firstNumber+i))
	}
	for batch := range slices.Chunk(operations, roundSize) {
		w.writeBatch(&lagboundv1.WriteRequest{Operations: batch})
	}
}

// writeRound creates listings, then patches and deletes some of every round so far.
func (w *fixtureWriter) writeRound(round int) {
	w.createListings(round*roundSize, roundSize)
	upsert := w.generatePut(firstUpsertNumber + round)
	upsert.Op, upsert.Upsert = lagboundv1.OperationKind_OPERATION_KIND_PATCH, true
	operations := []*lagboundv1.Operation{upsert}
	for number := range (round + 1) * roundSize {
		operation := &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: fmt.Sprint("m", number)}
		switch w.random.IntN(20) {
		case 0:
			operation.Op = lagboundv1.OperationKind_OPERATION_KIND_DELETE
		case 1:
			operation.Fields = map[string]*lagboundv1.Value{"price": client.Int64(w.random.Int64N(1000)), "brand": client.Null()}
		case 2:
			operation.Embedding, operation.ClearPayload = w.generateEmbedding(), true
		case 3:
			operation.Payload, operation.ClearEmbedding = "[1.50]", true
		case 4:
			operation.Fields, operation.ReplaceFields = client.Fields{"sizes": w.generateList()}, true
		case 5:
			operation.Op, operation.SourceVersion = lagboundv1.OperationKind_OPERATION_KIND_DELETE, new(uint64(math.MaxInt64))
		case 6:
			operation.Fields = client.Fields{"title": w.generateText(2), "description": client.Null()}
		case 7:
			operation.Increment, operation.SourceVersion = map[string]int64{"price": -7}, new(uint64(2+round))
		case 8:
			operation.Embeddings = map[string]*lagboundv1.Embedding{imageName: w.generateNamedEmbedding(imageDimensions)}
		case 9:
			operation.Embeddings = map[string]*lagboundv1.Embedding{imageName: {}}
		default:
			continue
		}
		if w.records[operation.Id] != nil {
			operations = append(operations, operation)
		}
	}
	w.writeBatch(&lagboundv1.WriteRequest{Operations: operations})
}

func (w *fixtureWriter) writeBatch(request *lagboundv1.WriteRequest) *lagboundv1.WriteResponse {
	response, err := w.client.Write(w.t.Context(), request)
	require.NoError(w.t, err)
	for i, operation := range request.Operations {
		result := response.Results[i]
		require.Nil(w.t, result.Error)
		w.applyOperation(operation, result.Version)
	}
	return response
}

func (w *fixtureWriter) removeRecord(id string) {
	delete(w.records, id)
	if sourceVersion := w.sourceVersions[id]; sourceVersion != 0 {
		w.expected.DeleteMarkers[id] = sourceVersion
	}
	w.expected.DeletedIDs = append(w.expected.DeletedIDs, id)
}

func (w *fixtureWriter) applyOperation(operation *lagboundv1.Operation, version uint64) {
	if w.expected.Changes != nil {
		w.expected.Changes[operation.Id] = append(w.expected.Changes[operation.Id], version)
	}
	if operation.SourceVersion != nil {
		w.sourceVersions[operation.Id] = *operation.SourceVersion
	}
	if operation.Op == lagboundv1.OperationKind_OPERATION_KIND_DELETE {
		w.removeRecord(operation.Id)
		return
	}
	if operation.Op == lagboundv1.OperationKind_OPERATION_KIND_PUT || w.records[operation.Id] == nil {
		w.records[operation.Id] = &lagboundv1.Record{
			Id: operation.Id, Fields: client.Fields{}, Embeddings: map[string]*lagboundv1.Embedding{},
		}
	}
	record := w.records[operation.Id]
	record.Version, record.SourceVersion = version, w.sourceVersions[operation.Id]
	if operation.ReplaceFields {
		clear(record.Fields)
	}
	maps.Copy(record.Fields, operation.Fields)
	maps.DeleteFunc(record.Fields, func(_ string, value *lagboundv1.Value) bool { return value.Kind == nil })
	for name, amount := range operation.Increment {
		record.Fields[name] = client.Int64(record.Fields[name].GetInt64() + amount)
	}
	maps.Copy(record.Embeddings, operation.Embeddings)
	maps.DeleteFunc(record.Embeddings, func(_ string, embedding *lagboundv1.Embedding) bool { return embedding.Values == nil })
	if operation.Embedding != nil || operation.ClearEmbedding {
		record.Embedding = operation.Embedding
	}
	if operation.Payload != "" || operation.ClearPayload {
		record.Payload = operation.Payload
	}
}
