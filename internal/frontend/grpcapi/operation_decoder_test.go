package grpcapi

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func encodeListing(t testing.TB, dimensions int, extra *lagboundv1.Operation) []byte {
	operation := &lagboundv1.Operation{
		Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: "listing-1", Embedding: make([]float32, dimensions),
		Fields: map[string]*lagboundv1.Value{
			"price":    {Kind: &lagboundv1.Value_Int64{Int64: -1500}},
			"seller":   {Kind: &lagboundv1.Value_Keyword{Keyword: "seller-é"}},
			"category": {Kind: &lagboundv1.Value_Keyword{}},
		},
	}
	for i := range operation.Embedding {
		operation.Embedding[i] = float32(i) / 3
	}
	proto.Merge(operation, extra)
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(operation)
	require.NoError(t, err)
	return data
}

func TestOperationDecoderAgreesWithUnmarshal(t *testing.T) {
	extra := &lagboundv1.Operation{
		Payload: "{}", IfVersion: new(uint64(0)), Increment: map[string]int64{"views": 1, "stock": -2, "": 0},
		SourceVersion: new(uint64(1 << 40)),
		Embeddings:    map[string]*lagboundv1.Embedding{"image": {Values: []float32{1}}},
		Fields:        map[string]*lagboundv1.Value{"cleared": {}, "sold": {Kind: &lagboundv1.Value_Bool{Bool: true}}},
	}
	for i := range 9 {
		extra.Fields[fmt.Sprint("f", i)] = &lagboundv1.Value{Kind: &lagboundv1.Value_Int64{Int64: int64(i)}}
	}
	plain, full := encodeListing(t, 2, nil), encodeListing(t, 3, extra)
	originals, random := [][]byte{plain, full, slices.Concat(full, plain)}, rand.New(rand.NewPCG(1, 2))
	var decoder operationDecoder
	validCount := 0
	for range 30_000 {
		data := slices.Clone(originals[random.IntN(len(originals))])
		for range random.IntN(3) {
			data[random.IntN(len(data))] = byte(random.IntN(1 << (1 + random.IntN(8))))
		}
		if random.IntN(5) == 0 {
			data = data[:random.IntN(len(data))]
		}
		expected := &lagboundv1.Operation{}
		expectedError := mergeOptions.Unmarshal(data, expected)
		actual, err := decoder.decodeOperation(data)
		require.Equal(t, expectedError == nil, err == nil, "%x: %v, expected %v", data, err, expectedError)
		if err == nil {
			validCount++
			require.True(t, proto.Equal(expected, actual), "%x: %v, expected %v", data, actual, expected)
		}
	}
	require.InDelta(t, 15_000, validCount, 10_000)
}

func BenchmarkDecodeOperation(b *testing.B) {
	for _, dimensions := range []int{0, 64, 768} {
		data := encodeListing(b, dimensions, nil)
		b.Run(fmt.Sprint("unmarshal/dimensions=", dimensions), func(b *testing.B) {
			for b.Loop() {
				if err := mergeOptions.Unmarshal(data, &lagboundv1.Operation{}); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(fmt.Sprint("decoder/dimensions=", dimensions), func(b *testing.B) {
			var decoder operationDecoder
			for b.Loop() {
				if _, err := decoder.decodeOperation(data); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestMeterChargesFloat16EmbeddingsAsFloat32(t *testing.T) {
	const dimensions = 4000
	data := encodeListing(t, 0, &lagboundv1.Operation{Float16Embeddings: map[string][]byte{"a": make([]byte, 2*dimensions)}})
	var meter messageMeter
	require.NoError(t, meter.measureMessage(new(lagboundv1.Operation).ProtoReflect().Descriptor(), data))
	require.InDelta(t, 4*dimensions+1000, meter.heapBytes, 1000)
}
