package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/wal"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

func TestReadWaitsOnlyForEntriesThatMayChangeItsKeys(t *testing.T) {
	var table unappliedKeys
	addEntry := func(id wal.EntryID, kind raftpb.EntryType, data []byte) {
		table.addEntries(host.Unapplied{Last: id, Entries: []*raftpb.Entry{wal.NewEntry(id, kind, data)}})
	}
	encodeCommand := func(command statemachine.Command) []byte {
		return statemachine.EncodeEntry(statemachine.Header{}, []statemachine.Command{command})
	}
	changed, other := record.NewKey("changed"), record.NewKey("other")
	operation := record.Operation{Kind: record.Delete, Key: changed}
	write, err := statemachine.NewWrite(operation.Append(nil), nil, nil)
	require.NoError(t, err)

	addEntry(wal.EntryID{Index: 20, Term: 2}, raftpb.EntryNormal, encodeCommand(write))
	addEntry(wal.EntryID{Index: 21, Term: 2}, raftpb.EntryNormal, nil)
	require.Zero(t, table.findLastChange(other[:]))
	require.EqualValues(t, 20, table.findLastChange(slices.Concat(other[:], changed[:])))

	addEntry(wal.EntryID{Index: 22, Term: 2}, raftpb.EntryConfChange, []byte{1})
	require.EqualValues(t, 22, table.findLastChange(other[:]))
	addEntry(wal.EntryID{Index: 23, Term: 2}, raftpb.EntryNormal, encodeCommand(&statemachine.Recovery{}))
	require.EqualValues(t, 23, table.findLastChange(other[:]))

	replacement := wal.EntryID{Index: 21, Term: 3}
	addEntry(replacement, raftpb.EntryNormal, nil)
	require.Equal(t, replacement, table.seen, "the entries after a replaced one must be listed again")
}
