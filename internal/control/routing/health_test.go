package routing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefreshIntervalDoublesAndStartsAgainAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var health nodeHealth
		for range 2 {
			for _, expected := range []time.Duration{4, 8, 16, 32, 50, 50} {
				interval := health.advanceRefreshInterval()
				require.Equal(t, expected*time.Millisecond, interval)
				time.Sleep(interval)
			}
			time.Sleep(probeTimeout)
		}
	})
}
