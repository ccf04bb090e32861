package multiraft

import (
	"context"
	"fmt"
	"strconv"

	"google.golang.org/grpc/metadata"

	"github.com/lagbound/lagbound/internal/replication/wal"
)

// senderTermHeader is the gRPC metadata key of a snapshot sender's Raft term, in decimal.
// Release 0.2.0 omits and ignores it, but would refuse another field in the stream.
const senderTermHeader = "lagbound-raft-term-v1"

func appendSenderTerm(ctx context.Context, term uint64) context.Context {
	return metadata.AppendToOutgoingContext(ctx, senderTermHeader, strconv.FormatUint(term, 10))
}

// readSenderTerm returns zero if the call has no senderTermHeader.
func readSenderTerm(ctx context.Context) (uint64, error) {
	values := metadata.ValueFromIncomingContext(ctx, senderTermHeader)
	if len(values) == 0 {
		return 0, nil
	}
	term, err := strconv.ParseUint(values[0], 10, 64)
	if err != nil || term > maxRaftValue || len(values) > 1 {
		return 0, fmt.Errorf("header %s is %q, expected one term from 0 to %d", senderTermHeader, values, uint64(maxRaftValue))
	}
	return term, nil
}

// storeSenderTerm durably raises the stored term to senderTerm. It must precede every other
// effect of a snapshot: a later term may have committed the snapshot's last entry, and the
// leader of a term in between would fence the replica. Raft must not be running on log.
func storeSenderTerm(log *wal.GroupLog, senderTerm uint64) error {
	stored := log.GetState()
	if stored.Term >= senderTerm {
		return nil
	}
	stored.Term, stored.Vote = senderTerm, 0
	return log.SetState(stored)
}
