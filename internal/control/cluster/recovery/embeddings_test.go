package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

func TestRecoveryRepeatsLostDropsAndDeclaresLostEmbeddings(t *testing.T) {
	surviving := record.Schema{Dimensions: 4, Metric: vector.Cosine}
	lost, types := surviving, map[uint32]uint32{}
	addEmbedding := func(name string, dimensions int) record.EmbeddingSpec {
		embedding, err := record.NewEmbeddingSpec(name, dimensions, vector.Dot, vector.Float16)
		require.NoError(t, err)
		embedding, err = lost.AddEmbedding(embedding)
		require.NoError(t, err)
		record.Parts{}.AppendEmbedding(embedding.PartID, make([]float32, dimensions)).CollectTypes(types)
		return embedding
	}
	lost.DropEmbedding(lost.ListEmbeddings()[0])
	lost.DropEmbedding(addEmbedding("dropped", 2))
	drops := []record.DroppedEmbeddings{lost.GetDroppedEmbeddings(), {}}
	kept := addEmbedding("kept", 3)

	unchanged := lost
	require.Empty(t, repeatLostEmbeddingChanges(&unchanged, types, drops))
	require.Equal(t, lost, unchanged)

	require.Equal(t, []string{"recovered_embedding_2"}, repeatLostEmbeddingChanges(&surviving, types, drops))
	kept.Name, kept.Metric = "recovered_embedding_2", vector.L2
	require.Equal(t, []record.EmbeddingSpec{kept}, surviving.ListEmbeddings())
	require.Equal(t, lost.LastEmbeddingSerial, surviving.LastEmbeddingSerial)
	require.Greater(t, surviving.DropCount, lost.DropCount)

	// A drop that no shard has applied is undone, by a newer set.
	surviving, types = record.Schema{Dimensions: 4, Metric: vector.Cosine}, map[uint32]uint32{}
	drops[0].CollectTypes(types)
	require.Empty(t, repeatLostEmbeddingChanges(&surviving, types, nil))
	require.Greater(t, surviving.DropCount, lost.DropCount)
	require.False(t, surviving.GetDroppedEmbeddings().Contains(record.EmbeddingPart))
}
