// Command textbench measures the text search of one Lagbound or OpenSearch node on this machine, both over HTTP.
// docs/reference/performance.md has the method and the results.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const batchSize, editCount, changesPerSecond, queriesPerPass = 1000, 500_000, 6000, 400

const retryDelay = 50 * time.Millisecond

// OpenSearch refreshes every 3 s, so the cost of its writes is steady only over whole periods.
const writingDurationFactor = 3

var (
	systemName    = flag.String("system", "lagbound", "lagbound or opensearch")
	address       = flag.String("http", "", "the node's HTTP address")
	pid           = flag.String("pid", "", "the node's process ID")
	corpusPath    = flag.String("corpus", "Translation-en", "Debian's English package descriptions")
	recordCount   = flag.Int("records", 2_500_000, "number of listings")
	writerCount   = flag.Int("writers", 5, "concurrent batches of the phases create, price and title")
	phases        = flag.String("phases", "", "any of create, price, title, warmup, idle and writing, in order")
	classPattern  = flag.String("classes", "", "regular expression that selects query classes")
	classDuration = flag.Duration("duration", time.Second, "least time for the passes of one class")

	httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 32, DisableCompression: true}}
)

var queryClasses = []string{
	"1 and none", "1 and plain", "2 and plain", "3 and plain", "2 or plain", "3 or plain", "2 and nofetch",
	"1 and filter", "2 and filter", "2 or filter", "1 and sort", "2 and sort", "1 and fuzzy", "2 and fuzzy",
	"1 and facets", "2 and facets", "2 or facets",
}

// pageClasses are whole results pages, which only Lagbound gets, and only if -classes selects them.
var pageClasses = []string{"1 and page", "2 and page"}

// change has the operation "put", "patch" or "delete", and its fields in JSON.
type change struct{ operation, id, fields string }

type system interface {
	createIndex()
	sendChanges([]change)
	// waitUntilSettled returns after the background work that the changes so far cause.
	waitUntilSettled()
	buildRequest(query) (path, body string)
}

type driver struct {
	system
	corpus
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func sendRequest(method, path, body string) []byte {
	request, err := http.NewRequest(method, "http://"+*address+path, strings.NewReader(body))
	checkError(err)
	request.Header.Set("Content-Type", "application/json")
	response, err := httpClient.Do(request)
	checkError(err)
	data, err := io.ReadAll(response.Body)
	checkError(err)
	checkError(response.Body.Close())
	if response.StatusCode == http.StatusTooManyRequests && path == "/v1/write" {
		time.Sleep(retryDelay)
		return sendRequest(method, path, body)
	}
	if response.StatusCode != http.StatusOK {
		log.Fatalf("%s %s returned %d: %.600s", method, path, response.StatusCode, data)
	}
	return data
}

func runConcurrently(concurrency, count int, runItem func(index int)) {
	var next atomic.Int64
	var group sync.WaitGroup
	for range concurrency {
		group.Go(func() {
			for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
				runItem(index)
			}
		})
	}
	group.Wait()
}

// sendBatch changes distinct listings, because the stride is prime. In the kind "mixed", 80% are price edits and 10%
// title edits, and a create restores each listing that the previous batch deleted.
func (d driver) sendBatch(kind string, first int) {
	const stride = 1_000_003
	random, changes := rand.New(rand.NewPCG(rand.Uint64(), 0)), make([]change, batchSize)
	for i := range changes {
		number, itemKind := first+i, kind
		if kind == "mixed" {
			if itemKind = []string{"delete", "create", "title", "title", "price"}[min(number%20, 4)]; itemKind == "create" {
				number -= 1 + batchSize
			}
		}
		index := number * stride % *recordCount
		switch id := fmt.Sprint("b", index); itemKind {
		case "create":
			changes[i] = change{"put", id, d.computeListing(index).formatJSON()}
		case "price":
			changes[i] = change{"patch", id, fmt.Sprintf(`{"price":%d}`, drawPrice(random))}
		case "title":
			changes[i] = change{"patch", id, fmt.Sprintf(`{"title":%q}`, strings.Join(d.computeListing(random.Int()).title, " "))}
		default:
			changes[i] = change{"delete", id, ""}
		}
	}
	d.sendChanges(changes)
}

func (d driver) measureWrites(kind string, count int) {
	start, offset := sampleUsage(), rand.IntN(*recordCount)
	runConcurrently(*writerCount, count/batchSize, func(index int) { d.sendBatch(kind, offset+index*batchSize) })
	rate := float64(count) / time.Since(start.time).Seconds()
	d.waitUntilSettled()
	printMeasurement(kind, start, count, 0, fmt.Sprintf("acknowledged_per_second=%.0f", rate))
}

// measureQueries subtracts the cores of the writes, which it measures before each class.
func (d driver) measureQueries(phase string, seed uint64) {
	for _, class := range queryClasses {
		if !regexp.MustCompile(*classPattern).MatchString(class) {
			continue
		}
		paths, bodies := make([]string, queriesPerPass), make([]string, queriesPerPass)
		for i := range bodies {
			paths[i], bodies[i] = d.buildRequest(d.drawQuery(rand.New(rand.NewPCG(seed, uint64(i))), class))
		}
		backgroundCores, duration := 0.0, *classDuration
		if phase == "writing" {
			duration *= writingDurationFactor
			backgroundCores = measureCores(duration)
		}
		var latencies []time.Duration
		start := sampleUsage()
		for time.Since(start.time) < duration {
			pass := make([]time.Duration, queriesPerPass)
			runConcurrently(3, queriesPerPass, func(i int) {
				sentAt := time.Now()
				sendRequest("POST", paths[i], bodies[i])
				pass[i] = time.Since(sentAt)
			})
			latencies = append(latencies, pass...)
		}
		slices.Sort(latencies)
		printMeasurement(phase+"/"+class, start, len(latencies), backgroundCores, fmt.Sprintf("p50_us=%d\tp99_us=%d",
			latencies[len(latencies)/2].Microseconds(), latencies[len(latencies)*99/100].Microseconds()))
	}
}

func (d driver) measureQueriesUnderWrites(seed uint64) {
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	var batchCount atomic.Int64
	start, offset := time.Now(), batchSize*(1+rand.IntN(2000))
	for range 4 {
		writers.Go(func() {
			for ctx.Err() == nil {
				index := batchCount.Add(1)
				time.Sleep(time.Until(start.Add(time.Duration(index) * time.Second * batchSize / changesPerSecond)))
				d.sendBatch("mixed", offset+int(index)*batchSize)
			}
		})
	}
	usageAtStart := sampleUsage()
	time.Sleep(10 * time.Second)
	printMeasurement("mixed", usageAtStart, int(batchCount.Load()-4)*batchSize, 0, "")
	d.measureQueries("writing", seed)
	cancel()
	writers.Wait()
	d.waitUntilSettled()
}

func main() {
	const seed = 2
	flag.Parse()
	d := driver{map[string]system{"lagbound": lagbound{}, "opensearch": openSearch{}}[*systemName], loadCorpus(*corpusPath)}
	if d.system == nil {
		log.Fatalf("-system is %q, expected lagbound or opensearch", *systemName)
	}
	if *systemName == "lagbound" && *classPattern != "" {
		queryClasses = append(queryClasses, pageClasses...)
	}
	for phase := range strings.SplitSeq(*phases, ",") {
		switch phase {
		case "create":
			d.createIndex()
			d.measureWrites(phase, *recordCount)
		case "price", "title":
			d.measureWrites(phase, min(editCount, *recordCount))
		case "warmup":
			d.measureQueries(phase, rand.Uint64())
		case "idle":
			d.measureQueries(phase, seed)
		case "writing":
			d.measureQueriesUnderWrites(seed)
		default:
			log.Fatalf("phase %q is unknown", phase)
		}
	}
}
