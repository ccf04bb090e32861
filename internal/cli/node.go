package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/lagbound/lagbound/internal/frontend/certificates"
	"github.com/lagbound/lagbound/internal/node"
)

type nodeCommand struct {
	Name                 string        `required:"" help:"The node's name, unique in the cluster."`
	DataDir              string        `required:"" placeholder:"DIR" help:"Data directory, created if absent."`
	RunDir               string        `placeholder:"DIR" help:"Directory in memory, outside --data-dir, that lasts until a reboot (default: /dev/shm/lagbound-UID)."`
	TrustDisk            bool          `help:"After a reboot, continue without the peers that are down. A disk that was rolled back can then lose acknowledged writes."`
	MemoryLimit          byteSize      `default:"512MiB" help:"Limit on the process's resident memory."`
	HTTPAddr             string        `name:"http-addr" default:"127.0.0.1:7400" help:"Address for HTTP clients."`
	GRPCAddr             string        `name:"grpc-addr" default:"${endpoint}" help:"Address for gRPC clients."`
	PeerAddr             string        `default:"127.0.0.1:7402" help:"Address for other nodes."`
	AdvertisePeerAddr    string        `placeholder:"HOST:PORT" help:"Address at which other nodes reach this one (default: --peer-addr)."`
	Join                 []string      `type:"addresses" placeholder:"PEER_ADDR" help:"Peer addresses of some of the nodes, which may include this one."`
	MovedFrom            string        `placeholder:"PEER_ADDR" help:"The peer address that this node has left for good. Without it, a node at a new peer address waits."`
	Zone                 string        `help:"Failure domain. A shard's replicas are spread over zones."`
	Spare                bool          `help:"Hold no replica until a node is lost, and then take all of that node's."`
	ReplaceAfter         time.Duration `default:"15m" help:"How long the changes that a down node misses are kept for it, before its replicas are re-created elsewhere."`
	PostponeFinalization bool          `help:"Keep a return to the previous release possible until lagbound finalize-upgrade."`
	SnapshotRate         byteSize      `default:"256MiB" help:"Bytes per second that this node sends to new replicas."`
	ShutdownDelay        time.Duration `default:"0s" help:"How long to keep serving after a signal while /readyz fails, so that load balancers notice."`
	ChangeRetention      time.Duration `default:"10m" help:"How long the change feed keeps changes for consumers."`
	ChangeRetentionSize  byteSize      `default:"2GiB" help:"Limit on the disk space that retained changes keep in use. At most a quarter of the disk applies."`
	TLSCA                string        `group:"Security" name:"tls-ca" placeholder:"FILE" help:"The cluster's CA certificates, which other nodes' certificates must chain to."`
	TLSCert              string        `group:"Security" name:"tls-cert" placeholder:"FILE" help:"This node's certificate, for all three addresses."`
	TLSKey               string        `group:"Security" name:"tls-key" placeholder:"FILE" help:"The key of --tls-cert."`
	TokensFile           string        `group:"Security" placeholder:"FILE" help:"Clients' tokens, with one \"ROLE TOKEN\" pair on each line."`
	Insecure             bool          `group:"Security" help:"Allow addresses other than loopback, without encryption or authentication."`
	SlowQueryThreshold   time.Duration `default:"1s" help:"Log the profile of each query or search that takes longer. 0 logs none."`
	OTLPEndpoint         string        `name:"otlp-endpoint" placeholder:"URL" help:"An OTLP/HTTP collector, such as http://collector:4318, for the spans of requests with a traceparent."`
	ExitOnStdinClose     bool          `hidden:"" help:"Shut down when the parent process closes standard input."`
	logFlags

	SourceVersionRetention time.Duration `default:"24h" help:"How long a deleted id keeps its source_version. Give every node the same value."`
}

func (c *nodeCommand) Run(ctx context.Context, streams *streams) error {
	if c.ReplaceAfter <= 0 {
		return newInvalidArgument("--replace-after is %s, expected a positive duration", c.ReplaceAfter)
	}
	if c.SnapshotRate < 1<<20 {
		return newInvalidArgument("--snapshot-rate is %d bytes, expected at least 1MiB", int64(c.SnapshotRate))
	}
	if c.ShutdownDelay < 0 {
		return newInvalidArgument("--shutdown-delay is %s, expected a duration that is not negative", c.ShutdownDelay)
	}
	if c.SlowQueryThreshold < 0 {
		return newInvalidArgument("--slow-query-threshold is %s, expected a duration that is not negative", c.SlowQueryThreshold)
	}
	if c.ChangeRetention < 0 {
		return newInvalidArgument("--change-retention is %s, expected a duration that is not negative", c.ChangeRetention)
	}
	if c.SourceVersionRetention < time.Millisecond {
		return newInvalidArgument("--source-version-retention is %s, expected at least 1ms", c.SourceVersionRetention)
	}
	if _, _, err := net.SplitHostPort(c.MovedFrom); c.MovedFrom != "" && err != nil {
		return newInvalidArgument("--moved-from is %q, expected the former peer address as HOST:PORT", c.MovedFrom)
	}
	// Operators send SIGHUP to reload other servers, and systemd does not restart a process that it ends.
	signal.Ignore(syscall.SIGHUP)
	logger := c.openLog(streams)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if c.ExitOnStdinClose {
		go func() {
			_, _ = io.Copy(io.Discard, streams.stdin) // An error also ends the input.
			logger.Info("standard input is closed")
			cancel()
		}()
	}
	err := node.Run(ctx, node.Config{
		Name: c.Name, Zone: c.Zone, IsSpare: c.Spare, DataDirectory: c.DataDir, MemoryLimit: int64(c.MemoryLimit),
		SlowQueryThreshold: c.SlowQueryThreshold, OTLPEndpoint: c.OTLPEndpoint,
		RunDirectory: c.RunDir, TrustsDisk: c.TrustDisk, SourceVersionRetention: c.SourceVersionRetention,
		ChangeRetention: c.ChangeRetention, ChangeRetentionBytes: int64(c.ChangeRetentionSize),
		SnapshotBytesPerSecond: int64(c.SnapshotRate),
		HTTPAddress:            c.HTTPAddr, GRPCAddress: c.GRPCAddr,
		PeerAddress: c.PeerAddr, AdvertisePeerAddress: c.AdvertisePeerAddr, MovedFrom: c.MovedFrom,
		PostponeFinalization: c.PostponeFinalization,
		Join:                 c.Join, Insecure: c.Insecure, ReplaceAfter: c.ReplaceAfter, ShutdownDelay: c.ShutdownDelay,
		Version: version, Logger: logger, TLS: certificates.Paths{Authority: c.TLSCA, Certificate: c.TLSCert, Key: c.TLSKey},
		TokensPath: c.TokensFile,
	})
	if !errors.Is(err, node.ErrRestart) {
		return err
	}
	if ctx.Err() != nil {
		logger.Warn("not restarting, because a shutdown was requested")
		return nil
	}
	logger.Warn("restarting the process")
	streams.flushLog()
	return restartProcess()
}

// restartProcess replaces this process with a new one that has the same ID,
// arguments and environment. It returns only on failure.
func restartProcess() error {
	executable, err := os.Executable()
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	return fmt.Errorf("restart the process: %w", err)
}
