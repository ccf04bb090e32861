# Writing an embedding once

## Problem

Each replica wrote an embedding to the Raft log, again as a blob, and then about 1.4 times more in the cleaner. A count
from the code found about 49 copies and 18 checksums of one embedding on three replicas.

A profile of `churn` at 768 dimensions on three replicas shows how little each of those costs. All shares are of the nodes' CPU time.

| work | share |
|---|---|
| All of `memmove`, in which no call site exceeds 0.3% | 3.4% |
| All CRCs | 1.5% |
| Writing blobs, with the cleaner's | 2.4% |
| Decoding requests; encoding their operations | 1.2%; 0.5% |
| Apply's reads of previous records | 3.0% |
| The builder's reads of blobs | 1.4% |

So this path can save about a tenth of the CPU time at most, and the larger gain is in written bytes. The index takes more than half.

## Design: the Raft log's file is the blob store

| option | verdict |
|---|---|
| The Raft log counts references, and keeps a segment until the store releases it | Truncation, installs, removals, the limits for absent members and the replay at a start would each need a rule, and the two logs a common recovery. |
| The store renames a segment that the log has finished with | Pointers would be needed before that, and a crash could leave the file in either directory. |
| **The store makes a hard link to the segment** | The file system counts the references. The log's format, syncs and removals do not change. |

A segment of the stream `SharedBlobs` has two files. `N.shared` is the link, which its pointers address. `N.segment` has ordinary frames
with only the key hashes of the blobs, so the cleaner never parses the Raft log. Such blobs are not packed until they are relocated.

Apply passes slices of the entry to the batch. At the commit, the address of a slice gives its entry and its offset, and the log gives the entry's position.
Any value that cannot be located or linked is copied as before, so sharing is never needed for correctness.

| requirement | why it holds | test |
|---|---|---|
| Only applied entries become blobs | Only a commit of the store creates a pointer. Replaced entries and failed operations are garbage in the file. | `TestSharedBlobsSurviveTruncationsCleaningAndPowerLosses` |
| A blob is durable before its pointer | An entry is located only after both syncs of its frame. The flush syncs the directory before a manifest lists a new segment, and so the link. | `TestDataIsLocatedOnlyAfterBothSyncs` |
| A segment survives truncation, installs and a replica's removal | These remove only the log's name. The log never truncates or reuses a file, and its replay rewrites a frame only with the same bytes. | the first test, and `TestChangeLogReadsSharedBlobsWithoutTheRaftLog` |
| It survives until its blobs are durably relocated | The link is removed like any segment, after a manifest without it is durable and no view needs it. | the simulation |
| A full disk | Removing a link frees nothing while the log has its own, so the cleaner skips such segments. A disk that is low makes the log drop its names. | `TestCleanerRemovesSharedFilesOnlyAfterTheRaftLog` |
| Digests do not depend on the layout | A pointer holds the checksum of the content, as for a packed blob. Snapshots and backups carry values. | the first test compares with a store that copies |
| The second sync (L19) | The log's writes are unchanged. Damage in a shared file fails the blob's own checksum, also after the log has dropped it. | the simulation |
| Files of different times | The manifest has the pointer to each file's last blob, which a start verifies. | `TestStoreRefusesAMissingOrReplacedSharedFile` |
| The version gate | Nothing is located before finalization, and a manifest without a shared segment stays at version 3. | the simulation's rollbacks |

A link keeps the whole file, so a file is shared only if blobs filled half of the previous one. Otherwise one large payload among price edits would
keep 20 MiB, which also count toward the change feed's retention. The first file after a start is therefore copied, as are the entries of a replica that applies an older file than the others.

## Simulation

The simulated disk now has hard links, whose names are lost in a power loss like any other. Seeds 1-96 pass. Three planted mistakes each failed seed 1: a wrong
offset, a pointer into the wrong file, and a start that removes the links. Three more each fail their regular test. The new threshold changes the draws of the seeds with small thresholds.

A cluster of three processes at 768 dimensions was killed twice, with 8 and 22 shared files on one node. Every record was read back, and `verify` found equal replicas.

## Results

All runs used 8 virtual cores of a heavily shared AMD EPYC with ext4, at 768 dimensions. Rates varied threefold, so only bytes and shares of a profile are reliable.

| written per change and replica, kB | copied | shared | runs |
|---|---|---|---|
| Load of three replicas, 100,000 records | 7.1-7.4 | 4.6-5.0 | three, alternating |
| Their next 15 s of `churn`, before the cleaner's steady state | 5.1-5.2 | 3.2-3.5 | the same |
| One node, 500,000 records, after 1,000,000 changes of `churn` | 7.1 | 5.8 | one, with two periods of 35 s |
| `BenchmarkSharedBlobs`, which has no index: creates | 6.2 | 3.5 | three, alternating |
| Its steady state | 4.8 | 3.4-3.5 | the same |

In that steady state, the Raft log and the store took 22.0-24.6 us of CPU time per change with copies, and 19.6-20.7 us without.

Each change by itself, in the three alternating runs of `churn`:

| change | measure | before | after |
|---|---|---|---|
| Apply shares the entry's parts with the batch, which removes three copies | apply's share of the profile | 10.6-11.7% | 10.3-10.6% |
| Shared blobs | share of writing blobs, with the cleaner's | 3.0-3.5% | 1.5-1.6%, and 0.7% in a run with little cleaning |
| Operations are decoded without reflection | share of decoding | 1.2-1.4% | 0.6-0.8% |
| | `BenchmarkDecodeOperation` at 768; 64 dimensions | 11.6-13.9; 3.7-5.3 us | 3.4-5.7; 2.1-2.9 us |

Together they save about 3% of the CPU time. The totals, 240-288 us per change before and 233-261 us after, overlap.

The target of 4.5 kB in the steady state is missed. The Raft log takes 1.6 of the 5.8 kB, so the rest has to come from the cleaner and the index checkpoint.

## Costs and limits

- Shared blobs are not packed, and the rest of their entries is garbage. The store was 15% larger after a load, and 7-11% in the steady state.
  It also saves the Raft log's 320 MiB, which outweighed that up to 500,000 records. At larger sizes the target for disk use must be measured again.
- Created and replacing blobs share a file, which [raises the cleaner's copies](blob-streams.md). The one-node result includes that.
- A node's reported disk use counts a file twice while both logs have it.
- Deleting a record frees no space while the Raft log still has its entry's segment.
- A restore that overwrites files in place writes through both names. Checksums detect a wrong result.
- No test fills a real file system while blobs are shared. The simulation's `ENOSPC` does, but it does not check that cleaning frees space.
- `float16`, `marketplace`, single writes and 64 dimensions were not measured on a cluster.

## Not built

| idea | most that it can save | obstacle |
|---|---|---|
| Transcoding requests into operations without messages | about 1%, after the new decoder | The coordinator reads the messages again for a changed schema and before finalization, so validation would exist twice. |
| The builder quantizes from the entry | 1.2% | Entries would stay in memory for the builder's lag, and need a budget. |
| Batching apply's lookups | 3% | The directory is already prefetched. Each record is one `pread` at a random position, so it takes a cache or another system call. |
| One checksum for an entry and its frame, or for a blob and its fingerprint | 0.1-0.3% each | Both are stored formats. |
