// Package transport carries calls and streams between nodes. Each names its
// protocol version, cluster, sender and intended recipient, and the recipient
// refuses a mismatch before any handler runs.
//
// Services are described by generated gRPC code, but only their streaming calls
// use gRPC. Unary calls and Raft messages use a Stream, which costs less CPU.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
)

// MaxMessageBytes is the largest message that a call may carry.
const MaxMessageBytes = 20 << 20

const (
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 4 << 20
	maxStreamsPerPeer     = 1024
	defaultBudgetBytes    = 32 << 20

	// keepaliveInterval is the smallest interval that gRPC allows a client.
	keepaliveInterval = 10 * time.Second
	// keepaliveTimeout also limits how long TCP data may stay unacknowledged.
	keepaliveTimeout = 2 * time.Second
)

// NodeID identifies one data directory of one node. Zero means none.
type NodeID uint64

// String returns the ID as 16 hexadecimal digits.
func (id NodeID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// LogValue makes JSON logs show the ID as text logs do.
func (id NodeID) LogValue() slog.Value { return slog.StringValue(id.String()) }

// Config describes the local end of a Transport.
type Config struct {
	NodeID NodeID
	// Listener is closed by Transport.Close.
	Listener net.Listener
	// AdvertiseAddress defaults to the address of Listener.
	AdvertiseAddress string
	// ServerTLS and ClientTLS are nil for plaintext.
	ServerTLS, ClientTLS *tls.Config
	Logger               *slog.Logger
	// Budget is charged for the requests of all peers, and for the requests and
	// responses that wait for a slow one. Nil means 32 MiB.
	Budget *memory.Budget
	// MaxUnidentifiedCount, if not 0, lowers the limit on accepted connections that have sent no preface.
	MaxUnidentifiedCount int
	// Dial replaces the TCP dialer, so that tests can inject network faults.
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

// Transport is a node's peer server and its connections to other nodes. It is
// safe for concurrent use.
type Transport struct {
	config      Config
	server      *grpc.Server
	incarnation atomic.Pointer[incarnation]
	frames      frameClock
	backlogs    *backlogBudgets
	// refusesPreviousRelease is set by AllowPreviousRelease.
	refusesPreviousRelease atomic.Bool
	// onPreviousReleaseRefusal is set by WatchPreviousReleaseRefusals.
	onPreviousReleaseRefusal atomic.Pointer[func(Caller) bool]
	// encodingMutex is held while the encoding of a request above largeRequestBytes exists.
	encodingMutex sync.Mutex
	// methods and streamHandlers are immutable after Serve.
	methods        map[string]*unaryMethod
	streamHandlers map[string]StreamHandler

	// Until isServing, each connection ends after its hello.
	isServing      atomic.Bool
	acceptLoopOnce sync.Once
	acceptResult   chan error
	grpcListener   grpcListener

	// ctx is that of tasks, and ends at Close.
	ctx   context.Context
	tasks *concurrent.Group
	// workers run handlers. Only tasks start them.
	workers      *concurrent.Pool
	inboundCount atomic.Int64
	// batchMessageCount counts the received batch messages, and batchedCallCount their calls.
	batchMessageCount, batchedCallCount atomic.Uint64

	mutex       sync.RWMutex
	addresses   map[NodeID]string
	callClients map[NodeID]*callClient
}

// New returns a Transport that accepts no call until Serve.
func New(config Config) *Transport {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.AdvertiseAddress == "" {
		config.AdvertiseAddress = config.Listener.Addr().String()
	}
	if config.Dial == nil {
		config.Dial = dialTCP
	}
	if config.Budget == nil {
		config.Budget = memory.NewBudget("peer request memory", defaultBudgetBytes)
	}
	t := &Transport{
		methods:     map[string]*unaryMethod{},
		callClients: map[NodeID]*callClient{},
		config:      config,
		frames:      frameClock{origin: time.Now()},
		backlogs:    newBacklogBudgets(config.Budget),
		addresses:   map[NodeID]string{config.NodeID: config.AdvertiseAddress},
	}
	t.incarnation.Store(newIncarnation(0))
	t.tasks = concurrent.NewGroup()
	t.ctx = t.tasks.Context()
	t.acceptResult, t.grpcListener = make(chan error, 1), grpcListener{config.Listener, t.ctx, make(chan net.Conn)}
	t.workers = concurrent.NewPool(t.ctx)
	t.streamHandlers = map[string]StreamHandler{callStreamName: t.serveCalls}
	t.server = grpc.NewServer(
		grpc.Creds(newCredentials(config.ServerTLS)),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.MaxConcurrentStreams(maxStreamsPerPeer),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.ConnectionTimeout(helloTimeout),
		grpc.WaitForHandlers(true),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 2 * keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2, PermitWithoutStream: true}),
		grpc.UnaryInterceptor(refuseUnary),
		grpc.StreamInterceptor(t.interceptStream),
	)
	return t
}

func newCredentials(config *tls.Config) credentials.TransportCredentials {
	if config == nil {
		return insecure.NewCredentials()
	}
	return credentials.NewTLS(config)
}

// RegisterService adds a peer service. It must be called before Serve.
func (t *Transport) RegisterService(description *grpc.ServiceDesc, implementation any) {
	t.RegisterOpenService(description, implementation)
}

// RegisterOpenService is RegisterService with unary methods for callers that name no incarnation.
// A node in a cluster refuses all other calls and streams of such callers.
func (t *Transport) RegisterOpenService(description *grpc.ServiceDesc, implementation any, anonymousMethods ...string) {
	t.server.RegisterService(description, implementation)
	for _, method := range description.Methods {
		name := "/" + description.ServiceName + "/" + method.MethodName
		t.methods[name] = &unaryMethod{
			handler: method.Handler, implementation: implementation, allowsAnonymous: slices.Contains(anonymousMethods, name),
		}
	}
}

// CountBatches returns how many batch messages this node has received, and how many calls they held.
func (t *Transport) CountBatches() (messageCount, callCount uint64) {
	return t.batchMessageCount.Load(), t.batchedCallCount.Load()
}

// RegisterStream adds the handler of OpenStream for name. It must be called before Serve.
func (t *Transport) RegisterStream(name string, handler StreamHandler) {
	t.streamHandlers[name] = handler
}

func (t *Transport) isClosed() bool { return t.ctx.Err() != nil }

// Close cancels all calls in both directions and waits for running handlers.
func (t *Transport) Close() {
	t.tasks.Cancel()
	t.server.Stop()
	defer t.workers.Wait()
	defer t.tasks.Stop()
	// Stop has closed the listener already unless Serve was never called.
	if err := t.config.Listener.Close(); err != nil && !errors.Is(err, net.ErrClosed) {
		t.config.Logger.Warn("closing the peer listener failed", "error", err)
	}
}

// NodeID returns the local node's ID.
func (t *Transport) NodeID() NodeID { return t.config.NodeID }

// ConvertIDs converts between NodeID and the other types that hold one.
func ConvertIDs[To, From ~uint64](ids []From) (converted []To) {
	for _, id := range ids {
		converted = append(converted, To(id))
	}
	return converted
}
