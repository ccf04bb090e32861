package ports

import (
	"context"
	"net"
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A child process has a copy of each of its parent's sockets from its fork until its exec.
func TestAllocatedPortsAreFreeWhileProcessesStart(t *testing.T) {
	var starters sync.WaitGroup
	defer starters.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 4 {
		starters.Go(func() {
			for ctx.Err() == nil {
				assert.NoError(t, exec.Command("true").Run())
			}
		})
	}
	for range 300 {
		addresses, reservation, err := AllocateAddresses(0, 0)
		require.NoError(t, err)
		for _, address := range addresses {
			listener, err := net.Listen("tcp", address)
			require.NoError(t, err)
			require.NoError(t, listener.Close())
		}
		require.NoError(t, reservation.Close())
	}
}
