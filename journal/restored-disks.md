# Detecting a restored disk

## Problem

A node whose data directory was restored from an older copy has forgotten votes and appends. With etcd
raft it panics on the next heartbeat or, if it votes first, a committed entry can be lost. A log whose last
synced frame was damaged is in the same position. Neither can be seen from the disk alone.

## Options

These were compared by reasoning. `internal/multiraft/restore_test.go` tests the one that was built.

| option | why it is not enough |
|---|---|
| Compare a heartbeat's commit index with the log | It needs a leader that remembers, and comes after the vote. Kept as a second check. |
| A number per start | It misses a copy taken while the process ran. |
| A counter per sync | A restored node that runs while its witness is down counts past the old value. |
| Count an acknowledgment only once its counter is durable | It adds a sync to every commit, and a round trip for the leader's own append, which is sent before it is synced. |
| **A counter and an epoch, stored lazily, with a vote floor** | Chosen. |

## The mechanism

- A **stamp** is a random epoch, new at every start, and a counter that rises with every sync of Raft
  state. A log keeps the last stamp of its latest 1,024 epochs, so it can say whether a stamp is in its
  history. A restored log never contains a stamp issued after the copy, however long it runs. Only durable
  stamps are sent, so a crash or power loss cannot give a false positive.
- Every frame to a peer carries the sender's stamp. The peer stores it with its next log frame, or within
  a tick. Storing a stamp does not raise the counter, or two idle nodes would make each other sync forever.
- A stream begins with the receiver's stored stamp, and the sender sends nothing until it has found that
  stamp in its history. So a witness never counts a message from a stale disk, and never overwrites its evidence.
- A starting node stays out of Raft until all members of its groups have answered, or for one second. It
  keeps trying the rest, so a late witness still stops it with `ErrStaleDisk`.
- **The vote floor** covers the tick in which a stamp is not durable yet. The handshake also carries the
  peer's last entry per group, and for three seconds from its first handshake with a voter, a node neither votes for nor is a candidate
  that is behind another voter. If the holder of the entry is up, it is elected. If it is down, a
  durable stamp would not have helped either.
- **Skipped terms.** Before its first election in a group with a voter that has not answered, a replica raises its
  term by a random number of 2^20 to 2^21. Otherwise a forgotten vote can give one term two leaders ([audit.md](audit.md)).

## What remains

A restored disk together with an outage of its only witness is a failed majority. The other two replicas
can then elect a leader that lacks an acknowledged entry. When the witness returns, the restored node
stops. If that leader's append contradicts the witness's committed log, the witness fences its replica:
it keeps its data, logs an error and reports `IsFenced`, also after a restart. etcd raft alone would
acknowledge such an append without comparing it. If the new leader has already truncated its log past the
conflict, it sends a snapshot instead, and the restored node's error is the only report.
