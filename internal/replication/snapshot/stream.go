package snapshot

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	codecName    = "lagbound-raft"
	chunkBytes   = 128 << 10
	stallTimeout = 20 * time.Second
)

func init() { encoding.RegisterCodecV2(rawCodec{}) }

// consumer receives a stream message, which is valid only during the call.
type consumer func(data []byte) error

// rawCodec sends a []byte and receives into a consumer.
type rawCodec struct{}

func (rawCodec) Name() string { return codecName }

func (rawCodec) Marshal(value any) (mem.BufferSlice, error) {
	data, ok := value.([]byte)
	if !ok {
		return nil, fmt.Errorf("codec %s cannot send a %T", codecName, value)
	}
	return mem.BufferSlice{mem.Copy(data, transport.BufferPool)}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, value any) error {
	consume, ok := value.(consumer)
	if !ok {
		return fmt.Errorf("codec %s cannot receive into a %T", codecName, value)
	}
	buffer := data.MaterializeToBuffer(transport.BufferPool)
	defer buffer.Free()
	return consume(buffer.ReadOnlyData())
}

func discardData([]byte) error { return nil }

// chunkWriter sends a byte stream as messages, and restarts timeout after each.
type chunkWriter struct {
	stream    grpc.ClientStream
	timeout   *time.Timer
	isRefused bool
}

// writeSnapshot half-closes the stream only if the snapshot is complete.
func (w *chunkWriter) writeSnapshot(header Header, source Source) error {
	if err := w.sendChunk(header.encode()); err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(w, chunkBytes)
	if _, err := source.WriteTo(buffered); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	return w.stream.CloseSend()
}

func (w *chunkWriter) Write(data []byte) (written int, err error) {
	for chunk := range slices.Chunk(data, chunkBytes) {
		if err := w.sendChunk(chunk); err != nil {
			return written, err
		}
		written += len(chunk)
	}
	return written, nil
}

func (w *chunkWriter) sendChunk(chunk []byte) error {
	err := w.stream.SendMsg(chunk)
	w.isRefused = errors.Is(err, io.EOF)
	w.timeout.Reset(stallTimeout)
	return err
}

// chunkReader reads a stream's messages as bytes. timeout runs while it waits.
type chunkReader struct {
	stream  grpc.ServerStream
	timeout *time.Timer
	unread  bytes.Buffer
	err     error
}

func (r *chunkReader) Read(data []byte) (int, error) {
	for r.unread.Len() == 0 && r.err == nil {
		r.timeout.Reset(stallTimeout)
		r.err = r.stream.RecvMsg(consumer(func(chunk []byte) error {
			_, err := r.unread.Write(chunk)
			return err
		}))
		r.timeout.Stop()
	}
	if r.unread.Len() == 0 {
		return 0, r.err
	}
	return r.unread.Read(data)
}
