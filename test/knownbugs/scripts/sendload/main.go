// Command sendload sends streams of requests at fixed rates. It reads a loadConfig from standard input,
// and prints the samples of each stream, both as JSON.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

const dimensions = 64

type loadConfig struct {
	// Endpoints are those of one Go client with the default settings.
	Endpoints []string `json:"endpoints"`
	// HTTPAddresses receive the streams with UsesHTTP, which are never retried.
	HTTPAddresses  []string `json:"http_addresses"`
	Seconds        int      `json:"seconds"`
	TimeoutSeconds int      `json:"timeout_seconds"`
	Streams        []stream `json:"streams"`
}

// stream is Stream of load.py, which describes the fields.
type stream struct {
	Kind          string         `json:"kind"`
	Rate          int            `json:"rate"`
	IDs           []string       `json:"ids"`
	BatchSize     int            `json:"batch_size"`
	AllowPartial  bool           `json:"allow_partial"`
	UsesHTTP      bool           `json:"uses_http"`
	SearchOptions map[string]any `json:"search_options"`
}

type sample struct {
	LatencyMs int64  `json:"latency_ms"`
	Error     string `json:"error"`
}

type sender struct {
	loadConfig
	store      *client.Client
	httpClient *http.Client
}

func generateEmbedding() []float32 {
	embedding := make([]float32, dimensions)
	for i := range embedding {
		embedding[i] = float32(rand.NormFloat64())
	}
	return embedding
}

func (s stream) selectID() string { return s.IDs[rand.IntN(len(s.IDs))] }

func (s *sender) sendBatch(ctx context.Context, stream stream) error {
	request := &lagboundv1.WriteRequest{}
	for range stream.BatchSize {
		request.Operations = append(request.Operations, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: stream.selectID(), Embedding: generateEmbedding(),
			Fields: client.Fields{"price": client.Int64(rand.Int64N(100_000))},
		})
	}
	response, err := s.store.Write(ctx, request)
	for _, result := range response.GetResults() {
		if failure := result.GetError(); failure != nil {
			return fmt.Errorf("%s: %s", failure.Code, failure.Message)
		}
	}
	return err
}

func (s *sender) sendGRPC(ctx context.Context, stream stream) (err error) {
	switch stream.Kind {
	case "get":
		_, err = s.store.Get(ctx, &lagboundv1.GetRequest{Id: stream.selectID()})
	case "search":
		_, err = s.store.Search(ctx, &lagboundv1.SearchRequest{
			Embedding: generateEmbedding(), AllowPartial: stream.AllowPartial,
		})
	case "put":
		err = s.sendBatch(ctx, stream)
	default:
		log.Fatalf("the kind %q is not supported over gRPC", stream.Kind)
	}
	return err
}

func (s *sender) sendHTTP(ctx context.Context, stream stream) (err error) {
	method, path, body := http.MethodPost, "/v1/search", []byte(nil)
	switch stream.Kind {
	case "get":
		method, path = http.MethodGet, "/v1/records/"+stream.selectID()
	case "search":
		search := map[string]any{"embedding": generateEmbedding(), "allow_partial": stream.AllowPartial}
		maps.Copy(search, stream.SearchOptions)
		body, err = json.Marshal(search)
	case "put":
		operations := make([]map[string]any, stream.BatchSize)
		for i := range operations {
			operations[i] = map[string]any{"op": "put", "id": stream.selectID(), "embedding": generateEmbedding()}
		}
		path = "/v1/write"
		body, err = json.Marshal(map[string]any{"operations": operations})
	default:
		log.Fatalf("the kind %q is not supported over HTTP", stream.Kind)
	}
	if err != nil {
		return err
	}
	url := "http://" + s.HTTPAddresses[rand.IntN(len(s.HTTPAddresses))] + path
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := s.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil && (response.StatusCode != http.StatusOK || bytes.Contains(text, []byte(`"error":`))) {
		return fmt.Errorf("HTTP %d: %s", response.StatusCode, bytes.TrimSpace(text))
	}
	return err
}

// runStream returns one sample for each request, in the order of their scheduled send times.
func (s *sender) runStream(stream stream) []sample {
	send := s.sendGRPC
	if stream.UsesHTTP {
		send = s.sendHTTP
	}
	var calls sync.WaitGroup
	samples, start := make([]sample, stream.Rate*s.Seconds), time.Now()
	for index := range samples {
		sendTime := start.Add(time.Duration(index) * time.Second / time.Duration(stream.Rate))
		time.Sleep(time.Until(sendTime))
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), time.Duration(s.TimeoutSeconds)*time.Second)
			defer cancel()
			if err := send(ctx, stream); err != nil {
				samples[index].Error = err.Error()
			}
			samples[index].LatencyMs = time.Since(sendTime).Milliseconds()
		})
	}
	calls.Wait()
	return samples
}

func main() {
	s := sender{httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}}
	err := json.NewDecoder(os.Stdin).Decode(&s.loadConfig)
	if err != nil {
		log.Fatal(err)
	}
	if s.store, err = client.New(client.Config{Endpoints: s.Endpoints}); err != nil {
		log.Fatal(err)
	}
	var streams sync.WaitGroup
	samples := make([][]sample, len(s.Streams))
	for index, stream := range s.Streams {
		streams.Go(func() { samples[index] = s.runStream(stream) })
	}
	streams.Wait()
	if err := json.NewEncoder(os.Stdout).Encode(samples); err != nil {
		log.Fatal(err)
	}
}
