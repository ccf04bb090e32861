package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShutdownAbandonsATaskThatIgnoresItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.True(t, runWithTimeout(time.Second, func(ctx context.Context) { <-ctx.Done() }))
		require.False(t, runWithTimeout(time.Second, func(context.Context) { <-t.Context().Done() }))
	})
}
