# Detecting a restored disk

Release 0.6.0 keeps the stamps, but [confirms every start](confirmed-starts.md) instead of recognizing copies, and its vote floor does not expire.

## Problem

A node whose data directory was restored from an older copy has forgotten votes and appends. With etcd
raft it panics on the next heartbeat or, if it votes first, a committed entry can be lost. A log whose last
synced frame was damaged is in the same position. Neither can be seen from the files' contents alone.

## Options

These were compared by reasoning. `internal/replication/host/restore_test.go` tests the one that was built.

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

## Recognizing a file-level copy

Stamps need a witness. With the only witness down, a node on an old copy elected a lagging peer, and a deleted record
returned. Waiting for all voters at every start would end restarts with a minority down, so only a node that can see
that it runs on a copy waits. The first four options were rejected by reasoning.

| option | result |
|---|---|
| One file's inode and birth time | `cp -a` over the existing files keeps both. |
| That file's change time too | `rsync` skips an unchanged file, and a `chown` at each container start makes every restart a copy. |
| The newest log segment holds its own identity | `rsync --delete` removes it, and leaves an intact older segment. |
| Set every copy aside | Copying a whole stopped cluster would discard all its data. |
| A new anchor file at each start and clean stop; its change time counts only after a crash; a log file must not have changed after the last modification time | Recognized 25 of 28 restores. |
| **The same, with birth times compared with modification times, and a new anchor every 10 s** | Chosen. Recognized 26, and the other two when the copy was 10.5 s old. |

The 28 restores were seven commands (`cp -a`, `tar` and five forms of `rsync`) over the existing directory on ext4, of
a copy of a stopped or a running node, after a clean stop or SIGKILL. Every miss was a copy of a running node that was killed less than
a second later. No directory was mistaken for a copy in a rolling upgrade from 0.3.0, 200 kills at random
times under load, and a `chown -R` after a clean stop.

An unconfirmed replica does not even follow a leader: it may have forgotten a vote, so its acknowledgments could let a deposed leader
commit. Because it sends no frame, no peer stores its stamp, and the original directory stays usable. It learns of a removed voter from the metadata.

## Copies beside their originals

A copy has its original's node ID and its peers' addresses, and a peer learns an address from each call. So a staging copy
redirected the originals to itself. An old copy set itself aside and joined under its name, and the probe that protects that name went to the copy.

| option | result |
|---|---|
| A new cluster ID for copies | A copy cannot tell whether one node has moved or all were cloned. |
| Peers refuse a new address while they hear from the old one | After a peer restarts, a copy that calls first locks out the original. |
| **Probe the node's own recorded address before sending anything, and after a change of address use only `--join`** | Chosen. It depends on addresses alone, so it also covers volume snapshots. |

The former addresses are stored, because the copies soon record their own new ones, and a restart would then dial the rest. The first version missed
two uses of them: the metadata leader's invitation of silent members, and the routes that clients get.

## What remains

[Guarantees](../docs/reference/guarantees.md#copied-data-directories) lists the copies that cannot be recognized.
Such a disk together with an outage of its only witness is a failed majority. The other two replicas
can then elect a leader that lacks an acknowledged entry. When the witness returns, the restored node
stops. If that leader's append contradicts the witness's committed log, the witness fences its replica:
it keeps its data, logs an error and reports `IsFenced`, also after a restart. etcd raft alone would
acknowledge such an append without comparing it. If the new leader has already truncated its log past the
conflict, it sends a snapshot instead, which was not compared until the fix of [L24](bugs/L24-late-witness-is-erased.md).
