package certificates

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// H602.
func TestHungReloadKeepsThePreviousCertificates(t *testing.T) {
	identity, _ := issueIdentity(t)
	other, _ := issueIdentity(t)
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		previous, results, loadCount := identity.current, make(chan *material), 0
		identity.logger, identity.loadedAt = slog.New(slog.NewTextHandler(&log, nil)), time.Time{}
		identity.load = func() (*material, error) { loadCount++; return <-results, nil }
		var waited time.Duration
		for range 10 {
			start := time.Now()
			require.Same(t, previous, identity.getMaterial())
			waited += time.Since(start)
			time.Sleep(reloadInterval)
		}
		synctest.Wait()
		require.Equal(t, maxReloadWait, waited)
		require.Equal(t, 1, loadCount)
		require.Equal(t, 1, strings.Count(log.String(), "have not been read"))

		results <- previous
		synctest.Wait()
		go func() { results <- other.current }()
		require.Same(t, other.current, identity.getMaterial(), "a handshake waits for a quick reload")
	})
}
