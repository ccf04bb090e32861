package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/lagbound/lagbound/internal/cli/workload"
)

const (
	collectionName         = "Listing"
	cleanupIntervalSeconds = 30
	maxResponseBytes       = 64 << 20
	// schemaPropagationDelay lets every node apply a change of the collection.
	schemaPropagationDelay = 500 * time.Millisecond
)

type weaviateOptions struct {
	httpAddresses, metricsAddresses []string
	efConstruction                  int
	isQuantized                     bool
}

// weaviateSystem has one collection of one shard, with a replica on every node.
type weaviateSystem struct {
	weaviateOptions
	connections           []*grpc.ClientConn
	generator             *workload.Generator
	requestCount, version atomic.Uint64
}

type jsonObject = map[string]any

func connectWeaviate(ctx context.Context, addresses []string, o weaviateOptions, generator *workload.Generator) (system, error) {
	if len(o.httpAddresses) != len(addresses) || len(o.metricsAddresses) != len(addresses) {
		return nil, fmt.Errorf("-http has %d values and -metrics has %d; expected %d, as in -grpc", len(o.httpAddresses), len(o.metricsAddresses), len(addresses))
	}
	w := &weaviateSystem{weaviateOptions: o, generator: generator}
	for _, address := range addresses {
		connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			return nil, err
		}
		w.connections = append(w.connections, connection)
	}
	return w, w.changeSchema(ctx, http.MethodPost, "", w.buildCollection())
}

// buildCollection selects the cheapest indexes that can filter on every field.
func (w *weaviateSystem) buildCollection() jsonObject {
	var properties []jsonObject
	for _, name := range []string{workload.SellerField, workload.CategoryField} {
		properties = append(properties, jsonObject{"name": name, "dataType": []string{"text"}, "tokenization": "field", "indexSearchable": false})
	}
	for _, name := range []string{workload.PriceField, workload.ExpiresAtField} {
		properties = append(properties, jsonObject{"name": name, "dataType": []string{"int"}})
	}
	return jsonObject{
		"class": collectionName, "vectorizer": "none", "properties": properties,
		"shardingConfig": jsonObject{"desiredCount": 1}, "replicationConfig": jsonObject{"factor": len(w.connections)},
		"vectorIndexConfig": jsonObject{
			"distance": "dot", "maxConnections": 16, "efConstruction": w.efConstruction, "cleanupIntervalSeconds": cleanupIntervalSeconds,
			"rq": jsonObject{"enabled": w.isQuantized, "bits": 8},
		},
	}
}

func (w *weaviateSystem) changeSchema(ctx context.Context, method, path string, collection jsonObject) error {
	body, err := json.Marshal(collection)
	if err != nil {
		return err
	}
	_, err = sendHTTPRequest(ctx, method, w.httpAddresses[0]+"/v1/schema"+path, body)
	time.Sleep(schemaPropagationDelay)
	return err
}

func (w *weaviateSystem) setEf(ctx context.Context, ef int) error {
	body, err := sendHTTPRequest(ctx, http.MethodGet, w.httpAddresses[0]+"/v1/schema/"+collectionName, nil)
	if err != nil {
		return err
	}
	var collection jsonObject
	if err := json.Unmarshal(body, &collection); err != nil {
		return err
	}
	indexConfig, isObject := collection["vectorIndexConfig"].(jsonObject)
	if !isObject {
		return fmt.Errorf("vectorIndexConfig is %v; expected an object", collection["vectorIndexConfig"])
	}
	indexConfig["ef"] = ef
	return w.changeSchema(ctx, http.MethodPut, "/"+collectionName, collection)
}

func (w *weaviateSystem) isIndexed(ctx context.Context) (bool, error) {
	body, err := sendHTTPRequest(ctx, http.MethodGet, w.httpAddresses[0]+"/v1/nodes/"+collectionName+"?output=verbose", nil)
	if err != nil {
		return false, err
	}
	var status struct {
		Nodes []struct {
			Shards []struct {
				VectorQueueLength    int64
				VectorIndexingStatus string
			}
		}
	}
	err = json.Unmarshal(body, &status)
	indexedCount := 0
	for _, node := range status.Nodes {
		for _, shard := range node.Shards {
			if shard.VectorQueueLength == 0 && shard.VectorIndexingStatus == "READY" {
				indexedCount++
			}
		}
	}
	return indexedCount == len(w.connections), err
}

// isReclaimed cannot rely on the tombstone gauge, which stays above 0 after
// Weaviate adds one tombstone twice. A node is also done after a cleanup cycle that
// began after indexedTime, or when the next cycle is overdue: an empty one is skipped.
func (w *weaviateSystem) isReclaimed(ctx context.Context, indexedTime time.Time) (bool, error) {
	for _, address := range w.metricsAddresses {
		body, err := sendHTTPRequest(ctx, http.MethodGet, address+"/metrics", nil)
		if err != nil {
			return false, err
		}
		gauges, err := parseGauges(string(body), "vector_index_tombstone")
		if err != nil {
			return false, err
		}
		tombstoneCount, found := gauges["vector_index_tombstones"]
		if !found {
			return false, fmt.Errorf("%s/metrics has no vector_index_tombstones", address)
		}
		indexedSecond := float64(indexedTime.Unix())
		isAfterFullCycle := gauges["vector_index_tombstone_cycle_start_timestamp_seconds"] >= indexedSecond
		idleSeconds := float64(time.Now().Unix()) - max(indexedSecond, gauges["vector_index_tombstone_cycle_end_timestamp_seconds"])
		isRunning := gauges["vector_index_tombstone_cleanup_threads"] > 0
		if isRunning || tombstoneCount > 0 && !isAfterFullCycle && idleSeconds <= cleanupIntervalSeconds+2 {
			return false, nil
		}
	}
	return true, nil
}

// parseGauges returns the last value of each labeled metric whose name has prefix.
func parseGauges(exposition, prefix string) (gauges map[string]float64, err error) {
	gauges = map[string]float64{}
	for line := range strings.SplitSeq(exposition, "\n") {
		if name, _, found := strings.Cut(line, "{"); found && strings.HasPrefix(name, prefix) {
			if gauges[name], err = strconv.ParseFloat(line[strings.LastIndex(line, " ")+1:], 64); err != nil {
				return nil, err
			}
		}
	}
	return gauges, nil
}

func sendHTTPRequest(ctx context.Context, method, location string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+location, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s returned %s: %.500s", method, location, response.Status, body)
	}
	return body, err
}
