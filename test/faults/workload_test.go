package faults

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lagbound/lagbound/test/checker"
)

const (
	writersPerNode = 3
	maxAttempts    = 3
)

// workload gives each node its own clients, so that a failed node keeps getting
// requests and does not hold up those of the others.
type workload struct {
	cluster *testCluster
	stopped chan struct{}
	clients sync.WaitGroup
	// clientCount numbers the clients' random streams.
	clientCount uint64

	mutex        sync.Mutex
	lastVersions map[string]uint64
	// deferred are the batches with unknown outcomes that are retried at the end.
	deferred []batch
	// purges belongs to the client that runs them.
	purges []*checker.Purge
}

func (c *testCluster) startWorkload() {
	w := &workload{cluster: c, stopped: make(chan struct{}), lastVersions: map[string]uint64{}}
	c.write(c.getNodes(), w.newGenerator().generateInitialRecords()...)
	c.workload = w
	for _, node := range c.getNodes() {
		w.startClients(node)
	}
	w.startClient(nil, 400*time.Millisecond, w.advancePurges)
}

// stopWorkload waits for the requests in progress. It may be called repeatedly.
func (c *testCluster) stopWorkload() {
	if w := c.workload; w != nil {
		select {
		case <-w.stopped:
		default:
			close(w.stopped)
			w.clients.Wait()
		}
	}
}

func (w *workload) newGenerator() generator {
	w.clientCount++
	return generator{Rand: rand.New(rand.NewPCG(w.cluster.seed, w.clientCount))}
}

func (w *workload) startClients(node *testNode) {
	for range writersPerNode {
		w.startClient(node, 20*time.Millisecond, w.sendWrites)
	}
	w.startClient(node, 10*time.Millisecond, w.sendRead)
	// Each type of query has its own client, because during a fault some types block
	// while others are answered. The first page of an ordered query is one that blocks.
	for _, kind := range []checker.QueryKind{checker.FieldQuery, checker.Count, checker.Search} {
		for _, isStrong := range []bool{false, true} {
			w.startClient(node, 80*time.Millisecond, func(ctx context.Context, random generator, node *testNode) {
				request := random.generateQuery(kind, isStrong)
				request.OrderByPrice = request.OrderByPrice && isStrong
				node.client.Query(ctx, request)
			})
		}
	}
	w.startClient(node, 80*time.Millisecond, func(ctx context.Context, random generator, node *testNode) {
		request := random.generateQuery(checker.FieldQuery, false)
		request.OrderByPrice = true
		node.client.Query(ctx, request)
	})
	w.startClient(node, 300*time.Millisecond, func(ctx context.Context, _ generator, node *testNode) {
		node.sampleMemory()
		node.client.GetStatus(ctx)
	})
}

// startClient repeats action at node, or at any node if that is nil, with random
// pauses that have a mean of interval.
func (w *workload) startClient(node *testNode, interval time.Duration, action func(context.Context, generator, *testNode)) {
	random := w.newGenerator()
	w.clients.Go(func() {
		for node == nil || !node.isDecommissioned.Load() {
			select {
			case <-w.stopped:
				return
			case <-time.After(time.Duration(random.Int64N(int64(2 * interval)))):
			}
			if lifetime := w.cluster.hotSetLifetime; lifetime > 0 {
				random.hotSetIndex = int(w.cluster.recorder.ReadClock() / lifetime)
			}
			target := node
			if target == nil {
				target = w.chooseNode(random)
			}
			runWithTimeout(requestTimeout, func(ctx context.Context) { action(ctx, random, target) })
		}
	})
}

func runWithTimeout(timeout time.Duration, action func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	action(ctx)
}

func (w *workload) chooseNode(random generator, excluded ...*testNode) *testNode {
	nodes := w.cluster.getNodes(excluded...)
	return nodes[random.IntN(len(nodes))]
}

func (w *workload) sendWrites(ctx context.Context, random generator, node *testNode) {
	w.sendBatch(ctx, random, node, w.generateBatch(random))
}

// sendBatch leaves some refused writes and some unknown outcomes without a retry,
// and repeats some writes that succeeded.
func (w *workload) sendBatch(ctx context.Context, random generator, node *testNode, writes batch) {
	if writes.key != "" && random.isChosen(2) {
		// A short timeout produces unknown outcomes on a healthy cluster too.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(random.Int64N(int64(3*time.Millisecond))))
		defer cancel()
	}
	err := writes.sendUnsettled(ctx, node)
	isUnknown := func() bool { return slices.ContainsFunc(writes.writes, (*checker.Write).IsUnknown) }
	shouldRetry := writes.key != "" && (isUnknown() && random.isChosen(90) || random.isChosen(30))
	for attemptCount := 1; shouldRetry && err != nil && attemptCount < maxAttempts; attemptCount++ {
		runWithTimeout(requestTimeout, func(ctx context.Context) { err = writes.sendUnsettled(ctx, w.chooseNode(random, node)) })
	}
	if writes.key != "" && err == nil && random.isChosen(5) {
		runWithTimeout(requestTimeout, func(ctx context.Context) { w.chooseNode(random, node).client.Write(ctx, writes.key, writes.writes) })
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if shouldRetry && isUnknown() {
		w.deferred = append(w.deferred, writes)
	}
	for _, write := range writes.writes {
		if result := write.GetAcknowledgment(); result != nil && write.Kind == checker.Delete {
			delete(w.lastVersions, write.ID)
		} else if result != nil {
			w.lastVersions[write.ID] = result.Version
		}
	}
}

func (w *workload) generateBatch(random generator) batch {
	var writes batch
	if random.isChosen(93) {
		writes.key = generateToken()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, id := range random.generateIDs([]int{1, 1, 10}[random.IntN(3)]) {
		writes.writes = append(writes.writes, random.generateWrite(id, w.lastVersions[id]))
	}
	return writes
}

func (w *workload) sendRead(ctx context.Context, random generator, node *testNode) {
	node.client.Read(ctx, random.generateIDs(8))
}

// advancePurges polls the current purge, or starts the next.
func (w *workload) advancePurges(ctx context.Context, _ generator, node *testNode) {
	count := len(w.purges)
	if count > 0 && w.purges[count-1].DoneAt == 0 {
		node.client.PollPurge(ctx, w.purges[count-1])
	} else if count < purgeGroupCount && w.cluster.recorder.ReadClock() >= time.Duration(count)*w.cluster.purgeInterval {
		if purge := node.client.CreatePurge(ctx, checker.Filter{ExpiresAt: int64(count + 1)}); purge.Code == "" {
			w.purges = append(w.purges, purge)
		}
	}
}

// settle finishes the deferred retries and the accepted purges of a stopped workload.
func (w *workload) settle() {
	for _, writes := range w.deferred {
		w.cluster.settle(w.cluster.getNodes(), writes)
	}
	for _, purge := range w.purges {
		w.cluster.waitForPurge(purge)
	}
}
