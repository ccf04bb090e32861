package lag

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

const (
	// A purge deletes some of the groupCount values of the field "group".
	groupCount      = 10
	maxRequestBytes = 2 << 20
	maxListsBytes   = 16 << 10
)

func chooseValue[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// workload holds what a seed fixes for a whole run.
type workload struct {
	dimensions, shardCount, memoryMiB, idCount      int
	metric                                          string
	int64Count, keywordCount, listCount, listLength int
	keywordBytes                                    int
	// textBytes is the size of a description. If it is 0, the schema lacks textFieldTypes.
	textBytes int
	// putCount selects the id of the next put.
	putCount *atomic.Int64
}

func generateWorkload(random *rand.Rand) workload {
	w := workload{
		dimensions: chooseValue(random, 2, 64, 256, 768, 768, 4096), metric: chooseValue(random, "l2", "cosine"),
		shardCount: chooseValue(random, 1, 2, 6, 24, 64), memoryMiB: chooseValue(random, 128, 256, 512),
		idCount:    chooseValue(random, 2000, 20_000, 200_000),
		int64Count: chooseValue(random, 0, 2, 14), keywordCount: chooseValue(random, 1, 3, 32),
		listCount: chooseValue(random, 0, 0, 1, 4, 15), keywordBytes: chooseValue(random, 8, 40, 256),
		putCount: new(atomic.Int64),
	}
	w.listLength = min(chooseValue(random, 4, 64), maxListsBytes/max(w.listCount*w.keywordBytes, 1))
	return w
}

func (w workload) getSchema() *lagboundv1.Schema {
	fields := map[string]string{"probe": "int64", "group": "int64", "price": "int64"}
	for fieldType, count := range map[string]int{"int64": w.int64Count, "keyword": w.keywordCount, "keyword_list": w.listCount} {
		for i := range count {
			fields[fmt.Sprint(fieldType, "_", i)] = fieldType
		}
	}
	schema := &lagboundv1.Schema{Dimensions: uint32(w.dimensions), Metric: w.metric, Fields: fields}
	if w.textBytes > 0 {
		maps.Copy(fields, textFieldTypes)
		schema.Text = &lagboundv1.TextSettings{Language: "en"}
	}
	return schema
}

type writeKind string

const (
	fullPuts          writeKind = "puts"
	putsOfFields      writeKind = "puts without embeddings"
	putsOfEmbeddings  writeKind = "puts of embeddings and a price"
	repeatedEmbedding writeKind = "puts of one embedding"
	lowRankEmbeddings writeKind = "puts of embeddings of rank 3"
	offsetEmbeddings  writeKind = "puts of embeddings with a common offset"
	outlierEmbeddings writeKind = "puts of embeddings with one large component"
	groupedEmbeddings writeKind = "puts of embeddings in 200 dense groups"
	unrelatedKeywords writeKind = "puts of keywords without a common prefix"
	pricePatches      writeKind = "price patches"
	scalarPatches     writeKind = "patches of all scalars"
	listPatches       writeKind = "patches of all lists"
	embeddingPatches  writeKind = "patches of embeddings"
	payloadPatches    writeKind = "patches of payloads"
	deletes           writeKind = "deletes"
	purge             writeKind = "a purge"
	rebuild           writeKind = "index drop and index add"
)

// phase is an interval in which closed-loop writers send one kind of write.
type phase struct {
	kind                               writeKind
	writerCount, batchSize, valueCount int
}

// generatePhase often keeps the kind, because the values alone change the cost of a write.
func generatePhase(random *rand.Rand, previous phase) phase {
	next := phase{
		kind: chooseValue(random, fullPuts, fullPuts, fullPuts, putsOfFields, putsOfEmbeddings, repeatedEmbedding,
			pricePatches, scalarPatches, listPatches, embeddingPatches, payloadPatches, deletes, purge, rebuild),
		writerCount: chooseValue(random, 2, 8, 16), batchSize: chooseValue(random, 10, 100, 999, 999),
		valueCount: chooseValue(random, 3, 1000, 10_000_000),
	}
	if random.IntN(3) == 0 {
		next.kind = previous.kind
	}
	return next
}

// generator makes the batches of one writer.
type generator struct {
	workload
	phase
	random *rand.Rand
}

func (g *generator) generateBatch() (operations []*lagboundv1.Operation) {
	for size := 0; len(operations) < g.batchSize && size < maxRequestBytes; {
		operation := g.generateOperation()
		operations, size = append(operations, operation), size+proto.Size(operation)
	}
	return operations
}

func (g *generator) generateOperation() *lagboundv1.Operation {
	operation := &lagboundv1.Operation{
		Op:     lagboundv1.OperationKind_OPERATION_KIND_PATCH,
		Id:     fmt.Sprint(g.random.Int64N(min(g.putCount.Load()+1, int64(g.idCount)))),
		Fields: client.Fields{"price": client.Int64(g.random.Int64())},
	}
	switch g.kind {
	case fullPuts, putsOfFields, putsOfEmbeddings, repeatedEmbedding,
		lowRankEmbeddings, offsetEmbeddings, outlierEmbeddings, groupedEmbeddings, unrelatedKeywords:
		g.convertToPut(operation)
	case textPuts, ideographPuts, compoundPuts, textRebuild:
		g.convertToPut(operation)
		g.addText(operation.Fields)
	case titlePatches:
		g.addText(operation.Fields)
	case scalarPatches:
		g.addScalars(operation.Fields)
	case listPatches:
		g.addLists(operation.Fields)
	case embeddingPatches:
		operation.Embedding = g.generateEmbedding()
	case payloadPatches:
		operation.Payload = `"` + strings.Repeat("x", g.random.IntN(60<<10)) + `"`
	case deletes:
		operation.Op, operation.Fields = lagboundv1.OperationKind_OPERATION_KIND_DELETE, nil
	case pricePatches, purge, rebuild:
	}
	return operation
}

func (g *generator) convertToPut(operation *lagboundv1.Operation) {
	operation.Op, operation.Id = lagboundv1.OperationKind_OPERATION_KIND_PUT, fmt.Sprint(g.putCount.Add(1)%int64(g.idCount))
	operation.Fields["group"] = client.Int64(g.random.Int64N(groupCount))
	if g.kind != putsOfEmbeddings {
		g.addScalars(operation.Fields)
		g.addLists(operation.Fields)
	}
	if g.kind == repeatedEmbedding {
		operation.Embedding = g.getFixedEmbedding()
	} else if g.kind != putsOfFields && g.kind != unrelatedKeywords {
		operation.Embedding = g.generateEmbedding()
	}
}

func (g *generator) generateKeyword() string {
	if g.kind == unrelatedKeywords {
		return fmt.Sprintf("%-*d", g.keywordBytes, g.random.IntN(g.valueCount))
	}
	return fmt.Sprintf("%0*d", g.keywordBytes, g.random.IntN(g.valueCount))
}

func (g *generator) addScalars(fields client.Fields) {
	for i := range g.int64Count {
		fields[fmt.Sprint("int64_", i)] = client.Int64(int64(g.random.IntN(g.valueCount)))
	}
	for i := range g.keywordCount {
		fields[fmt.Sprint("keyword_", i)] = client.Keyword(g.generateKeyword())
	}
}

func (g *generator) addLists(fields client.Fields) {
	for i := range g.listCount {
		keywords := make([]string, g.listLength)
		for j := range keywords {
			keywords[j] = g.generateKeyword()
		}
		fields[fmt.Sprint("keyword_list_", i)] = client.KeywordList(keywords...)
	}
}

func (g *generator) generateEmbedding() []float32 {
	embedding := make([]float32, g.dimensions)
	var center *rand.Rand
	if g.kind == groupedEmbeddings {
		center = rand.New(rand.NewPCG(g.random.Uint64N(200), 0))
	}
	for i := range embedding {
		embedding[i] = g.random.Float32() - 0.5
		switch {
		case center != nil:
			embedding[i] += 100 * (center.Float32() - 0.5)
		case g.kind == lowRankEmbeddings:
			embedding[i] = embedding[i%3]
		case g.kind == offsetEmbeddings, g.kind == outlierEmbeddings && i == 0:
			embedding[i] += 50
		}
	}
	return embedding
}

func (w workload) getFixedEmbedding() []float32 {
	embedding := make([]float32, w.dimensions)
	embedding[0] = 1
	return embedding
}
