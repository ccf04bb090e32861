package peerpb

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestUnmarshalBorrowingEqualsUnmarshal(t *testing.T) {
	query := []byte{1, 2, 3, 4, 5, 6, 7, 8}
	for _, message := range []interface {
		proto.Message
		UnmarshalBorrowing([]byte) error
	}{
		&SearchRequest{Scope: &Scope{Ranges: []*Range{{Last: 9}}, Filter: []byte{1}}, Embedding: query, Limit: 5},
		&ReadRequest{Keys: []byte{9}, DistanceFrom: query, StartToken: []byte{7}},
	} {
		encoded, err := proto.Marshal(message)
		require.NoError(t, err)
		expected := proto.Clone(message)
		// The prefixes include truncated messages, and those that repeat each field.
		for length := range 2*len(encoded) + 1 {
			data := append(encoded[:len(encoded):len(encoded)], encoded...)[:length]
			proto.Reset(message)
			expectedErr := proto.Unmarshal(data, expected)
			require.Equal(t, expectedErr != nil, message.UnmarshalBorrowing(data) != nil, length)
			require.True(t, expectedErr != nil || proto.Equal(expected, message), length)
		}
		proto.Reset(message)
		require.NoError(t, message.UnmarshalBorrowing(encoded))
		before := proto.Clone(message)
		clear(encoded)
		require.False(t, proto.Equal(before, message), "the query was copied")
	}
}
