package node

import (
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/frontend/certificates"
)

// Config configures Run.
type Config struct {
	Name, Zone    string
	DataDirectory string
	MemoryLimit   int64
	// RunDirectory holds the local stamp, and defaults to rundir.GetDefaultRoot.
	RunDirectory string
	// TrustsDisk lets a node without a local stamp continue after 3 s without the peers that have not confirmed it.
	// A reboot then needs no operator while another voter is down. It is off because a disk that was rolled back
	// can then lose acknowledged writes, and nodes that a recovery has given up can serve again. Turn it on only
	// where disks are never restored, and lost machines never return. See journal/confirmed-starts.md.
	TrustsDisk bool

	HTTPAddress, GRPCAddress, PeerAddress string
	// AdvertisePeerAddress defaults to PeerAddress.
	AdvertisePeerAddress string
	Join                 []string
	// MovedFrom is the peer address that the node had before, if it has moved.
	MovedFrom string
	// TLS secures all three addresses, unless it is zero.
	TLS certificates.Paths
	// TokensPath names the file of clients' tokens. Without it every request is allowed.
	TokensPath string
	// Insecure allows addresses other than loopback without credentials.
	Insecure bool
	// ReplaceAfter is how long a node stays down before its replicas are re-created.
	// The Raft log is kept for it that long.
	ReplaceAfter time.Duration
	// IsSpare keeps the node without replicas until it succeeds a lost node. No other node then gets fuller, no shard
	// splits, and the spare copies an index instead of rebuilding it, which took a fifth of the CPU time. It is off
	// because a spare stores nothing meanwhile. Turn it on for a further machine in each zone of a cluster whose nodes
	// are too full or too busy to share a lost node's load. See journal/index-shipping.md and journal/zone-recovery.md.
	IsSpare bool
	// PostponeFinalization keeps the cluster from finalizing an upgrade by itself.
	PostponeFinalization bool
	// SnapshotBytesPerSecond limits the snapshots that the node sends. Zero means 256 MiB.
	SnapshotBytesPerSecond int64
	// The change feed keeps changes for ChangeRetention, up to about ChangeRetentionBytes.
	ChangeRetention      time.Duration
	ChangeRetentionBytes int64
	// SourceVersionRetention is how long a deleted id keeps its source version.
	SourceVersionRetention time.Duration
	// ShutdownDelay is how long a node that is shutting down serves while it is not ready.
	ShutdownDelay time.Duration
	// SlowQueryThreshold and OTLPEndpoint are those of tracing.Config.
	SlowQueryThreshold time.Duration
	OTLPEndpoint       string
	// Version is the program's, for logs and metrics.
	Version string
	Logger  *slog.Logger

	// FS replaces the operating system's file system, for tests. The process-wide
	// memory limit is then left alone, since the process may hold several nodes.
	FS vfs.FS
	// RunFS and BootID replace the operating system's, in tests that set FS. Without RunFS, each start follows a reboot.
	RunFS  vfs.FS
	BootID string
	// Listen and DialPeer replace the operating system's TCP, in tests that set FS.
	Listen   func(address *net.TCPAddr) (net.Listener, error)
	DialPeer func(ctx context.Context, address string) (net.Conn, error)
	// LookupHost replaces DNS for the names in Join, in tests that set FS. If it is nil there, each name is one node.
	LookupHost func(ctx context.Context, name string) ([]string, error)
	// SkipsCloseOnRestart is for a test that sets FS and, like a restart, stops the node's goroutines after ErrRestart.
	SkipsCloseOnRestart bool
}
