package grpcapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

func TestEachMapOfARequestHasItsOwnLimit(t *testing.T) {
	request := &lagboundv1.FacetsRequest{
		Filter: map[string]*lagboundv1.Condition{"0": {}}, Facets: map[string]*lagboundv1.Facet{},
	}
	for i := range record.MaxFieldCount + 1 {
		request.Facets[fmt.Sprint(i)] = &lagboundv1.Facet{}
		data, err := proto.Marshal(request)
		require.NoError(t, err)
		_, err = new(messageMeter).measureRequestFields(request.ProtoReflect().Descriptor(), data)
		require.Equal(t, i == record.MaxFieldCount, err != nil, "%d facets: %v", i+1, err)
	}
}
