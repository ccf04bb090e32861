package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestWriteWithoutKeyAwaitsALeaderThatHandedOver(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.change(func(data *fakeData) {
			data.afterCall = func(call fakeCall) error {
				if _, isWrite := call.message.(*peerpb.WriteRequest); !isWrite {
					return nil
				}
				data.shards[1].electLeader(3)
				data.mutex.Unlock()
				defer data.mutex.Lock()
				// The response follows the coordinator's discovery of the new leader.
				for f.router.GetTable().Shards[1].Leader != 3 {
					time.Sleep(time.Millisecond)
				}
				time.Sleep(100 * time.Millisecond)
				return nil
			}
		})
		f.mustWrite(newPut(f.findIDs(2, 1)[0], 1))
	})
}
