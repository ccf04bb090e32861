package metrics

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestConcurrentScrapesGatherOneAtATime(t *testing.T) {
	m := New("test")
	var gatherCount atomic.Int32
	m.addGauge("slow", "A slow gauge.", nil, func() float64 {
		assert.EqualValues(t, 1, gatherCount.Add(1))
		defer gatherCount.Add(-1)
		time.Sleep(20 * time.Millisecond)
		return 1
	})
	handler := m.Handler()
	var scrapes sync.WaitGroup
	for range 8 {
		scrapes.Go(func() { assert.HTTPBodyContains(t, handler.ServeHTTP, http.MethodGet, "/", nil, "lagbound_slow 1") })
	}
	scrapes.Wait()
}
