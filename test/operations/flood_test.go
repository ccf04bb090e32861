package operations

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
	"github.com/lagbound/lagbound/test/testtier"
)

const (
	floodConnectionCount, floodCallsPerConnection = 200, 100
	floodDuration                                 = 4 * time.Second
	floodDimensions                               = 256
)

// floodCounts counts the responses of a flood.
type floodCounts struct{ total, successful atomic.Int64 }

func (c *floodCounts) addResponse(isSuccess bool) {
	if c.total.Add(1); isSuccess {
		c.successful.Add(1)
	}
}

// TestFloodOfAnyRequestStaysWithinTheMemoryLimit sends 20,000 concurrent calls of each method to a full node with many
// shards, while one of its peers is paused.
func TestFloodOfAnyRequestStaysWithinTheMemoryLimit(t *testing.T) {
	testtier.RequireLong(t)
	for _, shardCount := range []uint32{128, 1024} {
		t.Run(fmt.Sprint(shardCount), func(t *testing.T) {
			c := startFullCluster(t, shardCount)
			requests := listFloodRequests()
			for _, method := range lagboundv1.Lagbound_ServiceDesc.Methods {
				// An empty message suffices for the other methods, but these two would change the cluster's identity.
				if name := method.MethodName; name != "Recover" && name != "Fork" {
					c.checkFlood(t, name, func(deadline time.Time, counts *floodCounts) error {
						return sendGRPCFlood(c.nodes[0].GRPCAddress, name, requests[name], deadline, counts)
					})
				}
			}
			for _, line := range []string{"GET /v1/status", "POST /v1/changes", "GET /metrics", "POST /v1/count"} {
				c.checkFlood(t, strings.ReplaceAll(line, "/", "_"), func(deadline time.Time, counts *floodCounts) error {
					var connections sync.WaitGroup
					for range 3 {
						connections.Go(func() { sendHTTPFlood(c.nodes[0].HTTPAddress, line, deadline, counts) })
					}
					connections.Wait()
					return nil
				})
			}
		})
	}
}

func newRandomEmbedding() []float32 {
	embedding := make([]float32, floodDimensions)
	for i := range embedding {
		embedding[i] = rand.Float32()
	}
	return embedding
}

// startFullCluster fills three nodes of the lowest memory limit until a shard refuses a record.
func startFullCluster(t *testing.T, shardCount uint32) *testCluster {
	c := newCluster(t, localcluster.Config{NodeCount: 3, MemoryLimit: 128 << 20})
	require.NoError(t, c.StartNodes())
	_, err := c.Init(newContext(t), &lagboundv1.InitRequest{
		Shards: shardCount, Schema: &lagboundv1.Schema{Dimensions: floodDimensions},
	})
	require.NoError(t, err)
	for recordCount, refusedCount := 0, 0; refusedCount < 100; {
		request := &lagboundv1.WriteRequest{}
		for range 1000 {
			recordCount++
			request.Operations = append(request.Operations, &lagboundv1.Operation{
				Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("r", recordCount), Embedding: newRandomEmbedding(),
			})
		}
		response, err := c.client.Write(newContext(t), request)
		require.NoError(t, err)
		for _, result := range response.GetResults() {
			if result.GetError().GetCode() == lagboundv1.ErrorCode_ERROR_CODE_CAPACITY_EXCEEDED {
				refusedCount++
			}
		}
	}
	return c
}

func listFloodRequests() map[string]proto.Message {
	ids, write := make([]string, 100), &lagboundv1.WriteRequest{}
	for i := range ids {
		ids[i] = fmt.Sprint("r", i+1)
		write.Operations = append(write.Operations,
			&lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: fmt.Sprint("absent", i)})
	}
	filter := map[string]*lagboundv1.Condition{"seller": {Exists: new(true)}}
	return map[string]proto.Message{
		"Put":         &lagboundv1.PutRequest{Id: "r1", Embedding: newRandomEmbedding()},
		"Patch":       &lagboundv1.PatchRequest{Id: "r1", Embedding: newRandomEmbedding()},
		"Delete":      &lagboundv1.DeleteRequest{Id: "absent"},
		"Get":         &lagboundv1.GetRequest{Id: "r1"},
		"Write":       write,
		"Read":        &lagboundv1.ReadRequest{Ids: ids},
		"Facets":      &lagboundv1.FacetsRequest{Facets: map[string]*lagboundv1.Facet{"seller": {}}},
		"Search":      &lagboundv1.SearchRequest{Embedding: newRandomEmbedding()},
		"CreatePurge": &lagboundv1.CreatePurgeRequest{Filter: filter, DryRun: true},
		"SetExpiry":   &lagboundv1.SetExpiryRequest{Field: "price", IntervalSeconds: 3600},
	}
}

// checkFlood calls send for each connection.
func (c *testCluster) checkFlood(t *testing.T, name string, send func(time.Time, *floodCounts) error) {
	t.Run(name, func(t *testing.T) {
		for _, node := range c.nodes {
			// This resets the peak on Linux. Elsewhere, a flood is also blamed for the earlier ones.
			_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", node.GetPID()), []byte("5"), 0)
		}
		var counts floodCounts
		var connections sync.WaitGroup
		deadline := time.Now().Add(floodDuration)
		for range floodConnectionCount {
			connections.Go(func() {
				// The node may evict a connection, but must not leave one without a response.
				assert.NotErrorIs(t, send(deadline, &counts), os.ErrDeadlineExceeded)
			})
		}
		time.Sleep(floodDuration / 4)
		require.NoError(t, c.nodes[2].Signal(syscall.SIGSTOP))
		connections.Wait()
		require.NoError(t, c.nodes[2].Signal(syscall.SIGCONT))
		t.Logf("%d of %d responses were successes", counts.successful.Load(), counts.total.Load())
		require.Positive(t, counts.total.Load())
		require.NoError(t, c.nodes[2].WaitUntilReady(newContext(t)))
		clustertest.RequireMemoryWithinLimit(t, c.Cluster)
	})
}

// sendGRPCFlood writes frames itself, because a gRPC client is too slow to saturate a node.
func sendGRPCFlood(address, method string, request proto.Message, deadline time.Time, counts *floodCounts) error {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer connection.Close()
	encoded, err := proto.Marshal(request)
	message := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
	writer, header := bufio.NewWriter(connection), new(bytes.Buffer)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":path", "/lagbound.v1.Lagbound/" + method}, {":authority", address},
		{"content-type", "application/grpc"}, {"grpc-timeout", "10S"},
	} {
		err = errors.Join(err, hpack.NewEncoder(header).WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
	}
	framer := http2.NewFramer(writer, bufio.NewReader(connection))
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	_, _ = writer.WriteString(http2.ClientPreface) // Flush repeats the error.
	err = errors.Join(err, connection.SetDeadline(deadline.Add(time.Minute)),
		framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}), framer.WriteWindowUpdate(0, 1<<30))
	for streamID := uint32(1); err == nil && time.Now().Before(deadline); {
		pending := map[uint32]bool{}
		for ; len(pending) < floodCallsPerConnection; streamID += 2 {
			pending[streamID] = true
			err = errors.Join(err,
				framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: header.Bytes(), EndHeaders: true}),
				framer.WriteData(streamID, true, message))
		}
		for err = errors.Join(err, writer.Flush()); err == nil && len(pending) > 0; {
			err = readFloodFrame(framer, pending, counts)
		}
	}
	return err
}

// readFloodFrame removes the stream that the next frame ends from pending.
func readFloodFrame(framer *http2.Framer, pending map[uint32]bool, counts *floodCounts) error {
	frame, err := framer.ReadFrame()
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		for _, field := range frame.RegularFields() {
			if field.Name == "grpc-status" {
				counts.addResponse(field.Value == "0")
				delete(pending, frame.StreamID)
			}
		}
	case *http2.RSTStreamFrame:
		delete(pending, frame.StreamID)
	case *http2.GoAwayFrame:
		return io.EOF
	}
	return err
}

// sendHTTPFlood keeps one request in progress, and connects again if the node evicts its connection.
func sendHTTPFlood(address, requestLine string, deadline time.Time, counts *floodCounts) {
	client := http.Client{Transport: &http.Transport{}, Timeout: 10 * time.Second}
	defer client.CloseIdleConnections()
	method, path, _ := strings.Cut(requestLine, " ")
	body := ""
	if method == http.MethodPost {
		body = "{}"
	}
	for time.Now().Before(deadline) {
		request, _ := http.NewRequest(method, "http://"+address+path, strings.NewReader(body)) //nolint:noctx // It has a timeout.
		if response, err := client.Do(request); err == nil {
			_, err = io.Copy(io.Discard, response.Body)
			counts.addResponse(errors.Join(err, response.Body.Close()) == nil && response.StatusCode == http.StatusOK)
		}
	}
}
