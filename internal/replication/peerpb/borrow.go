package peerpb

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// The field numbers of SearchRequest.Embedding and ReadRequest.DistanceFrom.
const embeddingField, distanceFromField protowire.Number = 2, 3

// UnmarshalBorrowing is proto.Unmarshal for an empty r, whose Embedding then aliases data.
func (r *SearchRequest) UnmarshalBorrowing(data []byte) error {
	return unmarshalBorrowing(data, r, embeddingField, &r.Embedding)
}

// UnmarshalBorrowing is proto.Unmarshal for an empty r, whose DistanceFrom then aliases data.
func (r *ReadRequest) UnmarshalBorrowing(data []byte) error {
	return unmarshalBorrowing(data, r, distanceFromField, &r.DistanceFrom)
}

// unmarshalBorrowing points borrowed, a bytes field of message, into data. The query's copies were
// most of what the nodes of a search allocated.
func unmarshalBorrowing(data []byte, message proto.Message, borrowedNumber protowire.Number, borrowed *[]byte) error {
	options := proto.UnmarshalOptions{Merge: true}
	for offset := 0; offset < len(data); {
		number, wireType, length := protowire.ConsumeField(data[offset:])
		if length < 0 {
			break
		}
		if number == borrowedNumber && wireType == protowire.BytesType {
			if err := options.Unmarshal(data[:offset], message); err != nil {
				return err
			}
			_, _, tagLength := protowire.ConsumeTag(data[offset:])
			*borrowed, _ = protowire.ConsumeBytes(data[offset+tagLength:])
			return options.Unmarshal(data[offset+length:], message)
		}
		offset += length
	}
	return options.Unmarshal(data, message)
}
