package grpcapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

func newListingPage(laterFields client.Fields) *lagboundv1.SearchResponse {
	page := &lagboundv1.SearchResponse{NextCursor: "next"}
	for i := range 24 {
		listing := &lagboundv1.Record{Id: fmt.Sprint("m", i), Embedding: make([]float32, i), Fields: client.Fields{
			"price": client.Int64(int64(i)), "seller": client.Keyword("s1"), "category": client.Keyword("shoes"),
		}}
		proto.Merge(listing, &lagboundv1.Record{Fields: laterFields})
		page.Records = append(page.Records, listing)
	}
	return page
}

var laterFields = client.Fields{
	"title": client.Text(strings.Repeat("x", 120)), "empty": client.Text(""), "sold": client.Bool(false),
}

func TestGuardedValuesDecodeAsBefore(t *testing.T) {
	page := newListingPage(laterFields)
	encoded, err := proto.Marshal(page)
	require.NoError(t, err)
	guarded := guardValues(encoded, page.ProtoReflect().Descriptor())
	require.Equal(t, len(page.Records)*len(laterFields), strings.Count(string(guarded), string(unreadableValue)))
	decoded := &lagboundv1.SearchResponse{}
	require.NoError(t, proto.Unmarshal(guarded, decoded))
	require.True(t, proto.Equal(page, decoded))

	encoded, err = proto.Marshal(newListingPage(nil))
	require.NoError(t, err)
	require.Nil(t, guardValues(encoded, page.ProtoReflect().Descriptor()))
}

func BenchmarkGuardValues(b *testing.B) {
	for name, fields := range map[string]client.Fields{"initial kinds": nil, "later kinds": laterFields} {
		b.Run(name, func(b *testing.B) {
			page := newListingPage(fields)
			encoded, err := proto.Marshal(page)
			require.NoError(b, err)
			for b.Loop() {
				guardValues(encoded, page.ProtoReflect().Descriptor())
			}
		})
	}
}
