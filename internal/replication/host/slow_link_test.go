package host

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"time"
)

// slowConnection sends at most 1 MB/s.
type slowConnection struct{ net.Conn }

func (c slowConnection) Write(data []byte) (sentBytes int, err error) {
	for chunk := range slices.Chunk(data, 4<<10) {
		time.Sleep(time.Duration(len(chunk)) * time.Microsecond)
		count, err := c.Conn.Write(chunk)
		if sentBytes += count; err != nil {
			return sentBytes, err
		}
	}
	return sentBytes, nil
}

func TestEntryThatIsSlowerThanTheElectionTimeoutCommits(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.configure = func(_ nodeID, config *Config) { config.TickInterval = defaultTickInterval }
	c.network = func() (net.Listener, dialFunc, error) {
		listener, dial, err := listenOnLoopback()
		return listener, func(ctx context.Context) (net.Conn, error) {
			connection, err := dial(ctx)
			return slowConnection{connection}, err
		}, err
	}
	c.start(threeNodes...)
	c.createGroup(testGroup, threeNodes...)
	c.write(strings.Repeat("x", 3<<20))
}
