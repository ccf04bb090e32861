package transport

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/base/memory"
)

const largeRequestBytes = 1 << 20

type responseKind byte

const (
	responseMessage responseKind = iota
	responseError
	// responseRefusal is an error from before the handler.
	responseRefusal
	// responseBatch has the responses of some calls of a batch message.
	responseBatch
)

// readCallID starts a frame, and returns the number of bytes after its ID.
func (s *Stream) readCallID() (id uint64, size int, err error) {
	if size, err = s.readLength(MaxMessageBytes + maxHelloBytes); err != nil {
		return 0, 0, err
	}
	if size < callIDBytes {
		return 0, 0, fmt.Errorf("a call frame has %d bytes, expected at least %d", size, callIDBytes)
	}
	header, err := s.reader.Peek(callIDBytes)
	if err != nil {
		return 0, 0, err
	}
	id = binary.LittleEndian.Uint64(header)
	return id, size - callIDBytes, s.skipBytes(callIDBytes)
}

// encodedMessage is a message that a relay passes on without decoding it.
type encodedMessage []byte

// withEncoding calls use with the encoding of message, which it must not retain.
func withEncoding(message any, use func([]byte) error) error {
	return withMeasuredEncoding(message, measureMessage(message), use)
}

// measureMessage returns 0 for an encodedMessage.
func measureMessage(message any) int {
	if typed, isMessage := message.(proto.Message); isMessage {
		return proto.Size(typed)
	}
	return 0
}

// withMeasuredEncoding takes the result of measureMessage.
func withMeasuredEncoding(message any, size int, use func([]byte) error) error {
	if encoded, ok := message.(*encodedMessage); ok {
		return use(*encoded)
	}
	if size > MaxMessageBytes {
		return status.Errorf(codes.ResourceExhausted, "a peer message has %d bytes, expected at most %d", size, MaxMessageBytes)
	}
	buffer := BufferPool.Get(size)
	defer BufferPool.Put(buffer)
	data, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend((*buffer)[:0], message.(proto.Message))
	if err != nil {
		return newEncodingError(err)
	}
	return use(data)
}

// withRequestEncoding is withEncoding for one large request at a time. No budget counts
// an encoding, and a caller may send one request to many peers at once. use must not block.
func (t *Transport) withRequestEncoding(request any, use func([]byte) error) error {
	size := measureMessage(request)
	if size > largeRequestBytes {
		t.encodingMutex.Lock()
		defer t.encodingMutex.Unlock()
		memory.CollectExcessGarbage()
	}
	return withMeasuredEncoding(request, size, use)
}

func decodeMessage(data []byte, message any) error {
	if encoded, ok := message.(*encodedMessage); ok {
		*encoded = append((*encoded)[:0], data...)
		return nil
	}
	if err := proto.Unmarshal(data, message.(proto.Message)); err != nil {
		return newDecodingError(err)
	}
	return nil
}

// borrowingRequest is a request that may alias its frame. Its handler must not retain it.
type borrowingRequest interface{ UnmarshalBorrowing(data []byte) error }

func decodeRequest(data []byte, message any) error {
	request, mayBorrow := message.(borrowingRequest)
	if !mayBorrow {
		return decodeMessage(data, message)
	}
	if err := request.UnmarshalBorrowing(data); err != nil {
		return newDecodingError(err)
	}
	return nil
}

func newEncodingError(err error) error {
	return status.Errorf(codes.Internal, "encode a peer message: %v", err)
}

func newDecodingError(err error) error {
	return status.Errorf(codes.Internal, "decode a peer message: %v", err)
}

func newResponseHeader(id uint64, kind responseKind) []byte {
	return append(binary.LittleEndian.AppendUint64(make([]byte, 0, responseHeaderBytes), id), byte(kind))
}

// encodeResponse passes response to send. It passes an error instead if err is not nil, or if that fails.
func encodeResponse(response any, err error, send func(responseKind, []byte) error) error {
	if err == nil {
		err = withEncoding(response, func(body []byte) error { return send(responseMessage, body) })
	}
	if err == nil {
		return nil
	}
	kind := responseError
	if WasNotSent(err) {
		kind = responseRefusal
	}
	return withEncoding(convertToStatus(err).Proto(), func(body []byte) error { return send(kind, body) })
}

func decodeResponse(response []byte, reply any) error {
	if len(response) > 0 && responseKind(response[0]) == responseMessage {
		return decodeMessage(response[1:], reply)
	}
	return decodeError(response)
}

// decodeError never returns nil.
func decodeError(response []byte) error {
	if len(response) == 0 {
		return status.Error(codes.Internal, "a peer response has 0 bytes, expected at least 1")
	}
	failure := status.New(codes.Unknown, "").Proto()
	if err := decodeMessage(response[1:], failure); err != nil {
		return err
	}
	if failure.GetCode() == int32(codes.OK) {
		return status.Error(codes.Internal, "a peer's error has the code OK")
	}
	if responseKind(response[0]) == responseRefusal {
		return notSentError{status.ErrorProto(failure)}
	}
	return status.ErrorProto(failure)
}
