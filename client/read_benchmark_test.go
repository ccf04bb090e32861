package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func BenchmarkGet(b *testing.B) {
	client := newTestClient(b, Config{}, (&fakeNode{store: newFakeStore()}).start(b).address)
	require.NoError(b, GetFirstError(writeOperations(b, client, newPut("a", "1"))))
	b.ReportAllocs()
	for b.Loop() {
		_, err := client.Get(b.Context(), &lagboundv1.GetRequest{Id: "a"})
		require.NoError(b, err)
	}
}
