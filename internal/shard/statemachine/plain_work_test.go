package statemachine_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

func TestOnlyPlainEmbeddingsGetTheLargerGraphWindow(t *testing.T) {
	const dimensions, operationCount = 768, 100
	var classifier statemachine.GraphWorkClassifier
	random := rand.New(rand.NewPCG(1, 0))
	computeWork := func(offset float64) admission.Work {
		operations, values := make([]record.Operation, operationCount), make([]float32, dimensions)
		for i := range operations {
			for j := range values {
				values[j] = float32(offset + random.NormFloat64())
			}
			operations[i] = machinetest.NewOperation(record.Put, "a")
			operations[i].Embedding = record.Embedding(nil).AppendValues(values)
		}
		write := machinetest.NewWrite(t, "", operations...)
		cost := statemachine.ComputeFixedCost(write)
		classifier.MovePlainWork(write, machinetest.Schema, &cost)
		return cost.Work
	}
	computeWork(0) // This fills the history of the detector.
	work := operationCount * admission.ComputeGraphWork(dimensions)
	require.Equal(t, admission.Work{admission.PlainGraphWork: work}, computeWork(0))
	// The first of a dense group has no predecessor that is near.
	require.Equal(t, work-work/operationCount, computeWork(50)[admission.GraphWork])
}
