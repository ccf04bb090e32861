package driver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lagbound/lagbound/test/checker"
)

const (
	writersPerNode  = 3
	maxAttempts     = 3
	snapshotTimeout = 8 * time.Second
)

// Workload gives each node its own clients, so that a failed node keeps getting
// requests and does not hold up those of the others.
type Workload[N ComparableNode] struct {
	driver  *Driver[N]
	stopped chan struct{}
	clients sync.WaitGroup
	// clientCount numbers the clients' random streams.
	clientCount uint64

	mutex        sync.Mutex
	lastVersions map[string]uint64
	// deferred are the batches with unknown outcomes that are retried at the end.
	deferred []Batch
	// purges belongs to the client that runs them.
	purges []*checker.Purge
}

// StartWorkload writes the initial records, and starts the clients of each node and the purges.
func (d *Driver[N]) StartWorkload() {
	w := &Workload[N]{driver: d, stopped: make(chan struct{}), lastVersions: map[string]uint64{}}
	d.Write(d.ListNodes(), w.newGenerator().GenerateInitialRecords()...)
	d.Workload = w
	for _, node := range d.ListNodes() {
		w.StartClients(node)
	}
	if !d.OmitsPurges {
		var anyNode N
		w.StartClient(anyNode, 400*time.Millisecond, w.advancePurges)
	}
}

// StopWorkload waits for the requests in progress. It may be called repeatedly.
func (d *Driver[N]) StopWorkload() {
	if w := d.Workload; w != nil {
		select {
		case <-w.stopped:
		default:
			close(w.stopped)
			w.clients.Wait()
		}
	}
}

// Done returns a channel that StopWorkload closes.
func (w *Workload[N]) Done() <-chan struct{} { return w.stopped }

// Go starts a client that StopWorkload waits for.
func (w *Workload[N]) Go(client func()) { w.clients.Go(client) }

func (w *Workload[N]) newGenerator() Generator {
	w.clientCount++
	return w.driver.NewGenerator(rand.New(rand.NewPCG(w.driver.Seed, w.clientCount)))
}

// StartClients starts the writers and readers of node.
func (w *Workload[N]) StartClients(node N) {
	for range writersPerNode {
		w.StartClient(node, 20*time.Millisecond, w.sendWrites)
	}
	w.StartClient(node, 10*time.Millisecond, w.sendRead)
	// Each type of query has its own client, because during a fault some types block
	// while others are answered. The first page of an ordered query is one that blocks.
	for _, kind := range []checker.QueryKind{checker.FieldQuery, checker.Count, checker.Search} {
		for _, isStrong := range []bool{false, true} {
			w.StartClient(node, 80*time.Millisecond, func(ctx context.Context, random Generator, node N) {
				request := random.GenerateQuery(kind, isStrong)
				request.OrderByPrice = request.OrderByPrice && isStrong
				node.GetClient().Query(ctx, request)
			})
		}
	}
	w.StartClient(node, 80*time.Millisecond, func(ctx context.Context, random Generator, node N) {
		request := random.GenerateQuery(checker.FieldQuery, false)
		request.OrderByPrice = true
		node.GetClient().Query(ctx, request)
	})
	for _, mayBlock := range []bool{false, true} {
		w.StartClient(node, 80*time.Millisecond, func(ctx context.Context, random Generator, node N) {
			w.sendBrowseQuery(ctx, random, node, mayBlock)
		})
	}
	w.StartClient(node, 300*time.Millisecond, func(ctx context.Context, _ Generator, node N) {
		node.SampleStatus(ctx)
	})
}

// StartClient repeats action at node, or at any node if that is nil, with random
// pauses that have a mean of interval.
func (w *Workload[N]) StartClient(node N, interval time.Duration, action func(context.Context, Generator, N)) {
	random := w.newGenerator()
	w.clients.Go(func() {
		var anyNode N
		for node == anyNode || slices.Contains(w.driver.ListNodes(), node) {
			select {
			case <-w.stopped:
				return
			case <-time.After(time.Duration(random.Int64N(int64(2 * w.driver.scaleInterval(interval))))):
			}
			random = w.driver.NewGenerator(random.Rand)
			if lifetime := w.driver.HotSetLifetime; lifetime > 0 {
				random.hotSetIndex = int(w.driver.Recorder.ReadClock() / lifetime)
			}
			target := node
			if target == anyNode {
				target = w.ChooseNode(random)
			}
			RunWithTimeout(RequestTimeout, func(ctx context.Context) { action(ctx, random, target) })
		}
	})
}

// RunWithTimeout calls action with a context that ends after timeout.
func RunWithTimeout(timeout time.Duration, action func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	action(ctx)
}

// ChooseNode returns a random node that is not in excluded.
func (w *Workload[N]) ChooseNode(random Generator, excluded ...N) N {
	nodes := w.driver.ListNodes(excluded...)
	return nodes[random.IntN(len(nodes))]
}

func (w *Workload[N]) sendWrites(ctx context.Context, random Generator, node N) {
	w.SendBatch(ctx, random, node, w.GenerateBatch(random))
}

// SendBatch leaves some refused writes and some unknown outcomes without a retry,
// and repeats some writes that succeeded.
func (w *Workload[N]) SendBatch(ctx context.Context, random Generator, node N, writes Batch) {
	if writes.Key != "" && random.IsChosen(2) {
		// A short timeout produces unknown outcomes on a healthy cluster too.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(random.Int64N(int64(3*time.Millisecond))))
		defer cancel()
	}
	err := writes.SendUnsettled(ctx, node)
	isUnknown := func() bool { return slices.ContainsFunc(writes.Writes, (*checker.Write).IsUnknown) }
	shouldRetry := writes.Key != "" && (isUnknown() && random.IsChosen(90) || random.IsChosen(30))
	for attemptCount := 1; shouldRetry && err != nil && attemptCount < maxAttempts; attemptCount++ {
		RunWithTimeout(RequestTimeout, func(ctx context.Context) { err = writes.SendUnsettled(ctx, w.ChooseNode(random, node)) })
	}
	if writes.Key != "" && err == nil && random.IsChosen(5) {
		RunWithTimeout(RequestTimeout, func(ctx context.Context) {
			w.ChooseNode(random, node).GetClient().Write(ctx, writes.Key, writes.Writes)
		})
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if shouldRetry && isUnknown() {
		w.deferred = append(w.deferred, writes)
	}
	for _, write := range writes.Writes {
		if result := write.GetAcknowledgment(); result != nil && write.Kind == checker.Delete {
			delete(w.lastVersions, write.ID)
		} else if result != nil {
			w.lastVersions[write.ID] = result.Version
		}
	}
}

// GenerateBatch returns writes on distinct ids.
func (w *Workload[N]) GenerateBatch(random Generator) Batch {
	var writes Batch
	if random.IsChosen(93) {
		writes.Key = GenerateToken()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, id := range random.GenerateIDs([]int{1, 1, 10}[random.IntN(3)]) {
		writes.Writes = append(writes.Writes, random.GenerateWrite(id, w.lastVersions[id]))
	}
	return writes
}

func (w *Workload[N]) sendRead(ctx context.Context, random Generator, node N) {
	node.GetClient().Read(ctx, random.GenerateIDs(8))
}

// advancePurges polls the current purge, or starts the next.
func (w *Workload[N]) advancePurges(ctx context.Context, random Generator, node N) {
	count := len(w.purges)
	if count > 0 && w.purges[count-1].DoneAt == 0 {
		node.GetClient().PollPurge(ctx, w.purges[count-1])
	} else if count < PurgeGroupCount && w.driver.Recorder.ReadClock() >= time.Duration(count)*w.driver.PurgeInterval {
		if purge := node.GetClient().CreatePurge(ctx, random.generatePurgeFilter(count)); purge.Code == "" {
			w.purges = append(w.purges, purge)
		}
	}
}

// Settle finishes the deferred retries and the accepted purges of a stopped workload.
func (w *Workload[N]) Settle() {
	for _, writes := range w.deferred {
		w.driver.Settle(w.driver.ListNodes(), writes)
	}
	for _, purge := range w.purges {
		w.driver.WaitForPurge(purge)
	}
}

// SendRepeatedIDs sends a batch with several operations on each id.
func (w *Workload[N]) SendRepeatedIDs(ctx context.Context, random Generator, node N) {
	writes, firstID := Batch{Key: GenerateToken()}, random.IntN(400)
	for range 2 + random.IntN(5) {
		// The condition 0 makes some puts fail, and an absent record some patches.
		writes.Writes = append(writes.Writes, random.GenerateWrite(fmt.Sprint("repeated-", firstID+random.IntN(2)), 0))
	}
	w.SendBatch(ctx, random, node, writes)
}

// ReadSnapshot pauses before each page, so that writes and faults fall inside the snapshot.
func (w *Workload[N]) ReadSnapshot(_ context.Context, random Generator, node N) {
	RunWithTimeout(snapshotTimeout, func(ctx context.Context) {
		firstHash := ^(^random.Uint64() / uint64(max(w.driver.SnapshotDivisor, 1)))
		node.GetClient().ReadSnapshot(ctx, firstHash, func() *checker.Client {
			time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
			return w.ChooseNode(random).GetClient()
		})
	})
}
