package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

func TestLargeRequestsAreEncodedOneAtATime(t *testing.T) {
	node, large := startNode(t, Config{NodeID: 1}), wrapperspb.Bytes(make([]byte, largeRequestBytes))
	var encodingCount atomic.Int32
	concurrent.RunParallel(8, func(int) {
		assert.NoError(t, node.withRequestEncoding(large, func([]byte) error {
			assert.EqualValues(t, 1, encodingCount.Add(1))
			defer encodingCount.Add(-1)
			time.Sleep(10 * time.Millisecond)
			// A small request does not wait for a large one.
			return node.withRequestEncoding(wrapperspb.Bytes(nil), func([]byte) error { return nil })
		}))
	})
}
