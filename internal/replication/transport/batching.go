package transport

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxStepDelay is the longest that a call waits for other members after its batch has ended.
const maxStepDelay = 2 * time.Millisecond

// Batch sends the calls of concurrent reads as one message per peer and step. The first step waits for the batch's
// end, or until it is full. A later one waits only for the members that have all their responses, and are preparing
// their next calls, so a member whose response is late delays no other. journal/batch-messages.md has the measurements.
type Batch struct {
	end time.Time
	// freeCount is the number of members that it lacks to be full.
	freeCount atomic.Int32

	mutex sync.Mutex
	// runnableCount counts the members that will soon start calls or leave, and the responses that are being delivered.
	runnableCount int
	unsent        []*batchMessage
	// timer is active while there are unsent messages.
	timer *time.Timer
}

// NewBatch returns a batch that ends at end, or earlier once it has size members.
func NewBatch(end time.Time, size int32) *Batch {
	b := &Batch{end: end}
	b.freeCount.Store(size)
	return b
}

// GetEnd returns when the first step is due at the latest.
func (b *Batch) GetEnd() time.Time { return b.end }

// HasEnded reports whether the first step is due.
func (b *Batch) HasEnded() bool { return b.freeCount.Load() <= 0 || time.Until(b.end) <= 0 }

// batchMember is one read. The mutex of batch guards its fields.
type batchMember struct {
	batch               *Batch
	isRunnable, hasLeft bool
	pendingCount        atomic.Int32
}

type batchMemberKey struct{}

// Join returns the context for the calls of one read, which must call leave at its end. Those calls must be
// free of side effects, and their requests must never change, because they are encoded later.
func (b *Batch) Join(ctx context.Context) (_ context.Context, leave func()) {
	member := &batchMember{batch: b, isRunnable: true}
	b.addRunnableCount(1)
	b.freeCount.Add(-1)
	return context.WithValue(ctx, batchMemberKey{}, member), func() { member.endStep(true) }
}

func getBatchMember(ctx context.Context) *batchMember {
	member, _ := ctx.Value(batchMemberKey{}).(*batchMember)
	return member
}

// EndBatchStep declares that a read has started all calls of a step. It ignores a read outside any Batch.
func EndBatchStep(ctx context.Context) {
	if member := getBatchMember(ctx); member != nil {
		member.endStep(false)
	}
}

func (m *batchMember) endStep(isLast bool) {
	m.batch.mutex.Lock()
	wasRunnable := m.isRunnable
	m.isRunnable, m.hasLeft = false, m.hasLeft || isLast
	m.batch.mutex.Unlock()
	if wasRunnable {
		m.batch.addRunnableCount(-1)
	}
}

// finishCall must precede the wake-up of the call's waiter.
func (m *batchMember) finishCall(hasResponse bool) {
	if m.pendingCount.Add(-1) > 0 || !hasResponse {
		return
	}
	m.batch.mutex.Lock()
	defer m.batch.mutex.Unlock()
	if !m.isRunnable && !m.hasLeft {
		m.isRunnable = true
		m.batch.runnableCount++
	}
}

func (b *Batch) addRunnableCount(delta int) {
	b.mutex.Lock()
	b.runnableCount += delta
	isDue := b.runnableCount == 0 && len(b.unsent) > 0 && b.HasEnded()
	b.mutex.Unlock()
	if isDue {
		b.sendMessages()
	}
}

// addCall appends call to the unsent message for calls.
func (b *Batch) addCall(sender *client, calls *callClient, call *batchedCall) {
	call.member.pendingCount.Add(1)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.unsent) == 0 {
		delay := time.Until(b.end)
		if b.HasEnded() {
			delay = maxStepDelay
		}
		b.timer = time.AfterFunc(delay, b.sendMessages)
	}
	index := slices.IndexFunc(b.unsent, func(message *batchMessage) bool {
		return message.client == calls && message.hasRoomFor(call)
	})
	if index < 0 {
		index, b.unsent = len(b.unsent), append(b.unsent, &batchMessage{batch: b, sender: *sender, client: calls})
	}
	b.unsent[index].appendCall(call)
}

func (b *Batch) sendMessages() {
	b.mutex.Lock()
	messages := b.unsent
	b.unsent = nil
	b.timer.Stop()
	b.mutex.Unlock()
	for _, message := range messages {
		message.send()
	}
}
