package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func FuzzDecodeHeader(f *testing.F) {
	f.Add(Header{Group: 7, ReplicaID: 1, State: membership.NewInitialState([]transport.NodeID{1, 2, 3})}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		var header, headerAgain Header
		if header.decode(data) == nil {
			require.NoError(t, headerAgain.decode(header.encode()))
			require.Equal(t, header, headerAgain)
		}
	})
}

func TestReadSenderTerm(t *testing.T) {
	for name, test := range map[string]struct {
		values    []string
		expected  uint64
		isRefused bool
	}{
		"absent":       {isRefused: true},
		"valid":        {values: []string{"6"}, expected: 6},
		"not a number": {values: []string{"six"}, isRefused: true},
		"overflowing":  {values: []string{"18446744073709551615"}, isRefused: true},
		"repeated":     {values: []string{"6", "7"}, isRefused: true},
	} {
		term, err := readSenderTerm(metadata.NewIncomingContext(t.Context(), metadata.MD{senderTermHeader: test.values}))
		require.Equal(t, test.expected, term, name)
		require.Equal(t, test.isRefused, err != nil, name)
	}
}
