package cli

import (
	"bytes"
	"io"
	"log/slog"
	"os/signal"
	"syscall"
	"time"

	"google.golang.org/grpc/grpclog"

	"github.com/lagbound/lagbound/internal/base/logqueue"
)

// logFlushTimeout bounds how long a process that ends waits for the reader of its log.
const logFlushTimeout = 2 * time.Second

// logFlags are the flags of a node's log.
type logFlags struct {
	LogLevel  slog.Level `default:"info" help:"debug, info, warn or error."`
	LogFormat string     `default:"text" enum:"text,json" help:"text or json."`
}

// openLog replaces streams.stderr with a queue, so that no reader of it can block or end the process.
func (f *logFlags) openLog(streams *streams) *slog.Logger {
	signal.Ignore(syscall.SIGPIPE)
	streams.stderr = logqueue.NewWriter(streams.stderr, func(droppedCount int) []byte {
		var line bytes.Buffer
		f.newLogger(&line).Error("dropped log lines, because standard error was not read", "count", droppedCount)
		return line.Bytes()
	})
	logger := f.newLogger(streams.stderr)
	// The libraries' own loggers write to the descriptor.
	slog.SetDefault(logger)
	grpcErrors := slog.NewLogLogger(logger.Handler(), slog.LevelError).Writer()
	grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, grpcErrors))
	return logger
}

func (f *logFlags) newLogger(writer io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	if f.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(writer, options))
	}
	return slog.New(slog.NewTextHandler(writer, options))
}

// flushLog waits for the lines that openLog's queue holds, if there is one.
func (s *streams) flushLog() {
	if queue, isQueue := s.stderr.(*logqueue.Writer); isQueue {
		queue.Flush(logFlushTimeout)
	}
}
