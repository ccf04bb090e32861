package grpcapi

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// The Go client of release 0.5.0 reads a Value of a later kind as one without a kind, which clears the field when it
// is written back. Its requests equal those of release 0.6.0, so a node cannot refuse them. Instead it sends such a
// caller two members of the oneof: unreadableValue, and then the real one. A decoder keeps the last member that it
// knows, and no field of a later type accepts a list (journal/bugs/L420-old-command-prints-null.md).

// lastInitialKind is the number of Value.keyword_list.
const lastInitialKind = 3

var (
	valueDescriptor    = (&lagboundv1.Value{}).ProtoReflect().Descriptor()
	unreadableValue, _ = proto.Marshal(&lagboundv1.Value{Kind: &lagboundv1.Value_KeywordList{
		KeywordList: &lagboundv1.KeywordList{Keywords: []string{"$upgrade_client"}},
	}})
)

// mayLackValueKinds reports whether the caller uses grpc-go, and names no product of its own.
// The Go client declares its record format as such a name.
func mayLackValueKinds(ctx context.Context) bool {
	return slices.ContainsFunc(metadata.ValueFromIncomingContext(ctx, "user-agent"),
		func(agent string) bool { return strings.HasPrefix(agent, "grpc-go/") })
}

// guardValues returns a copy of a message's encoding with unreadableValue in each Value of a later kind, or nil if
// there is no such Value.
func guardValues(encoded []byte, descriptor protoreflect.MessageDescriptor) (buffer []byte) {
	if descriptor == valueDescriptor {
		if number, _, _ := protowire.ConsumeTag(encoded); number > lastInitialKind {
			return slices.Concat(unreadableValue, encoded)
		}
		return nil
	}
	copiedLength := 0
	for offset := 0; offset < len(encoded); {
		number, wireType, length := protowire.ConsumeField(encoded[offset:])
		if length < 0 {
			break
		}
		start := offset
		offset += length
		field := descriptor.Fields().ByNumber(number)
		if wireType != protowire.BytesType || field == nil || field.Message() == nil {
			continue
		}
		contentStart := start + protowire.SizeTag(number)
		content, _ := protowire.ConsumeBytes(encoded[contentStart:])
		if guarded := guardValues(content, field.Message()); guarded != nil {
			if buffer == nil {
				buffer = make([]byte, 0, len(encoded)+len(encoded)/4+2*len(unreadableValue))
			}
			buffer = protowire.AppendBytes(append(buffer, encoded[copiedLength:contentStart]...), guarded)
			copiedLength = offset
		}
	}
	if buffer == nil {
		return nil
	}
	return append(buffer, encoded[copiedLength:]...)
}
