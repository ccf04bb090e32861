package inflight_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/coordinator/inflight/edgetest"
	"github.com/lagbound/lagbound/internal/frontend/httpapi"
)

const (
	writeDelayVariable = "LAGBOUND_TEST_WRITE_DELAY"
	loadDuration       = 5 * time.Second
	retryDelay         = 100 * time.Millisecond
)

// BenchmarkServerProcess is the child process of the other benchmarks. It serves
// until its standard input ends.
func BenchmarkServerProcess(b *testing.B) {
	writeDelay, err := time.ParseDuration(os.Getenv(writeDelayVariable))
	if err != nil {
		b.Skip("runs only as a child process")
	}
	servers := edgetest.Start(b, httpapi.Config{Service: &edgetest.Service{
		OnWrite: func(context.Context, *lagboundv1.WriteRequest) { time.Sleep(writeDelay) },
	}})
	fmt.Println(servers.HTTPAddress, servers.GRPCAddress)
	_, err = io.Copy(io.Discard, os.Stdin)
	require.NoError(b, err)
	os.Exit(0)
}

// serverProcess has 2 cores and a Go memory limit of twice its budget.
type serverProcess struct {
	edgetest.Servers
	command *exec.Cmd
	input   io.Closer
}

func startServerProcess(b *testing.B, writeDelay time.Duration) *serverProcess {
	server := &serverProcess{command: exec.Command(os.Args[0], "-test.run=^$", "-test.bench=ServerProcess")}
	server.command.Env = append(os.Environ(), writeDelayVariable+"="+writeDelay.String(), "GOMAXPROCS=2", "GOMEMLIMIT=64MiB")
	output, err := server.command.StdoutPipe()
	require.NoError(b, err)
	server.input, err = server.command.StdinPipe()
	require.NoError(b, err)
	require.NoError(b, server.command.Start())
	_, err = fmt.Fscanln(output, &server.HTTPAddress, &server.GRPCAddress)
	require.NoError(b, err)
	return server
}

func (s *serverProcess) stop(b *testing.B) (cpuTime time.Duration) {
	require.NoError(b, s.input.Close())
	require.NoError(b, s.command.Wait())
	return s.command.ProcessState.UserTime() + s.command.ProcessState.SystemTime()
}

func (s *serverProcess) readPeakMiB(b *testing.B) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", s.command.Process.Pid))
	require.NoError(b, err)
	kibibytes, err := strconv.ParseFloat(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]), 64)
	require.NoError(b, err)
	return kibibytes / 1024
}

// sender makes one request, and reports whether it succeeded.
type sender func(ctx context.Context, clientIndex int) bool

func newHTTPSender(server *serverProcess, path, body string) sender {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 10_000}}
	return func(ctx context.Context, _ int) bool {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+server.HTTPAddress+path, strings.NewReader(body))
		if err != nil {
			return false
		}
		response, err := client.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		return err == nil && response.StatusCode == http.StatusOK
	}
}

func dialAll(b *testing.B, server *serverProcess, count int) (connections []*grpc.ClientConn) {
	for range count {
		connections = append(connections, server.Dial(b, grpc.WithStaticStreamWindowSize(64<<10)))
	}
	return connections
}

func newGRPCSender(connections []*grpc.ClientConn, request *lagboundv1.WriteRequest) sender {
	return func(ctx context.Context, clientIndex int) bool {
		_, err := lagboundv1.NewLagboundClient(connections[clientIndex%len(connections)]).Write(ctx, request)
		return err == nil
	}
}

// newStalledHTTPSender sends text and then neither sends nor reads.
func newStalledHTTPSender(server *serverProcess, path string, length int, body string) sender {
	text := fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", path, length, body)
	return func(ctx context.Context, _ int) bool {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", server.HTTPAddress)
		if err != nil {
			return false
		}
		defer socket.Close()
		if _, err := io.WriteString(socket, text); err == nil {
			<-ctx.Done()
		}
		return false
	}
}

func newStalledGRPCReader(connections []*grpc.ClientConn) sender {
	return func(ctx context.Context, clientIndex int) bool {
		stream, err := connections[clientIndex%len(connections)].NewStream(ctx, &grpc.StreamDesc{},
			lagboundv1.Lagbound_Read_FullMethodName)
		if err == nil && stream.SendMsg(&lagboundv1.ReadRequest{Ids: make([]string, 16)}) == nil {
			<-ctx.Done()
		}
		return false
	}
}

func runClients(ctx context.Context, clientCount int, send sender) (successCount int64) {
	var successes atomic.Int64
	var clients sync.WaitGroup
	for clientIndex := range clientCount {
		clients.Go(func() {
			for ctx.Err() == nil {
				if send(ctx, clientIndex) {
					successes.Add(1)
				} else {
					time.Sleep(retryDelay)
				}
			}
		})
	}
	clients.Wait()
	return successes.Load()
}

// probeReads makes a small read over each protocol every 20 ms.
func probeReads(ctx context.Context, b *testing.B, server *serverProcess) {
	readOverHTTP, client := newHTTPSender(server, "/v1/read", "{}"), lagboundv1.NewLagboundClient(server.Dial(b))
	var probeCount, failureCount float64
	var maxLatency time.Duration
	for ; ctx.Err() == nil; probeCount++ {
		startedAt := time.Now()
		if _, err := client.Get(b.Context(), &lagboundv1.GetRequest{}); !readOverHTTP(b.Context(), 0) || err != nil {
			failureCount++
		}
		maxLatency = max(maxLatency, time.Since(startedAt))
		time.Sleep(20 * time.Millisecond)
	}
	b.ReportMetric(100*failureCount/probeCount, "%-reads-failed")
	b.ReportMetric(float64(maxLatency.Milliseconds()), "max-read-ms")
}

// BenchmarkOverload reports the server's memory growth, and how reads fare, while
// many clients send writes that each take 100 ms, or stall. Run it with -benchtime 1x.
func BenchmarkOverload(b *testing.B) {
	readBody := `{"ids":["a"` + strings.Repeat(`,"a"`, 159) + `]}`
	// Above 32 KiB, grpc-go's client takes a 1 MiB buffer for each call and becomes the bottleneck.
	mediumRequest := edgetest.NewWriteRequest(1)
	mediumRequest.Operations[0].Payload = edgetest.MaxPayload[:30<<10]
	for _, load := range []struct {
		name        string
		clientCount int
		newSender   func(*testing.B, *serverProcess) sender
	}{
		{"grpc-5000x30KiB", 5000, func(b *testing.B, s *serverProcess) sender {
			return newGRPCSender(dialAll(b, s, 50), mediumRequest)
		}},
		{"grpc-3000-connections", 3000, func(b *testing.B, s *serverProcess) sender {
			return newGRPCSender(dialAll(b, s, 3000), mediumRequest)
		}},
		{"grpc-32x16MiB", 32, func(b *testing.B, s *serverProcess) sender {
			return newGRPCSender(dialAll(b, s, 32), edgetest.NewWriteRequest(255))
		}},
		{"grpc-1000-stalled-readers", 1000, func(b *testing.B, s *serverProcess) sender {
			return newStalledGRPCReader(dialAll(b, s, 50))
		}},
		{"http-3000x64KiB", 3000, func(_ *testing.B, s *serverProcess) sender {
			return newHTTPSender(s, "/v1/write", edgetest.NewWriteBody(1))
		}},
		{"http-32x16MiB", 32, func(_ *testing.B, s *serverProcess) sender {
			return newHTTPSender(s, "/v1/write", edgetest.NewWriteBody(255))
		}},
		{"http-3000-stalled-senders", 3000, func(_ *testing.B, s *serverProcess) sender {
			return newStalledHTTPSender(s, "/v1/write", 1<<20, edgetest.NewWriteBody(1)[:20<<10])
		}},
		{"http-500-stalled-readers", 500, func(_ *testing.B, s *serverProcess) sender {
			return newStalledHTTPSender(s, "/v1/read", len(readBody), readBody)
		}},
	} {
		b.Run(load.name, func(b *testing.B) {
			server := startServerProcess(b, 100*time.Millisecond)
			defer server.stop(b)
			idleMiB, send := server.readPeakMiB(b), load.newSender(b, server)
			ctx, cancel := context.WithTimeout(b.Context(), loadDuration)
			defer cancel()
			var probes sync.WaitGroup
			probes.Go(func() { probeReads(ctx, b, server) })
			time.Sleep(retryDelay)
			successCount := runClients(ctx, load.clientCount, send)
			probes.Wait()
			b.ReportMetric(float64(successCount)/loadDuration.Seconds(), "writes/s")
			b.ReportMetric(server.readPeakMiB(b)-idleMiB, "RSS-growth-MiB")
		})
	}
}

// BenchmarkSmallWrite reports the server's CPU time for a put of one listing, with
// 32 calls outstanding. Run it with -benchtime 1x.
func BenchmarkSmallWrite(b *testing.B) {
	request := &lagboundv1.WriteRequest{Operations: []*lagboundv1.Operation{{
		Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: "a", Embedding: make([]float32, 64),
		Fields: map[string]*lagboundv1.Value{"price": {Kind: &lagboundv1.Value_Int64{Int64: 4200}}},
	}}}
	body := `{"operations":[{"op":"put","id":"a","fields":{"price":4200},"embedding":[0.12345678` +
		strings.Repeat(",-0.12345678", 63) + `]}]}`
	for _, protocol := range []string{"grpc", "http"} {
		b.Run(protocol, func(b *testing.B) {
			server := startServerProcess(b, 0)
			send := newHTTPSender(server, "/v1/write", body)
			if protocol == "grpc" {
				send = newGRPCSender(dialAll(b, server, 1), request)
			}
			ctx, cancel := context.WithTimeout(b.Context(), 2*time.Second)
			defer cancel()
			successCount := runClients(ctx, 32, send)
			b.ReportMetric(float64(server.stop(b).Microseconds())/float64(successCount), "server-CPU-µs/call")
		})
	}
}
