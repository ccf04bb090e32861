package driver

import (
	"context"
	"fmt"
	"time"

	"github.com/lagbound/lagbound/test/checker"
)

const (
	// An id gets events or increments for about idLifetime, which bounds its writes with unknown outcomes.
	idLifetime = 3 * time.Second
	// maxEventDelay is the age up to which an event's source version, a time in milliseconds, is drawn.
	maxEventDelay = time.Second
	eventIDCount  = 8
)

// StartEventClients adds writes with source versions, increments, and unless the driver OmitsPurges, updates by filter.
func (w *Workload[N]) StartEventClients() {
	var anyNode N
	for range 2 {
		w.StartClient(anyNode, 15*time.Millisecond, w.sendEvents)
		w.StartClient(anyNode, 30*time.Millisecond, w.sendIncrements)
	}
	w.StartClient(anyNode, 30*time.Millisecond, func(ctx context.Context, random Generator, node N) {
		node.GetClient().Read(ctx, []string{w.formatEventID(random.IntN(eventIDCount)), w.formatCounterID()})
	})
	if w.driver.OmitsPurges {
		return
	}
	var update *checker.Update
	w.StartClient(anyNode, 100*time.Millisecond, func(ctx context.Context, random Generator, node N) {
		if update != nil && update.Code == "" && !update.IsDone {
			node.GetClient().PollUpdate(ctx, update)
			return
		}
		ids := []string{w.formatEventID(random.IntN(eventIDCount)), fmt.Sprint("warm-", random.IntN(random.scaleCount(warmCount)))}
		update = node.GetClient().CreateUpdate(ctx, ids, random.GenerateCategory())
	})
}

func (w *Workload[N]) formatEventID(index int) string {
	return fmt.Sprintf("event-%d-%d", w.driver.Recorder.ReadClock()/idLifetime, index)
}

func (w *Workload[N]) formatCounterID() string {
	return fmt.Sprint("counter-", int(w.driver.Recorder.ReadClock()/idLifetime))
}

// sendEvents sends delayed events, among which are writes without a source version, and records that a purge matches.
func (w *Workload[N]) sendEvents(ctx context.Context, random Generator, node N) {
	writes := Batch{Key: GenerateToken()}
	for range 1 + random.IntN(3) {
		write := random.GenerateWrite(w.formatEventID(random.IntN(eventIDCount)), 0)
		if random.IsChosen(20) {
			write = &checker.Write{Kind: checker.Delete, ID: write.ID}
		} else if write.Kind == checker.Put && random.IsChosen(10) {
			write.Content.ExpiresAt = 1 + random.Int64N(PurgeGroupCount)
		}
		if random.IsChosen(85) {
			write.SourceVersion = uint64(
				w.driver.Recorder.ReadClock().Milliseconds() + 1 + random.Int64N(maxEventDelay.Milliseconds()))
		}
		writes.Writes = append(writes.Writes, write)
	}
	w.SendBatch(ctx, random, node, writes)
}

func (w *Workload[N]) sendIncrements(ctx context.Context, random Generator, node N) {
	writes := Batch{Key: GenerateToken()}
	for range 1 + random.IntN(2) {
		writes.Writes = append(writes.Writes, &checker.Write{
			Kind: checker.Patch, ID: w.formatCounterID(), IsUpsert: true, Increment: 1 + random.Int64N(3),
		})
	}
	w.SendBatch(ctx, random, node, writes)
}
