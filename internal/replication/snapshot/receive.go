package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

var (
	errStreamEnded = status.Error(codes.Unavailable, "the stream stalled or broke, or Raft has stopped on this node")
	errAbandoned   = errors.New("the sender aborted the snapshot, or did not resume it")
)

// incomingTransfer joins the chunks of successive streams into one byte stream.
type incomingTransfer struct {
	request
	sender transport.NodeID
	pipe   *io.PipeWriter
	// writeSlot is held while a chunk is written to pipe and counted.
	writeSlot  chan struct{}
	chunkCount atomic.Uint64
	progress   progressClock

	// Service.mutex guards these. expiry runs while streamCount is 0.
	streamCount int
	expiry      *time.Timer

	// err is readable after done is closed.
	done chan struct{}
	err  error
}

// abandon has no effect on a transfer that has all of its chunks.
func (t *incomingTransfer) abandon() { t.pipe.CloseWithError(errAbandoned) }

// addChunk ignores a chunk that an earlier stream has delivered meanwhile.
func (t *incomingTransfer) addChunk(number uint64, chunk []byte) {
	t.writeSlot <- struct{}{}
	defer func() { <-t.writeSlot }()
	switch {
	case len(chunk) == 0:
		t.abandon()
	case number == t.chunkCount.Load():
		_, _ = t.pipe.Write(chunk) // After an error the transfer ends, with its own error.
		t.chunkCount.Add(1)
		t.progress.recordProgress()
	}
}

// serveStream reads on another goroutine, because only its return interrupts RecvMsg.
func (s *Service) serveStream(_ any, stream grpc.ServerStream) error {
	ctx, endStream := context.WithCancelCause(s.tasks.Context())
	defer endStream(errStreamEnded)
	attached := make(chan *incomingTransfer)
	isStarted := s.tasks.Start(func(context.Context) {
		reader := streamReader{stream, time.AfterFunc(stallTimeout, func() { endStream(errStreamEnded) })}
		defer reader.timeout.Stop()
		if err := s.readStream(ctx, reader, attached); err != nil {
			endStream(err)
		}
	})
	if !isStarted {
		return errStreamEnded
	}
	select {
	case <-ctx.Done():
	case transfer := <-attached:
		select {
		case <-ctx.Done():
		case <-transfer.done:
			if transfer.err != nil {
				return transfer.err
			}
			return stream.SendMsg([]byte{})
		}
	}
	return context.Cause(ctx)
}

// streamReader receives a stream's messages. timeout runs while it waits for one.
type streamReader struct {
	stream  grpc.ServerStream
	timeout *time.Timer
}

func (r streamReader) readRequest() (received request, err error) {
	received.header.SenderTerm, err = readSenderTerm(r.stream.Context())
	if err != nil {
		return received, err
	}
	received.header.History, err = readHistory(r.stream.Context())
	if err != nil {
		return received, err
	}
	err = r.stream.RecvMsg(consumer(received.decode))
	return received, err
}

// readChunks passes the stream's chunks, which start at number, to transfer.
func (r streamReader) readChunks(transfer *incomingTransfer, number uint64) error {
	for ; ; number++ {
		r.timeout.Reset(stallTimeout)
		err := r.stream.RecvMsg(consumer(func(chunk []byte) error {
			r.timeout.Stop()
			transfer.addChunk(number, chunk)
			return nil
		}))
		if errors.Is(err, io.EOF) {
			return transfer.pipe.Close()
		}
		if err != nil {
			return err
		}
	}
}

func (s *Service) readStream(ctx context.Context, reader streamReader, attached chan<- *incomingTransfer) error {
	received, err := reader.readRequest()
	if err != nil {
		return err
	}
	sender := transport.GetStreamSender(reader.stream)
	if !received.isResumed {
		if err := s.recipient.Check(sender, received.header); err != nil {
			return err
		}
	}
	transfer, err := s.attachStream(sender, received)
	if err != nil {
		return err
	}
	defer s.detachStream(transfer)
	chunkCount := transfer.chunkCount.Load()
	if err := reader.stream.SendMsg(wire.AppendUvarints(nil, chunkCount)); err != nil {
		return err
	}
	select {
	case attached <- transfer:
		return reader.readChunks(transfer, chunkCount)
	case <-ctx.Done():
		return errStreamEnded
	}
}

func (s *Service) attachStream(sender transport.NodeID, received request) (*incomingTransfer, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	existing := s.receiving[received.header.Group]
	switch {
	case received.isResumed && (existing == nil || existing.sender != sender || existing.transferID != received.transferID):
		return nil, fmt.Errorf("transfer %x of group %d has ended", received.transferID, received.header.Group)
	case received.isResumed:
		existing.streamCount++
		existing.expiry.Stop()
		return existing, nil
	case existing == nil && len(s.receiving) < maxConcurrentTransfers:
		return s.startTransferLocked(sender, received)
	}
	// A sender that is reachable takes precedence, from its next attempt on.
	for _, other := range s.receiving {
		if (other.streamCount == 0 || s.isCutOff(other.sender, &other.progress)) && (existing == nil || other == existing) {
			other.abandon()
		}
	}
	return nil, fmt.Errorf("the node is receiving %d snapshots; the limit is %d, and one per group",
		len(s.receiving), maxConcurrentTransfers)
}

func (s *Service) detachStream(transfer *incomingTransfer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	transfer.streamCount--
	if transfer.streamCount == 0 && s.receiving[transfer.header.Group] == transfer {
		transfer.expiry.Reset(resumeTimeout)
	}
}

func (s *Service) startTransferLocked(sender transport.NodeID, received request) (*incomingTransfer, error) {
	reader, writer := io.Pipe()
	transfer := &incomingTransfer{
		request: received, sender: sender, pipe: writer, streamCount: 1,
		writeSlot: make(chan struct{}, 1), done: make(chan struct{}),
	}
	transfer.progress.recordProgress()
	transfer.expiry = time.AfterFunc(resumeTimeout, transfer.abandon)
	transfer.expiry.Stop()
	isStarted := s.tasks.Start(func(ctx context.Context) {
		defer context.AfterFunc(ctx, transfer.abandon)()
		transfer.err = s.storeSnapshot(transfer, reader)
		reader.CloseWithError(errAbandoned)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		transfer.expiry.Stop()
		delete(s.receiving, received.header.Group)
		close(transfer.done)
	})
	if !isStarted {
		return nil, errStreamEnded
	}
	s.receiving[received.header.Group] = transfer
	return transfer, nil
}

// storeSnapshot returns nil once the replica durably holds the snapshot's index.
func (s *Service) storeSnapshot(transfer *incomingTransfer, reader io.Reader) error {
	staged, err := s.recipient.Stage(transfer.header, reader)
	if err != nil {
		return err
	}
	// Only a cleanly ended stream is complete.
	_, err = io.Copy(io.Discard, reader)
	if err := cmp.Or(err, s.recipient.Check(transfer.sender, transfer.header)); err != nil {
		staged.Discard()
		return err
	}
	return staged.Deliver()
}
