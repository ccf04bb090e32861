# A data directory with files from different times

## Problem

A file-by-file copy of a running node reads each file at another time. On 0.3.0, a node restored from such a copy served
with 59,000 of 100,000 acknowledged records absent. Its saved results were newer than its data log, so it skipped the
replayed writes as retries. The opposite order applied a retry twice. Every file had a valid checksum, and the Raft log
was current, so no peer objected.

## Options

These were compared by reasoning. Only the last was built.

| option | outcome |
|---|---|
| One file that lists the generation of every other file | It adds a sync to every flush, and Pebble flushes when it chooses. |
| Store a data log position in the saved results | A position is used again after a crash or a restore, with other content. It also covers only one pair of parts. |
| Keep the saved results in the data log | It removes one pair, and needs an index on disk: see below. |
| **Stamps in both directions** | Chosen. The Raft log already had [stamps](restored-disks.md), and already stored those of its peers. |

## The mechanism

A stamp is a random epoch, new at each open, and a counter. The data log's counter is the address of its synced end, and
its manifest keeps the last stamp of 1,024 epochs. A stamp is stored elsewhere only once it is durable, so no crash or
power loss can fail a check.

| holder | what it stores | what that reveals |
|---|---|---|
| Saved results | Upper bound: a data log stamp, written before each result or deletion that depends on it | An older data log |
| Saved results | Lower bound: the position of the last directory checkpoint | Older saved results |
| Directory checkpoint | A data log stamp, taken after its entries were copied | A log that ends between the checkpoint's position and its last entry |
| Data log manifest | The last retired segment | An older checkpoint, whose replay skipped the deleted segments |
| Data log manifest | Each segment's epoch, which the trailer of its last frame must have | A segment with a reused number |
| Data log manifest | A Raft log stamp | An older Raft log |
| Raft log | The node ID, and stamps of the data log, the cluster state and the register | An older or foreign one of these |
| Newest Raft log segment | The history, which must contain the end of each older segment | A recycled or foreign segment |
| Index checkpoint | A data log stamp | An index with changes that the store lacks. It is rebuilt. |
| Names of staged tables and of Pebble's files | A random offset at each open | A file from another open is missing instead of wrong. |

Two kinds of mix open unchanged, because recovery makes them exact. An older directory or index checkpoint is replayed
from. Metadata that is newer than the Raft log is committed, and the node would receive it anyway. The directory is then
as good as an older copy taken at one instant, which is left to the checks for copies.

A store that is older than the Raft log is refused even when the log could replay the difference. Accepting it needs a
proof for each step that flushes the store first: bootstrap, split, snapshot install and removal. With three replicas the
refusal costs one repair. With one replica the node exits, and the copy cannot be used.

## Tests, and what each check contributes

`TestMixedFilesAreRefusedOrRecoveredExactly` takes eight copies: five of one store, two of a store that continued from an
older copy, and one of an unrelated store. For each ordered pair it mixes every subset of the five parts, and every single
file, by replacing and by copying over. Each of about 2,070 mixes must be refused or recover exactly.

| check removed | mixes that fail |
|---|---|
| None | 0 |
| Upper bound of the results | 91 |
| Random file numbers in Pebble | 28 |
| Lower bound of the results | 26 |
| Random table IDs | 17 |
| Last retired segment | 12 |
| Frame trailer | 1 |
| The directory checkpoint's stamp | 0, but `TestCheckpointRequiresTheCommitsDuringItsWrite` fails |

A wrong guess: that Pebble's size check ties its files to its manifest. It does not cover blob files, and a blob file with
the same number from another store returned **another key's result**. Pebble has no option for its first file number, but it
skips past any number that it finds in its directory, so `skipFileNumbers` creates an empty temporary file.

## Cost

A frame has 8 more bytes, a flush adds one Pebble key and one Raft log record, and an open reads 8 bytes of each segment.
`BenchmarkStore/dimensions=64/churn` at `-benchtime 1000000x` ran alternately on a 32-vCPU AMD EPYC virtual machine at a load
average of about 45. The ranges overlap, and so few runs on a busy machine cannot exclude a few percent.

| | before | after |
|---|---|---|
| CPU per change, µs | 7.4, 7.1, 7.2 | 7.6, 8.4, 7.0 |
| Reopen, ms | 411, 315, 288 | 314, 330, 278 |

## What remains

- Files that only 0.3.0 or earlier wrote have no stamps, so most mixes among them are not detected at open.
- A stamp that is more than 1,024 opens old is accepted.
- [K12](bugs/K12-mixed-files-and-only-voters.md) records what was tried of both.

## Change log runs in deleted segments

Recovery merges the runs of a change log at other chunks than the commits did, because the checkpoint does not hold the
count of unmerged chunks. Truncation is unaffected: a segment is released only with its last run, however the runs were merged.
But a snapshot's chunk that repeats a sequence drops the whole run that holds it. The commit could drop a merged run,
the cleaner delete its segment, and recovery keep the run's first chunks. Reading them failed the store as corrupt.
`TestRecoveryKeepsNoRunInADeletedSegment` reproduced this.

Recovery now drops the runs whose segment is absent. Making the merges deterministic was rejected, because it would not
repair the logs and checkpoints that earlier releases wrote.

## Saved results in the data log: not built

The frames already hold every result. Pebble is an index and a second copy, and has caused several
[faults](library-contracts.md). The figures here are estimates.

The directory cannot index them. At 120,000 changes a second with a key each, 13.2 minutes hold 95 million results, which
take 1.9 GB at 20 bytes. Even a filter of 10 bits a key takes 119 MB of a 512 MiB node. With 100 changes per key the
directory would need 19 MB, but the client chooses that ratio, and committed work cannot be refused.

A design that fits:

- The directory checkpoint also writes the results since the previous one as an immutable sorted `keydir.Table` of hash and
  location, one per generation, and lists the tables. Later results stay in a map, which replay refills. A full map forces
  a table to be written.
- Tables of one generation merge by size tier, and a closed generation becomes one table. Expiry deletes whole files, so
  there are no tombstones.
- Each table has a blocked Bloom filter, read through a bounded cache. Nearly every lookup is for an absent key. A key reads
  one block per table, in six generations, so misses of that cache would dominate as they [do now](disk-growth.md).
- Values are better copied into the tables. If they stayed in the frames, the cleaner would have to relocate them, or keep
  13.2 minutes of log whole, beyond the change feed's size limit.

That is a small LSM tree, of perhaps 500 lines. Its files would be tied to the log by construction, and the workarounds in
`resultstore` would go. It would not be faster by itself, Pebble must stay to migrate old directories, and `vfs` is Pebble's.
It is worth building together with an incremental directory checkpoint, which needs the same tables and merges.
