# An epoch for each leadership

**Problem.** After the volumes of all nodes were rolled back in place, a feed cursor from after the snapshot was accepted and skipped
changes, and versions were given out twice ([L57](bugs/L57-cursor-after-rollback.md)). Release 0.5.0 began a *branch* only on a copy
that it recognized, and a rollback in place equals a restart.

## Options

| option | result |
|---|---|
| The Raft term in each cursor | Terms repeat after a rollback. |
| A branch at every election | A cursor expires after 16 elections. With gaps of up to 2^40, versions reach 2^52 after about 8,000. |
| A random 64-bit epoch for each leadership | Chosen. With gaps below 2^32, versions last for two million leaderships. |

These figures are computed, not measured. An epoch adds up to 13 bytes to a log entry, 9 to a commit, and 8 for each shard to a cursor.

## What the first design missed

- **The state is written with every commit.** A full table has 16 KiB, and a commit of one small record a few hundred bytes.
  The store therefore keeps the table beside the state, and a frame holds it only when it changes. It is an immutable string, so cloning
  a state copies nothing. Pruning by age was rejected, because each node has its own retention and apply must be deterministic.
- **The first change cannot always skip versions.** A restore is sealed once the shard's version reaches a limit, so a failover would have ended it.
  The table follows changes, and a separate `VersionEpoch` follows the versions of writes and purges.
- **Entry versions can fall.** Just after finalization, a new leader may not know of it. Its changes take its term as their epoch, so that
  they extend no other leadership's. Two histories that both have such a leader are told apart only by branches, as in 0.5.0.
- **Equal sequences hid a rollback.** The coordinator reads a shard only if its last sequence differs from the cursor's. It now compares the epoch too.
- **A rollback can undo the upgrade.** A replica of 0.5.0 ignores the epoch in a request, so the coordinator expires a cursor with an epoch if the answer has none.
- **A recovery's gap of at least 2^40 no longer bounds what a survivor has missed.** After more than 256 missed leaderships, a new version can be below a lost one. It is still random,
  so it equals a given lost one with a probability of 2^-40 (`TestRecoveryAfterManyMissedLeadershipsRepeatsNoVersion`). No gap restores the order: the survivor's disk is the same after one missed leadership
  and after two million, which use all versions. A gap of 2^44 would only move the limit to 4,096 leaderships, and shrink after about 240 recoveries. Release 0.5.0 had no order either
  between two recoveries of one disk, or after a rollback. The fault model states the limit.

## Branches

Entries of version 4 still begin branches, because 0.5.0 applies them too, and stored Raft logs hold them. The offsets of existing branches
stay in feed sequences, which keeps the cursors of 0.5.0 valid. A cursor without any epoch has the format of 0.5.0, so the feed needs no version gate.
