package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
)

// coldCount records are never changed. They lengthen backfills and snapshots.
const coldCount = 4000

// rebuiltIndexes maps a field to its type. The probes and purges need the other two fields.
var rebuiltIndexes = map[string]string{"category": "keyword", "price": "int64", "sizes": "keyword_list"}

// featureWorkload adds to the workload: batches with repeated ids, partial queries,
// change feed consumers, backups, and indexes that are dropped and built again.
type featureWorkload struct {
	*testCluster
	initialRouteCount int
	// Each of these belongs to one client until the workload stops.
	currentFeed, delayedFeed *checker.Feed
	lateFeeds                []*checker.Feed
	backups                  []backupRun
	rebuildCount             int
}

// TestSeededFeatureSchedules runs the feature workload through two seeded faults, a
// change of membership, and the loss of some shard's majority.
func TestSeededFeatureSchedules(t *testing.T) {
	runSeeds(t, 3, 200, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 2<<32))
		config := []clusterConfig{{shardCount: 1}, {}, {nodeCount: 5}}[seed%3]
		config.seed, config.lagBound = seed, 2*time.Second
		f := &featureWorkload{testCluster: startCluster(t, config)}
		f.startFeatures()
		f.injectFaults(drawFeatureFaults(random))
		f.finishFeatures()
	})
}

func drawFeatureFaults(random *rand.Rand) []fault {
	faults := []fault{
		faultCatalog[random.IntN(len(faultCatalog))], faultCatalog[random.IntN(len(faultCatalog))],
		[]fault{joinFault, {"decommission-node", (*testCluster).decommissionNode}}[random.IntN(2)],
		killTwoFault,
	}
	return shuffleFaults(random, faults)
}

var killTwoFault = fault{"kill-two-nodes", (*testCluster).killTwoNodes}

// killTwoNodes leaves the shards that both nodes hold without a majority, with their disks intact.
func (c *testCluster) killTwoNodes() {
	first := c.chooseVictim()
	victims := []*testNode{first, chooseOne(c, c.getNodes(first)...)}
	forEach(victims, (*testNode).kill)
	time.Sleep(driver.PartialTimeout / 2)
	forEach(victims, (*testNode).start)
}

func (c *testCluster) listFirstHashes() (hashes []uint64) {
	c.WaitUntil("routes are returned", func(ctx context.Context) error {
		response, err := c.getNextNode().client.Service.GetRoutes(ctx, &lagboundv1.GetRoutesRequest{})
		for _, route := range response.GetRoutes() {
			hashes = append(hashes, route.FirstHash)
		}
		return err
	})
	return hashes
}

func (f *featureWorkload) writeColdRecords() {
	cold := make([]*checker.Write, coldCount)
	for i := range cold {
		cold[i] = &checker.Write{Kind: checker.Put, ID: fmt.Sprint("cold-", i), Content: f.NewGenerator(f.random).GenerateContent()}
	}
	f.Write(f.getNodes(), cold...)
}

// startFeeds writes the cold records, and starts the workload and the feeds' consumers.
func (f *featureWorkload) startFeeds() {
	f.currentFeed, f.delayedFeed = &checker.Feed{}, &checker.Feed{MayExpire: true}
	f.DrainFeed(f.currentFeed)
	f.DrainFeed(f.delayedFeed)
	f.writeColdRecords()
	// Only a cluster without writers is certain to give an empty page.
	f.DrainFeed(f.currentFeed)
	f.StartWorkload()
	f.requireFeedProgress(f.currentFeed)

	w := f.Workload
	w.StartClient(nil, 20*time.Millisecond, func(ctx context.Context, random driver.Generator, node *testNode) {
		node.client.ReadChanges(ctx, f.currentFeed, []uint32{3, 50, 1000, 1000}[random.IntN(4)])
	})
	w.StartClient(nil, 100*time.Millisecond, f.readLateFeed)
}

func (f *featureWorkload) startFeatures() {
	f.initialRouteCount = len(f.listFirstHashes())
	f.Recorder.GetHistory().RebuiltIndexes = slices.Sorted(maps.Keys(rebuiltIndexes))
	if *bulkCount > 0 {
		f.writeBulkRecords()
	}
	f.startFeeds()
	w := f.Workload
	w.StartClient(nil, scaleForBulk(150*time.Millisecond), f.changeIndex)
	w.StartClient(nil, 400*time.Millisecond, f.Workload.ReadSnapshot)
	w.StartClient(nil, scaleForBulk(300*time.Millisecond), f.runBackup)
	w.StartClient(nil, 500*time.Millisecond, f.Workload.SendLargeRecords)
	for range 3 {
		w.StartClient(nil, 40*time.Millisecond, f.Workload.SendRepeatedIDs)
		w.StartClient(nil, 100*time.Millisecond, w.SendPartialQuery)
	}
	if *bulkCount > 0 {
		w.StartClient(nil, 10*time.Millisecond, w.EditResults)
	}
}

func (c *testCluster) addIndex(field string) {
	c.WaitUntil("the index of "+field+" is added", func(ctx context.Context) error {
		_, err := c.getNodes()[0].client.Service.AddIndex(ctx, &lagboundv1.AddIndexRequest{
			Field: field, Type: checker.FieldTypes[field],
		})
		return err
	})
}

func (f *featureWorkload) finishFeatures() {
	f.convergeFeatures()
	f.restoreSlowestBackups()
	f.summarizeFeatures()
}

func (f *featureWorkload) convergeFeatures() {
	f.StopWorkload()
	for field := range rebuiltIndexes {
		f.addIndex(field)
	}
	filter := checker.Filter{Categories: []string{"c1"}, MinPrice: 1, HasSizes: new(true)}
	for _, node := range f.getNodes() {
		f.Query(node, checker.QueryRequest{Kind: checker.Count, IsStrong: true, Filter: filter})
	}
	f.Converge()
	f.drainFeeds()
}

func (f *featureWorkload) drainFeeds() {
	for _, feed := range append(f.lateFeeds, f.currentFeed, f.delayedFeed) {
		if feed != nil {
			f.DrainFeed(feed)
		}
	}
}

// requireFeedProgress writes a marker record, and reads feed up to it while the writers run.
func (f *featureWorkload) requireFeedProgress(feed *checker.Feed) {
	const markerID = "feed-marker"
	nodes := f.getNodes()
	f.Write(nodes, &checker.Write{
		Kind: checker.Put, ID: markerID, Content: driver.Generator{Rand: rand.New(rand.NewPCG(f.seed, 0))}.GenerateContent(),
	})
	f.WaitUntil("the change feed has delivered "+markerID, func(ctx context.Context) error {
		page := nodes[len(feed.Pages)%len(nodes)].client.ReadChanges(ctx, feed, driver.MaxBatchSize)
		for _, change := range page.Changes {
			if change.ID == markerID {
				return nil
			}
		}
		return errors.Join(errors.New("the page lacks the marker"), driver.ConvertCall(page.Call))
	})
}

// readLateFeed opens feeds during the faults, and abandons each until the end.
func (f *featureWorkload) readLateFeed(ctx context.Context, random driver.Generator, node *testNode) {
	if len(f.lateFeeds) == 0 || random.IsChosen(3) {
		f.lateFeeds = append(f.lateFeeds, &checker.Feed{MayExpire: true})
	}
	node.client.ReadChanges(ctx, f.lateFeeds[len(f.lateFeeds)-1], 200)
}

// changeIndex ignores refusals: the queries show whether an index that answers is complete.
func (f *featureWorkload) changeIndex(ctx context.Context, random driver.Generator, node *testNode) {
	field := []string{"category", "price", "sizes"}[random.IntN(3)]
	if random.IsChosen(80) {
		_, _ = node.client.Service.AddIndex(ctx, &lagboundv1.AddIndexRequest{Field: field, Type: rebuiltIndexes[field]})
	} else if _, err := node.client.Service.DropIndex(ctx, &lagboundv1.DropIndexRequest{Field: field}); err == nil {
		f.rebuildCount++
	}
}

// summarizeFeatures fails if a feature was not exercised.
func (f *featureWorkload) summarizeFeatures() {
	history, partialCount, refusedCount, changeCount := f.Recorder.GetHistory(), 0, 0, 0
	for _, query := range history.Queries {
		if page := query.GetLastPage(); len(page.MissingShards) > 0 {
			partialCount++
		} else if page.Code == checker.InvalidArgument {
			refusedCount++
		}
	}
	for _, page := range f.currentFeed.Pages {
		changeCount += len(page.Changes)
	}
	f.t.Logf(
		"%d changes, %d feeds, %d snapshots, %d backups, %d index drops, %d queries refused for an index, %d partial results",
		changeCount, len(history.Feeds), len(history.Snapshots), len(f.backups), f.rebuildCount, refusedCount, partialCount)
	require.Greater(f.t, changeCount, coldCount)
	require.NotEmpty(f.t, history.Snapshots)
}
