# Base store: an append-only log instead of Pebble

All figures come from a shared 32-core AMD EPYC VM with ext4, pinned to 3 or 6 cores, with the data in
the page cache. The load average was between 28 and 196, so compare ratios. Stores above 1,000,000
records were not measured, and cold reads only in their own section.

## Problem

With 1,000,000 records of 64 dimensions under `churn`, Pebble took about a third of a node's CPU, in
the read before each write and in compactions. A search spent most of its time in 28 point reads.

Keys are hashes, so sorted files buy nothing: every table overlaps every other, and a compaction
rewrites records only to keep an order that a small structure in memory can keep.

The floor for a change is one `pread` (70% of changes find a record), its share of one `pwrite`, and
garbage collection. A prototype without recovery or garbage collection took 2.3-2.9 us.

## Design

| Part | Choice |
|---|---|
| Log | One checksummed frame per batch, in 32 MiB segments. Each record has its own checksum, mixed with its address. |
| Durability | A manifest holds the synced size of each segment, and recovery ignores the rest. No torn tail has to be told from corruption, and the Raft log repeats what is lost. |
| Directory | A sorted set of (8-byte hash, 8-byte location) in 4 KiB off-heap pages, rebalanced 8 pages at a time, under 20 bytes a record. Keys with one hash have one entry each. |
| Checkpoint | The directory is copied without a lock. Frames log (hash, old location, new location), which replays correctly over any mix of later states, and without reading a record. |
| Embeddings and payloads | Up to 512 bytes they are copied with the record, so one read finds both. Larger ones are blobs that edits share. A large embedding's blob is its copy in the change log. |
| Views | The current directory, with the updates of later commits undone. |
| Installs and range deletions | New views read the installed table, or nothing, until older views close and the directory is updated in slices. |
| Snapshots | The shard's entries are copied to a file, and its segments are pinned. They carry the retained changes. |
| Change log | Chunks in the frames, each pointing to the previous one. The index in memory keeps one entry per 512 KiB, except for the latest chunks. |
| Saved results | A Pebble instance with 1 MiB memtables. A result enters it only after its frame is durable. |

## Results

`go test ./internal/shard/statemachine -run '^$' -bench Store -benchtime 4000000x` applies entries of 250
changes to one shard, and counts the CPU of all threads. The old store (`9ed2d24`, with the node's
11 MiB memtables and cache) ran 2,000,000 changes, beside the new one on other cores. The benchmark
subtracts the wall time of generating entries, which undercounts on a busy machine; a CPU profile of
one run gave about 6.6 us where it reported 6.9.

| 1,000,000 x 64 | Pebble | Log | Target |
|---|---|---|---|
| CPU per create | 23.5-24.8 us | 3.0-4.0 us | 5 us |
| CPU per `churn` change | 36.5-40.1 us | 6.8-7.8 us | 5 us, **missed** |
| Changes a second, one shard | 43,000-52,000 | 169,000-203,000 | 150,000 |
| Read a record | 13.7 us (one run) | 2.2-2.6 us | 3 us |
| Read it with its embedding | 30.7 us (one run) | 2.1-2.6 us | 5 us |
| Disk | 467-491 MiB | 697-743 MiB | twice the live data, which is about 360 MiB |
| Reopen | 0.03-0.24 s | 0.29-0.39 s | 1 s |

| 250,000 x 768, one run each | Pebble | Log |
|---|---|---|
| CPU per create | 91.9 us | 8.3 us |
| CPU per `churn` change | 68.7 us | 10.0 us |
| Read a record, and with its embedding | 21.4 us, 31.0 us | 2.6 us, 5.1 us |
| Disk | 1,959 MiB | 1,402 MiB |

Of a `churn` change, the cleaner takes about 2.2 us, `pread` 1.5 us, and the commit 1.4 us.

`lagbound bench --nodes 3 --records 300000 --mix churn --rate 8000 --duration 25s`, one run each, with
CPU summed over the nodes:

| | Pebble | Log |
|---|---|---|
| CPU per loaded record | 216 us | 175 us |
| CPU per `churn` change, queries included | 475 us | 383 us |
| CPU per search | 1,392 us | 648 us |
| Peak RSS | 244 MiB | 217-221 MiB |

## What each later change gained

| Change | Effect on CPU per `churn` change | Kept |
|---|---|---|
| Prefetch a batch's directory entries, with a branch-free page search | none: 8.2 us against 8.2. The search's dependent loads cost what the prefetch saved. | yes, for the next row |
| Narrow the page search with a table of hash prefixes | 7.4 to 6.9 us, one pair of runs | yes |
| Let garbage reach 1.0 times the live data instead of 0.7 | 7.8 to 6.9 us, but 823 MiB of disk instead of 742 | no |

A later profile gave the same picture: of 7 us, the cleaner and checkpoints take about 2.4 us, `pread` 1.7 us and
`pwrite` 1.0 us. With 2 GiB of retention, segments are nearly empty by the time they may be cleaned, and a change
took 4.8-6.2 us (`BenchmarkRetention`, 11 periods). No further optimization was tried.

## Cold reads

Apply and the rerank read one record at a time, so a batch that missed the page cache waited for each read in turn.
A view now times the reads of an announced batch or a scan. After two of them take 25 us, it calls `readahead(2)`
for the remaining items, and then for their blobs. The decision is per batch: a store-wide estimate of latency would
oscillate, because prefetched reads look fast. Goroutines would need a buffer each, and were not built.

`BenchmarkPageCache` evicts the segments of 250,000 records before each operation. Three runs each, on a virtual disk:

| | Serial | Prefetched |
|---|---|---|
| Apply 250 changes, 64 dimensions | 23-43 ms | 3.3-5.9 ms |
| Apply 250 changes, 768 dimensions | 28-39 ms | 5.5-7.8 ms |
| Rerank 28 records, 64 dimensions | 4.5-10.6 ms | 0.6-0.9 ms |
| Rerank 28 records, 768 dimensions | 7.6-12.8 ms | 1.2-2.7 ms |

Both read 4.3 KiB from the disk per 64-dimension record, so the segments' `POSIX_FADV_RANDOM` does prevent kernel
readahead.

With a warm cache, the clock reads are 3% of a rerank's profile. The first version prefetched after one slow read,
and interrupts triggered it often enough to cost another 9%. Requiring two reduced that to 0.5%.

## Options rejected without building them

- **Whole keys in the directory.** They avoid collision handling, but cost half as much memory again.
- **Always copy the embedding and payload with the record.** A batch of 1,000 price edits could then
  need a 64 MiB frame.
- **Mapped files.** They avoid the system call, but mapped pages count toward the RSS cap.
- **Read-committed views.** Key reads, `verify` and garbage deletion rely on a point in time.
- **A second log for changes.** It needs atomicity across files. The price of one log is that retained
  changes keep their whole segments, so they hold several times their own size on disk.

## Mistakes

- The cleaner first skipped a blob whose record was later in the same segment, expecting to meet that
  record. An edit in between passes the blob to a record elsewhere, and the blob was lost. Review found
  it; `TestEditDuringCleaningKeepsItsBlob` fails without the fix.
- The deletion of expired results was not logged, so a crash could undo it while later commits
  survived. The model test found that on its first run.

## Known limits

- Prefetching covers one log entry at a time, so on a cold disk entries with one or two edits are read serially.
- After a range is deleted, each segment's live blob bytes are an estimate. It guides only the choice
  of segments; liveness is checked record by record.
- Damage in a segment that recovery does not replay is found by the next read of it, by `verify`, or by the cleaner.
