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

Of those 5.8 kB in the steady state, the Raft log took 1.6, so the rest had to come from the cleaner and the index checkpoint.

### A full disk

One node on a tmpfs of 300 or 600 MiB was filled with 768-dimension records until it refused them, with 84-93 shared files. In most runs another program then took
the last byte. After a kill and a purge of 40%, a third as many new records fitted within 4-65 s, and every embedding was read back. The 300 MiB held 65,800 records, against 56,000 in 0.5.0.
One of five runs was refused with `index_recovering` for 30 s after the purge, at a load average above 100. Its log was not kept. A repeat showed that state for 8 s, from index lag.
Of simulation seeds 1-200, one failed, in the confirmation of a restarted voter, which does not involve blobs.

## The cleaner's share of garbage

Uniform deletes make blobs memoryless, so no choice of segments helps, and only space lowers the copies. By calculation, a new blob causes 1.8 copies at 24% garbage, 0.7 at 50% and 0.25 at 100%.

| option | verdict |
|---|---|
| 70% for all blobs, as for records | It adds 45 KB to a 100 KB blob, and leaves `float16` with twice the copies. |
| A share that follows the free space | The shortage rule already keeps garbage below the free space. |
| **1,536 bytes per record, from 24% to 100%** | 56% for float32 and 100% for float16 at 768 dimensions, without knowing the element type. |

With this change alone, one run each wrote 4,430 bytes per change at 600,000 records, and 2,980 with `float16` at 800,000. It costs about 900 bytes of disk per float32 record, so the earlier goal of 1.8 times the live data is given up on a disk with room.

## Skipped refreshes of codes

The index's checkpoint was then the largest term. Its [cursor](incremental-checkpoints.md) rewrote two codes per freed one, because it also refreshed those that had just been written.

| option, at 1.5 copies on disk | rewrites per new code | verdict |
|---|---|---|
| The plain cursor | 2 | |
| One bit that skips one cycle | 1.56, by calculation | |
| Reading the oldest segment back, and comparing generations | 0.72, by calculation | It reads all that it writes, and a dropped item could uncover an older version. |
| **A count that skips seven cycles of a cursor five times as fast** | 0.53-0.74, measured | The format is unchanged, and a load derives the counts from the segments. |

That took the index from 1,530-1,600 to 1,100-1,170 bytes per change. Counts change only at the commit, since those of a failed checkpoint would be too high. Release 0.5.0 would add a copy
in each of the eight cycles, so skips wait for finalization. A byte per slot failed the tests of the capacity at 64 dimensions, where it saves little, so counts start at 256.
Three planted mistakes each fail the property test, and a load without the counts wrote over 3.6 times as much.

[Performance](../docs/reference/performance.md#disk-writes-and-disk-use) has the final account: 4.13-4.19 kB, and 2.56-2.61 with `float16`, which misses its target of 2.2. Nearly half of that is the index.
4-bit codes would save about 330 bytes by calculation, and skips for rows and cells 65. Neither was measured.

## Clients

| path | cause | change |
|---|---|---|
| `import` of JSON Lines and CSV, the worst gap | The tokenizer and `strconv` scanned each number, on one goroutine. | One pass with the HTTP API's parser: 2.6 and 1.8 times the rate. |
| Python and HTTP | Decimal numbers took a quarter of the node's CPU time per create. | Embeddings in base64: 1.5 times the rate of `put_many`. |
| `float16` in requests | Rounding by a cached schema would lose precision silently if the embedding were added again as float32. | A client packs only values that are exact in float16. The gain in gRPC was not measured. |

Converting eight digits at a time was expected to halve the parser's time. A first version took 20 us per embedding against the plain loop's 16. The second equals that loop on
float32 text, and is 15-20% faster on the 17 digits of a float64. Each number's start depends on the previous one's end, which probably limits both.

A last profile of `churn` on three replicas without reads had the index at 61%, apply at 10%, the Raft log at 3.9%, the cleaner at 3.1%, the builder's reads at 2.1%, decoding at 1.4% and the coordinator at 1.2%.
No copy or checksum exceeded 0.4%, so the ideas under [Not built](#not-built) stayed unbuilt.

## Costs and limits

- Shared blobs are not packed, and the rest of their entries is garbage. The store was 15% larger after a load, and 7-11% in the steady state.
  It also saves the Raft log's 320 MiB, which outweighed that up to 500,000 records. At larger sizes the target for disk use must be measured again.
- Created and replacing blobs share a file, which [raises the cleaner's copies](blob-streams.md). The one-node result includes that.
- A node's reported disk use counts a file twice while both logs have it.
- Deleting a record frees no space while the Raft log still has its entry's segment.
- A restore that overwrites files in place writes through both names. Checksums detect a wrong result.
- No regular test fills a real file system while blobs are shared. The simulation has `ENOSPC`, but it does not check that cleaning frees space.
- `marketplace`, single writes and 64 dimensions were not measured on a cluster.

## Not built

| idea | most that it can save | obstacle |
|---|---|---|
| Transcoding requests into operations without messages | about 1%, after the new decoder | The coordinator reads the messages again for a changed schema and before finalization, so validation would exist twice. |
| The builder quantizes from the entry | 1.2% | Entries would stay in memory for the builder's lag, and need a budget. |
| Batching apply's lookups | 3% | The directory is already prefetched. Each record is one `pread` at a random position, so it takes a cache or another system call. |
| One checksum for an entry and its frame, or for a blob and its fingerprint | 0.1-0.3% each | Both are stored formats. |
