package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/lagbound/lagbound/internal/node"
)

type nodeCommand struct {
	Name              string        `required:"" help:"The node's name, unique in the cluster."`
	DataDir           string        `required:"" placeholder:"DIR" help:"Data directory, created if absent."`
	MemoryLimit       byteSize      `default:"512MiB" help:"Limit on the process's resident memory."`
	HTTPAddr          string        `name:"http-addr" default:"127.0.0.1:7400" help:"Address for HTTP clients."`
	GRPCAddr          string        `name:"grpc-addr" default:"${endpoint}" help:"Address for gRPC clients."`
	PeerAddr          string        `default:"127.0.0.1:7402" help:"Address for other nodes."`
	AdvertisePeerAddr string        `placeholder:"HOST:PORT" help:"Address at which other nodes reach this one (default: --peer-addr)."`
	Join              []string      `placeholder:"PEER_ADDR" help:"Peer addresses of some of the nodes, which may include this one."`
	Zone              string        `help:"Failure domain. A shard's replicas are spread over zones."`
	ReplaceAfter      time.Duration `default:"60s" help:"How long a node stays down before its replicas are re-created elsewhere."`
	Insecure          bool          `help:"Allow addresses other than loopback, without encryption or authentication."`
	LogLevel          slog.Level    `default:"info" help:"debug, info, warn or error."`
	LogFormat         string        `default:"text" enum:"text,json" help:"text or json."`
	ExitOnStdinClose  bool          `hidden:"" help:"Shut down when the parent process closes standard input."`
}

func (c *nodeCommand) Run(ctx context.Context, streams *streams) error {
	if c.ReplaceAfter <= 0 {
		return newInvalidArgument("--replace-after is %s, expected a positive duration", c.ReplaceAfter)
	}
	logger := c.newLogger(streams.stderr)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if c.ExitOnStdinClose {
		go func() {
			_, err := io.Copy(io.Discard, streams.stdin)
			logger.Info("standard input is closed, shutting down", "error", err)
			cancel()
		}()
	}
	err := node.Run(ctx, node.Config{
		Name: c.Name, Zone: c.Zone, DataDirectory: c.DataDir, MemoryLimit: int64(c.MemoryLimit),
		HTTPAddress: c.HTTPAddr, GRPCAddress: c.GRPCAddr, PeerAddress: c.PeerAddr, AdvertisePeerAddress: c.AdvertisePeerAddr,
		Join: c.Join, Insecure: c.Insecure, ReplaceAfter: c.ReplaceAfter, Logger: logger,
	})
	if !errors.Is(err, node.ErrRestart) {
		return err
	}
	if ctx.Err() != nil {
		logger.Warn("not restarting, because a shutdown was requested", "reason", err)
		return nil
	}
	logger.Warn("restarting the process", "reason", err)
	return restartProcess()
}

func (c *nodeCommand) newLogger(writer io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(writer, options))
	}
	return slog.New(slog.NewTextHandler(writer, options))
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
