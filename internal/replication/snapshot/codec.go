package snapshot

import (
	"fmt"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

const codecName = "lagbound-raft"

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
