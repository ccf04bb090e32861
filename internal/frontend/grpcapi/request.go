package grpcapi

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

const (
	messageHeaderBytes = 5
	// chunkBytes is how much of a request is read and decoded at a time.
	chunkBytes = 256 << 10
	// maxFieldBytes bounds one top-level field, such as an operation, which is
	// buffered whole. Only an "$or" with thousands of long values reaches it.
	maxFieldBytes = record.MaxGRPCFieldBytes
)

// transportStream is the part of grpc-go's server stream that gives a message's
// length before its bytes. RecvMsg would buffer the whole message first. grpc-go
// does not promise these methods, so every test of this package depends on them.
type transportStream interface {
	ReadMessageHeader(header []byte) error
	Read(length int) (mem.BufferSlice, error)
	WriteStatus(*status.Status) error
}

// readRequest decodes the call's message into request as it arrives, within the
// limits of size, memory and time.
func (c *call) readRequest(ctx context.Context, request proto.Message) error {
	stream := grpc.ServerTransportStreamFromContext(ctx).(transportStream)
	transfer := c.server.limiter.StartTransfer(func(transfer *inflight.Transfer) {
		// Ending the stream interrupts its read. An error means that it has ended.
		_ = stream.WriteStatus(transfer.NewTimeoutError().GRPCStatus())
	})
	err := c.readMessage(stream, transfer, request)
	if transfer.Stop() {
		return transfer.NewTimeoutError()
	}
	if err == nil {
		c.protectConnection()
		err = c.reservation.ChargeFilter(request)
		c.reservation.ReleaseUnused()
	}
	return err
}

func readMessageLength(stream transportStream) (int, error) {
	var header [messageHeaderBytes]byte
	if err := stream.ReadMessageHeader(header[:]); err != nil {
		return 0, newIncompleteError(err)
	}
	if header[0] != 0 {
		return 0, apierror.New(apierror.InvalidArgument,
			"the request's compression flag is %d, expected an uncompressed message", header[0])
	}
	length := binary.BigEndian.Uint32(header[1:])
	return int(length), inflight.CheckRequestSize(int64(length))
}

func newIncompleteError(err error) error {
	return apierror.New(apierror.Unavailable, "the request message is incomplete: %v", err)
}

func (c *call) readMessage(stream transportStream, transfer *inflight.Transfer, request proto.Message) error {
	length, err := readMessageLength(stream)
	if err != nil {
		return err
	}
	decoder := chunkDecoder{request: request, reservation: c.reservation}
	for offset := 0; offset < length; {
		size := min(length-offset, chunkBytes)
		switch offset {
		case 0:
			size = min(size, inflight.PrefixBytes)
			err = c.reservation.ReserveHeadroom(int64(size))
		case inflight.PrefixBytes:
			c.protectConnection()
			// Beside the decoded message, a chunk is held as frames and as one buffer.
			if err = c.reservation.Charge(int64(2 * size)); err == nil {
				err = c.reservation.ReserveBody(int64(length), int64(length-offset))
			}
		}
		if err != nil {
			return err
		}
		chunk, err := stream.Read(size)
		if err != nil {
			return newIncompleteError(err)
		}
		transfer.AddProgress(size)
		offset += size
		if err := decoder.decodeChunk(chunk); err != nil {
			return err
		}
	}
	if len(decoder.pending) > 0 || decoder.invalid.remainingBytes > 0 {
		return errMalformedMessage
	}
	c.operationErrors = decoder.operationErrors
	return nil
}

// chunkDecoder merges each run of complete top-level fields into request, which
// equals decoding their concatenation. It measures a run before it decodes it.
type chunkDecoder struct {
	request     proto.Message
	reservation *inflight.Reservation
	// pending holds the start of a field whose end has not arrived.
	pending          []byte
	peakPendingBytes int
	meter            messageMeter
	operations       operationDecoder
	// invalid is the latest operation in operationErrors.
	invalid         invalidOperation
	operationErrors jsonapi.OperationErrors
}

func (d *chunkDecoder) decodeChunk(chunk mem.BufferSlice) error {
	defer chunk.Free()
	data := chunk[0].ReadOnlyData()
	if len(chunk) > 1 || len(d.pending) > 0 {
		data = slices.Grow(d.pending, chunk.Len())
		for _, buffer := range chunk {
			data = append(data, buffer.ReadOnlyData()...)
		}
		d.pending = data
	}
	for {
		length, err := d.decodeFields(data)
		if err != nil {
			return err
		}
		if data = data[length:]; length == 0 || len(data) == 0 {
			break
		}
	}
	pendingGrowth := max(0, len(data)-d.peakPendingBytes)
	d.peakPendingBytes += pendingGrowth
	d.pending = append(d.pending[:0], data...)
	return d.reservation.Charge(int64(pendingGrowth))
}

// decodeFields consumes a prefix of data and returns its length, which is 0 if it needs more data.
func (d *chunkDecoder) decodeFields(data []byte) (int, error) {
	if d.invalid.remainingBytes > 0 {
		return d.invalid.discardBytes(data)
	}
	previousHeapBytes := d.meter.heapBytes
	length, err := d.meter.measureRequestFields(d.request.ProtoReflect().Descriptor(), data)
	isLongOperation := errors.Is(err, errLongOperation)
	if err != nil && !isLongOperation {
		return 0, err
	}
	if err := d.reservation.Charge(d.meter.heapBytes - previousHeapBytes); err != nil {
		return 0, err
	}
	if err := d.mergeFields(data[:length]); err != nil || !isLongOperation {
		return length, err
	}
	count, err := d.failOperation(data[length:], fmt.Errorf("it is longer than the limit of %d bytes", maxFieldBytes))
	return length + count, err
}
