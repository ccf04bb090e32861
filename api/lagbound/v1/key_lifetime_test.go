package lagboundv1

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Replicas with different values would discard results at different entries, and diverge.
func TestKeyRetentionEqualsThatOfThePreviousRelease(t *testing.T) {
	require.Equal(t, 16*time.Minute, KeyRetention)
}
