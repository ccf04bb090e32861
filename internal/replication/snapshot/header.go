package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// Header describes a transfer.
type Header struct {
	Group membership.GroupID
	// ReplicaID is the recipient's.
	ReplicaID uint64
	State     membership.AppliedState
	// SenderTerm is not encoded: it is sent as senderTermHeader.
	SenderTerm uint64
	// History is the sender's, covers State.Index, and is sent as historyHeader.
	History wal.History
	// IsForMissingReplica lets a recipient that has the replica refuse the snapshot.
	IsForMissingReplica bool
}

func (h Header) encode() []byte {
	return h.State.AppendTo(wire.AppendUvarints(nil, uint64(h.Group), h.ReplicaID))
}

func (h *Header) decode(data []byte) error {
	reader := wire.NewDecoder(data)
	h.Group, h.ReplicaID = membership.GroupID(reader.ReadUvarint()), reader.ReadUvarint()
	if err := h.State.UnmarshalBinary(reader.Remaining()); err != nil {
		return err
	}
	return h.State.Validate()
}

// request is the first message of a stream.
type request struct {
	// transferID is random.
	transferID uint64
	isResumed  bool
	header     Header
}

func (r request) encode() []byte {
	data := wire.AppendBool(wire.AppendUvarints(nil, r.transferID), r.isResumed)
	return append(wire.AppendBool(data, r.header.IsForMissingReplica), r.header.encode()...)
}

func (r *request) decode(data []byte) error {
	reader := wire.NewDecoder(data)
	r.transferID, r.isResumed = reader.ReadUvarint(), reader.ReadBool()
	r.header.IsForMissingReplica = reader.ReadBool()
	return cmp.Or(reader.Err(), r.header.decode(reader.Remaining()))
}

// senderTermHeader is the gRPC metadata key of a snapshot sender's Raft term, in decimal.
const senderTermHeader = "lagbound-raft-term-v1"

func appendSenderTerm(ctx context.Context, term uint64) context.Context {
	return metadata.AppendToOutgoingContext(ctx, senderTermHeader, strconv.FormatUint(term, 10))
}

func readSenderTerm(ctx context.Context) (uint64, error) {
	values := metadata.ValueFromIncomingContext(ctx, senderTermHeader)
	term, err := strconv.ParseUint(strings.Join(values, ","), 10, 64)
	if err != nil || term > membership.MaxRaftValue {
		return 0, fmt.Errorf("header %s is %q, expected one term from 0 to %d",
			senderTermHeader, values, uint64(membership.MaxRaftValue))
	}
	return term, nil
}

// historyHeader is the gRPC metadata key of a snapshot's wal.History.
const historyHeader = "lagbound-raft-history-v1-bin"

func appendHistory(ctx context.Context, history wal.History) context.Context {
	return metadata.AppendToOutgoingContext(ctx, historyHeader, string(history.AppendTo(nil)))
}

func readHistory(ctx context.Context) (wal.History, error) {
	values := metadata.ValueFromIncomingContext(ctx, historyHeader)
	if len(values) == 0 {
		return nil, nil
	}
	reader := wire.NewDecoder([]byte(values[0]))
	history := wal.ReadHistory(&reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode header %s: %w", historyHeader, err)
	}
	return history, nil
}
