# H91: a node that caught up on a full disk used up its reserve

**Found by** a model tester of full disks, during an attempt at [H84](H84-full-lagging-node-stops-reads.md).

**Symptom.** A node missed 60 MB of writes, and another program filled its ext4 disk of 4,000 MiB. On its return it used up the whole reserve, and its
file writes waited for space. With a blocked Raft log it could store no vote, and did not give up all its replicas to free space. Nothing was lost.
It happened in 5 of 5 runs with a second node down, and in 1 of 5 with both others up. In release 0.4.0 it happened in 1 of 4.

**Cause.** The limits for Raft entries counted only the bytes already written. An accepted entry is written later, and twice: to the log and to the store.
A follower that catches up has megabytes of them in flight for each shard, and may have more that await the state machine.

**Fix.** The host counts those bytes, and both limits treat them as used. In 11 runs of the original case no write waited, and the node gave up its replicas.

**Tests.** `TestUnappliedEntriesCountAsUsedDiskSpace`, `TestReplacedEntriesAreNoLongerPending`, `TestPendingBytesCountAsUsed`.

**Cost.** 16 bytes of memory for each unapplied write, and four atomic additions. Their time was not measured.

**Limit.** Entries that were unapplied at a restart are not counted. Another program can still take each released reserve file.

**Review.** A model tester logged the count in a patched build of four nodes. It returned to 0 after three runs that cut off a leader with uncommitted entries, a kill, a replacement and a decommission.
