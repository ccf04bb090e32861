# H382: a snapshot with many delete markers filled its recipient's disk

**Found by** a model tester, on release 0.6.0.

**How it showed.** An emptied node accepted a shard with 212 MiB of markers on a disk of 400 MiB, filled it during the install, and never started again.

**Cause.** The announced size omitted markers and saved results. They were staged in a file, and then copied into Pebble after the install was durable, without any check.

**Fix.** The size includes them. Beyond a segment's size they are staged as Pebble tables, which the install ingests through hard links, so they take their space once.
The staged names stay until the next checkpoint, and a restart repeats the ingestion. What the install still copies is requested from the disk's budget before it, and held until it ends.
The tables are a `Feature`. Until the upgrade is finalized, such a shard needs twice its markers' size, and is refused without it.

**What failed.** At first the tables joined level 0 whenever an existing table surrounded their keys. Their compaction then counted as used space, and in one of four runs the node gave the replica up and copied it again.
Pebble now splits such a table, and the reservation for a compaction is at most 64 tables.

**Rejected.** Deleting the staged file in pieces breaks recovery, which replays older results and relies on the install to replace them. Pebble's excise ignores open snapshots.

**Test.** `TestSnapshotOfMarkersFitsOnAnEqualDisk`.

**Cost.** An install with tables first flushes Pebble and compacts the spans that it replaces. A node that 0.6.0 has left in this state still needs free space or an empty directory.
